package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import io.causeline.wire.Slices;

/**
 * Tells why a partition is late: it waits for a node, it has a backlog of slices, or a few of its
 * keys wait for long searches. Only in the last case does it help to put those keys under a gap.
 */
final class Lateness {
  /** The present moves by more than this between two turns only if checking has stood still. */
  private static final long LEAP = 3 * Timing.RETRY;

  /** Keys that hold a partition up get a gap just before it is so late that all would get one. */
  private static final long ANSWERS_OVERDUE = Timing.OVERLOADED - Timing.QUICK_RETRY;

  /** With so many slices still to take, the partition would be late without its slow keys too. */
  private static final long BACKLOG = Timing.OVERLOADED / 2;

  /** In a backlog every answer is slow, so a key may wait between once and twice this long. */
  private static final long PATIENCE_IN_BACKLOG = 3 * Timing.PROMISE / 2;

  /** A node is waited for until it is declared silent, which takes a moment too. */
  private static final long WAIT_MAX = Timing.NODE_AWAITED + 2 * Timing.RETRY;

  private long present;

  /** When it last had a backlog, or began anew. */
  private long behindAt;

  private long sampledAt;
  private long sampledFrontier;

  /** How far it had come at least {@link #PATIENCE_IN_BACKLOG} ago. */
  private long frontierLongAgo;

  private long secondBegunAt;
  private long frontierThen;

  /** How far it had come at least a second ago. After a wait it leaps through many slices. */
  private long frontierASecondAgo;

  /** The end of the slice for whose nodes it last waited, and until when it did so. */
  private long waitedFrom;

  private long waitedUntil;

  /** When partitions move, so do slices, and all must wait for those. */
  void startsAfresh(long time) {
    behindAt = time;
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
   * Call it before each turn.
   *
   * @param time the time up to which slices could be sealed
   * @param frontier the time that the partition has reached
   */
  void review(long time, long frontier) {
    boolean stoodStill = time - present > LEAP;
    present = time;
    if (stoodStill || hasBacklog(frontier) || time - frontier > ANSWERS_OVERDUE) {
      behindAt = time;
    }
    if (stoodStill || time - sampledAt >= PATIENCE_IN_BACKLOG) {
      frontierLongAgo = stoodStill ? frontierLongAgo : sampledFrontier;
      sampledAt = time;
      sampledFrontier = frontier;
    }
    if (time - secondBegunAt >= Timing.RETRY) {
      frontierASecondAgo = frontierThen;
      secondBegunAt = time;
      frontierThen = frontier;
    }
  }

  boolean hasBacklog(long frontier) {
    return present - sealableAt(frontier) > BACKLOG;
  }

  /** Whether it has a backlog, or has had too little time since to finish the searches in it. */
  boolean isCatchingUp() {
    return present - behindAt < ANSWERS_OVERDUE;
  }

  /**
   * The partition's keys that have waited for answers since before this time get a gap. It vouches
   * for the time up to {@code margin} before them.
   */
  long answersOverdueBefore(long covered, long frontier, long margin) {
    long overdue = present - ANSWERS_OVERDUE;
    if (isCatchingUp()) {
      return frontierLongAgo;
    }
    long waitedASecond = Math.min(frontier - Timing.RETRY, frontierASecondAgo);
    return covered < overdue ? Math.min(overdue + margin, waitedASecond) : 0;
  }
}
