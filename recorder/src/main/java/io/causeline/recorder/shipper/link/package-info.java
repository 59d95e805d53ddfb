/**
 * The connection to the monitors. An {@code Uplink} sends a spool's batches, and moves to another
 * monitor when its own is dead or slow.
 */
package io.causeline.recorder.shipper.link;
