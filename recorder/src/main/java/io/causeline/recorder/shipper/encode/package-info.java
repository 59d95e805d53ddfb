/** Drains a node's ring into batches. */
package io.causeline.recorder.shipper.encode;
