/** The files through which the JVMs under {@code gate} tell of themselves and their tests. */
package io.causeline.wire.gate;
