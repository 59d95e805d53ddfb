package io.causeline.recorder;

import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.SharedClock;

/**
 * This JVM as one node of one cluster of monitors. A JVM registers again only if the monitors no
 * longer know it, and then nothing carries over but its actors' step counts.
 *
 * @param generation is positive, and rises with each of this recorder's registrations
 * @param trustedFrom a stamp with an earlier clock may be from another cluster of monitors
 */
public record Registration(
    int generation, long cluster, int node, long trustedFrom, SharedClock clock, Ring ring) {}
