/**
 * Hints to HotSpot's compilers. The agent's jar renames these to the JDK's own annotations of the
 * same names, which count in the bootstrap class loader. Anywhere else they mean nothing.
 */
package io.causeline.recorder.jit;
