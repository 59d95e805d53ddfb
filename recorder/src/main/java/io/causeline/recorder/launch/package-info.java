/**
 * Starts the agent's process and keeps it running. This runs in the application's JVM, but on no
 * thread of the application.
 */
package io.causeline.recorder.launch;
