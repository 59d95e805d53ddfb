package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import io.causeline.wire.Slices;

/**
 * Tells whether a monitor is late for a burst of traffic or a takeover. Both make every search
 * slow, so a clause is blamed less readily. One that gives way has the whole backlog judged twice.
 * See journal/decisions/blame-in-a-surge.md.
 */
final class Surges {
  /** A surge counts for so long, and then while its backlog lasts. */
  private static final long SURGE_MICROS = 3 * Timing.PROMISE;

  /** A backlog that is older than this may be a clause's doing after all. */
  private static final long BACKLOG_MICROS_MAX = 18 * Timing.PROMISE;

  /** A surge slows checking. If a second of it takes longer than this, something has stopped it. */
  private static final long STANDSTILL_MICROS = Timing.OVERLOADED;

  private static final int BURST_FACTOR = 3;

  /** Cells for each partition and slice. Below this, one busy key could pass for a burst. */
  private static final double USUAL_BYTES_MIN = 2_000;

  private static final int SLICES_A_PERIOD = (int) (Timing.PROMISE / Slices.MICROS);
  private static final double FADING = 0.8;

  private long lastSlice;
  private double recentBytes;
  private long period;
  private double bytesInPeriod;

  /** The means of the last two periods. */
  private final double[] usualBytes = new double[2];

  private long surgeAt = Long.MIN_VALUE / 2;
  private boolean backlogLasts;
  private long judgedThen;
  private long movedAt;

  void tookOver(long now) {
    surgeAt = now;
  }

  /** Notes a slice that the present takes, and the size of its cells for each partition. */
  void takes(long slice, double bytes, long now) {
    if (slice <= lastSlice) {
      return;
    }
    lastSlice = slice;
    if (slice / SLICES_A_PERIOD != period) {
      usualBytes[0] = usualBytes[1];
      usualBytes[1] = slice / SLICES_A_PERIOD == period + 1 ? bytesInPeriod / SLICES_A_PERIOD : 0;
      period = slice / SLICES_A_PERIOD;
      bytesInPeriod = 0;
    }
    bytesInPeriod += bytes;
    recentBytes = FADING * recentBytes + (1 - FADING) * bytes;
    double usual = Math.min(usualBytes[0], usualBytes[1]);
    boolean wasSteady = Math.max(usualBytes[0], usualBytes[1]) < BURST_FACTOR * usual;
    if (wasSteady && usual >= USUAL_BYTES_MIN && recentBytes >= BURST_FACTOR * usual) {
      surgeAt = now;
    }
  }

  /** Call it before each turn, with the time that all partitions have been judged through. */
  boolean explainsLateness(boolean hasBacklog, long judged, long now) {
    // Only a takeover sets it back.
    if (Math.abs(judged - judgedThen) >= Timing.RETRY) {
      judgedThen = judged;
      movedAt = now;
    }
    boolean isRecent = now - surgeAt <= SURGE_MICROS;
    backlogLasts = hasBacklog && (isRecent || backlogLasts) && now - surgeAt < BACKLOG_MICROS_MAX;
    return (isRecent || backlogLasts) && now - movedAt < STANDSTILL_MICROS;
  }
}
