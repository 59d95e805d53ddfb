/** Cluster time as the sender has measured it, and how far it can be trusted. */
package io.causeline.recorder.shipper.clock;
