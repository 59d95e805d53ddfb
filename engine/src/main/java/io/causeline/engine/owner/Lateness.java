package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import io.causeline.wire.Slices;

/**
 * The one rule for overload. A monitor whose partitions are {@link Timing#OVERLOADED} behind, and
 * will not have caught up in as long again, puts the time in between aside and goes on from the
 * present. What an outage has made late gets the same time from its end.
 */
final class Lateness {
  private static final long MEASURED_OVER = 3 * Timing.RETRY / 2;

  /** Monitors that fall behind together go on from the same slice, so it is linked only once. */
  private static final long SKIPS_TO_MULTIPLE_OF = 2 * Timing.RETRY;

  /** Keys that hold a partition up go without answers just before time would be put aside. */
  private static final long ANSWERS_OVERDUE = Timing.OVERLOADED - Timing.RETRY / 2;

  /** After an outage, new keys do not wait for a longer backlog that will not be done in time. */
  private static final long LONG_BACKLOG = 2 * Timing.OVERLOADED;

  /** A takeover's replay is over once it has caught up, so it may take longer than overload may. */
  private static final long TAKEOVER_REPLAY = 4 * Timing.OVERLOADED;

  private long resumedAt;
  private long replayEndsBy;
  private long lastPresent;
  private long lastFrontier;
  private long earlierAt;
  private long earlierLag;
  private long latestAt;
  private long latestLag;

  /**
   * Returns the slice to go on from, or 0.
   *
   * @param present the time up to which slices could be sealed
   * @param covered the earliest time through which any partition has vouched
   * @param frontier the earliest that any has reached, which in a replay is earlier still
   */
  long review(long present, long covered, long frontier) {
    long lag = present - frontier;
    // After an outage the present leaps, and with a restored partition the frontier goes back.
    boolean leapt = present - lastPresent > 2 * MEASURED_OVER;
    resumedAt = leapt ? present : resumedAt;
    if (leapt || frontier < lastFrontier) {
      latestAt = 0;
    }
    if (frontier < lastFrontier
        && present > Math.max(resumedAt + Timing.OVERLOADED, replayEndsBy)) {
      replayEndsBy = present + TAKEOVER_REPLAY;
    }
    lastPresent = present;
    lastFrontier = frontier;
    if (present - latestAt >= MEASURED_OVER) {
      earlierAt = latestAt;
      earlierLag = latestLag;
      latestAt = present;
      latestLag = lag;
    }
    if (earlierAt == 0 || present - covered < Timing.OVERLOADED) {
      return 0;
    }
    double gainPerMicro = (double) (earlierLag - lag) / (double) (present - earlierAt);
    long graceLeft = resumedAt + Timing.OVERLOADED - present;
    if (graceLeft > 0) {
      boolean hopeless =
          present - resumedAt >= 2 * MEASURED_OVER
              && present - covered > LONG_BACKLOG
              && gainPerMicro * graceLeft < (double) (lag - Timing.OVERLOADED);
      return hopeless ? Slices.of(resumedAt) : 0;
    }
    // A replay begins slowly, while checkpoints are restored and slices are linked again.
    boolean replayBegins = replayEndsBy - present > TAKEOVER_REPLAY - Timing.OVERLOADED;
    long allowed = Math.max(Timing.OVERLOADED, replayEndsBy - present);
    if (replayBegins || gainPerMicro * allowed >= (double) (lag - Timing.NODE_SILENT)) {
      return 0;
    }
    earlierAt = 0;
    latestAt = 0;
    return Slices.of(present - present % SKIPS_TO_MULTIPLE_OF);
  }

  /** A partition's keys that have waited for answers since before this time must go without. */
  long answersOverdueBefore(long covered, long frontier) {
    long overdue = lastPresent - ANSWERS_OVERDUE;
    return Math.max(covered, resumedAt) < overdue ? Math.min(overdue, frontier - Timing.RETRY) : 0;
  }
}
