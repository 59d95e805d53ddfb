/**
 * Measures cluster time by pings, and holds back a batch until a later ping has vouched for its
 * times.
 */
package io.causeline.recorder.shipper.clock;
