package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import io.causeline.wire.Slices;

/**
 * The one rule for a partition that is behind, whatever the cause. It may be {@link
 * Timing#OVERLOADED} behind the present. One that has just started or resumed has that long to get
 * there. When it cannot, it puts the time in between aside.
 */
final class Lateness {
  private static final long MEASURED_OVER = 3 * Timing.RETRY / 2;

  /** The present moves by more than this between two turns only if checking has stood still. */
  private static final long LEAP = 2 * MEASURED_OVER;

  /** A replay begins slowly, so it is trusted to gain at least this much in each second left. */
  private static final int GAIN_MIN = 2;

  /** Monitors that fall behind together go on from the same slice, so it is linked only once. */
  private static final long SKIPS_TO_MULTIPLE_OF = 2 * Timing.RETRY;

  /** Keys that hold a partition up get a gap just before it is so late that all would get one. */
  private static final long ANSWERS_OVERDUE = Timing.OVERLOADED - Timing.QUICK_RETRY;

  /** A node is waited for until it is declared silent, which takes a moment too. */
  private static final long WAIT_MAX = Timing.NODE_SILENT + 2 * Timing.RETRY;

  private record Sample(long at, long lag) {}

  private long resumedAt;
  private long deadline;
  private long lastPresent;
  private long skippedTo;
  private Sample earlier = new Sample(0, 0);
  private Sample latest = earlier;

  /** The end of the slice for whose nodes it last waited, and until when it did so. */
  private long waitedFrom;

  private long waitedUntil;

  /** Gives it a new deadline. When partitions move, so do slices, and all must wait for those. */
  void startsAfresh(long present) {
    deadline = present + Timing.OVERLOADED;
  }

  /** Notes that its next slice cannot be sealed yet. */
  void waitsFor(long slice, long now) {
    waitedFrom = Slices.lastMicro(slice);
    waitedUntil = Math.min(now, waitedFrom + WAIT_MAX);
  }

  /** When the slices after a time could first be sealed. */
  long sealableAt(long time) {
    return Math.max(time, Math.min(waitedUntil, time + waitedUntil - waitedFrom));
  }

  /**
   * Returns the slice to go on from, or 0.
   *
   * @param present the time up to which slices could be sealed
   * @param covered the time through which the partition has vouched
   * @param frontier the time that it has reached, which in a replay is earlier
   */
  long review(long present, long covered, long frontier) {
    long lag = present - frontier;
    if (present - lastPresent > LEAP) {
      resumedAt = present;
      startsAfresh(present);
      latest = new Sample(present, lag);
    } else if (present - latest.at >= MEASURED_OVER) {
      earlier = latest;
      latest = new Sample(present, lag);
    }
    lastPresent = present;
    long excess = present - Math.max(covered, frontier) - Timing.OVERLOADED;
    long timeLeft = Math.max(0, deadline - present);
    if (excess < GAIN_MIN * timeLeft || present - resumedAt < MEASURED_OVER) {
      return 0;
    }
    double gain = (double) (earlier.lag - lag) / (double) (present - earlier.at);
    if (gain * (double) timeLeft > (double) (lag - Timing.OVERLOADED)) {
      return 0;
    }
    // Before its deadline it keeps a few seconds, so that the gap ends before the outage did.
    long time = present - Math.min(timeLeft, Timing.OVERLOADED / 3);
    if (timeLeft > 0 && skippedTo < resumedAt - Timing.OVERLOADED) {
      startsAfresh(present);
    }
    // Under lasting overload, what it keeps shortens the stretch that it checks in one piece.
    skippedTo = time - time % (timeLeft > 0 ? SKIPS_TO_MULTIPLE_OF : Timing.RETRY / 2);
    return Slices.of(skippedTo);
  }

  /** Returns the slice from which another partition has gone on if this one must too, or else 0. */
  long follow(long present, long frontier, long slice) {
    long time = Slices.firstMicro(slice);
    if (present - frontier < Timing.OVERLOADED / 2
        || present - time > Timing.OVERLOADED
        || time <= frontier) {
      return 0;
    }
    skippedTo = Math.max(skippedTo, time);
    return slice;
  }

  /**
   * The partition's keys that have waited for answers since before this time must go without. It
   * vouches for the time up to {@code margin} before them.
   */
  long answersOverdueBefore(long covered, long frontier, long margin) {
    long overdue = lastPresent - ANSWERS_OVERDUE;
    boolean holdUp = Math.max(covered, deadline - Timing.OVERLOADED) < overdue;
    return Math.max(
        skippedTo - Timing.RETRY, holdUp ? Math.min(overdue + margin, frontier - Timing.RETRY) : 0);
  }
}
