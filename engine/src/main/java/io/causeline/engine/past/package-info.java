/** Reads whole slices back from the monitors' logs and archives, for the studies of traffic. */
package io.causeline.engine.past;
