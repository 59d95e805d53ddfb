package io.causeline.engine.slice.stored;

import io.causeline.engine.host.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Which monitor is the next to leave the cluster, and whether the other archives are ready for
 * that. The ledger's leader asks, and the archive's thread answers.
 */
final class Departures {
  /** A wish to leave that is not repeated for this long has been given up. */
  private static final long WISH_LASTS = Timing.PROMISE;

  /** A monitor that could leave for this long, and has not, makes way for another. */
  private static final long TURN_LASTS = Timing.NODE_SILENT;

  /** Each wish is counted for by itself, so that no count for an earlier one answers it. */
  record Wish(String monitor, long since) {}

  private @Nullable Wish wish;
  private long askedAt;
  private boolean granted;
  private long grantedAt;
  private volatile long leavesItselfUntil;

  synchronized boolean allows(String monitor, long now) {
    Wish current = wish(now);
    if (current != null && current.monitor.equals(monitor)) {
      askedAt = now;
      return granted;
    }
    if (current == null || (granted && now - grantedAt >= TURN_LASTS)) {
      wish = new Wish(monitor, now);
      askedAt = now;
      granted = false;
    }
    return false;
  }

  synchronized @Nullable Wish wish(long now) {
    return now - askedAt < WISH_LASTS ? wish : null;
  }

  synchronized void answer(Wish counted, boolean canBeSpared, long now) {
    if (counted.equals(wish)) {
      grantedAt = granted ? grantedAt : now;
      granted = canBeSpared;
    }
  }

  /** Notes that the leader counts the copies without this monitor's. */
  void noteOwn(long now) {
    leavesItselfUntil = now + 3 * WISH_LASTS;
  }

  boolean leavesItself(long now) {
    return now < leavesItselfUntil;
  }

  /** Ends the wish of a monitor that has left. */
  synchronized void end(Wish fulfilled) {
    wish = fulfilled.equals(wish) ? null : wish;
  }
}
