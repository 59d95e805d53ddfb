package io.causeline.monitor.check;

import io.causeline.wire.BatchHeader;

/**
 * Decides what to give up when checking falls behind, least harm first: standing by, then some
 * partitions, then a stretch of time. It must act before the lag nears 10 s, since by then a report
 * or a gap is due.
 *
 * <p>The backlog after an outage is different. It is late already, and skipping it would leave
 * every open match unchecked, so it is worked off if that can be done soon.
 */
final class Overload {
  private static final long WINDOW_MICROS = 1_000_000;
  private static final long LIGHTEN_LAG_MICROS = 3_500_000;
  private static final long SHED_LAG_MICROS = 4_500_000;
  private static final long EARLY_SKIP_LAG_MICROS = 5_000_000;
  private static final long SKIP_LAG_MICROS = 6_000_000;
  private static final long CALM_LAG_MICROS = 1_000_000;
  private static final long CALM_MICROS = 3_000_000;

  /**
   * After an outage the pace is uneven, as partitions are adopted, so it is measured for longer.
   */
  private static final long RECOVERY_WINDOW_MICROS = 6_000_000;

  private static final long RECOVERY_MICROS_MAX = 30_000_000;

  /** Below this pace, reading the batches is the bottleneck, and shedding would only lose keys. */
  private static final double SHEDDING_HELPS_PACE = 0.7;

  private static final double SHED_STEP = 0.25;
  private static final double SHED_SHARE_MAX = 0.5;

  private final Timer calm = new Timer();
  private long windowStart;
  private long windowPosition;

  /** Stream time checked for each unit of real time; NaN until it has been measured. */
  private double pace = Double.NaN;

  private boolean recovering;
  private boolean lightened;
  private double shedShare;

  /** Whether to let go of the partitions that others act for. */
  boolean lightened() {
    return lightened;
  }

  /** The share of the partitions that this monitor acts for that it should shed. */
  double shedShare() {
    return shedShare;
  }

  /**
   * Takes a look, and returns the time to skip to, or 0. All times are cluster time.
   *
   * @param position the time up to which the engine has been fed
   * @param needed whether this monitor acts, so that no other is doing better, and has caught up
   *     with what the ledger has as checked
   * @param peersSkippedTo the latest time that a live peer has skipped to
   */
  long review(long now, long position, boolean needed, long peersSkippedTo) {
    long lag = now - position;
    if (calm.heldFor(lag < CALM_LAG_MICROS, now) >= CALM_MICROS) {
      lightened = false;
      shedShare = 0;
    }
    // Skipping together leaves the same stretches whole for every key.
    if (peersSkippedTo > position && lag > LIGHTEN_LAG_MICROS) {
      return skipTo(peersSkippedTo);
    }
    recovering = windowStart == 0 ? lag > SKIP_LAG_MICROS : recovering && lag > LIGHTEN_LAG_MICROS;
    boolean measured = measure(now, position);
    if (!needed) {
      return 0;
    }
    long latestEpoch = now - now % BatchHeader.EPOCH_MICROS;
    if (recovering) {
      return measured && (pace - 1) * RECOVERY_MICROS_MAX < lag ? skipTo(latestEpoch) : 0;
    }
    if (pace < 1 && lag > LIGHTEN_LAG_MICROS) {
      lightened = true;
    }
    if (measured && lag > SHED_LAG_MICROS && pace < 1 && pace >= SHEDDING_HELPS_PACE) {
      shedShare = Math.min(SHED_SHARE_MAX, shedShare + SHED_STEP);
    }
    // With no shedding to wait for, the time is better spent on flagging the open matches.
    long lagMax = pace < SHEDDING_HELPS_PACE ? EARLY_SKIP_LAG_MICROS : SKIP_LAG_MICROS;
    return lag > lagMax && pace <= 1 ? skipTo(latestEpoch) : 0;
  }

  /** Forgets the pace, after a time in which this monitor could not work. */
  void interrupted() {
    windowStart = 0;
    pace = Double.NaN;
  }

  private boolean measure(long now, long position) {
    long window = recovering ? RECOVERY_WINDOW_MICROS : WINDOW_MICROS;
    boolean due = windowStart != 0 && now - windowStart >= window;
    if (due) {
      pace = (double) (position - windowPosition) / (now - windowStart);
    }
    if (due || windowStart == 0) {
      windowStart = now;
      windowPosition = position;
    }
    return due;
  }

  private long skipTo(long time) {
    // Shedding did not save the stream, so what is left of it is checked for all keys.
    shedShare = 0;
    interrupted();
    return time;
  }
}
