/**
 * The first stage serves the agents that are connected to this monitor. It sends each batch to the
 * three monitors that hold the batch's slice, and acknowledges it once they have confirmed. All of
 * it runs on the exchange thread, which never waits for the disk or the engine.
 */
package io.causeline.monitor.intake;
