/**
 * Keeps batches until the monitors have confirmed them, in memory and in files that outlive a
 * killed JVM.
 */
package io.causeline.recorder.shipper.spool;
