package io.causeline.ledger.membership;

import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Paces the replacement and removal of monitors that still run. Each takes its copies of the
 * records with it, so they leave one at a time, and the next only once the others have made those
 * copies again.
 */
public final class Succession {
  /** After this another may take the turn, so that one which cannot join keeps no one out. */
  private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** By then the monitor around this ledger has seen a removal, and taken back its word. */
  private static final long NOTICED_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** While disks are nearly full reports are at stake, and some copies may never be made. */
  private static final long LOW_DISK_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Null for a ledger with no monitor around it. */
  private volatile @Nullable Set<String> wholeOn;

  private String turnOf = "";
  private long turnSinceNanos;
  private long turnNanos = TURN_NANOS;
  private @Nullable Long lowDiskWaitsSinceNanos;
  private @Nullable String leaver;
  private long leaverSinceNanos;

  public void copiesAreWholeOn(Set<String> monitors) {
    wholeOn = monitors;
  }

  /**
   * Whether a successor may take the vote of a monitor that runs.
   *
   * @param lowOnDisk whether that one is. The others then probably are too, and hold no new copies
   */
  boolean allows(String successor, boolean lowOnDisk, Membership members, long nowNanos) {
    Set<String> whole = wholeOn;
    if (whole == null) {
      return true;
    }
    if (isReplacing(members, nowNanos)) {
      return turnOf.equals(successor);
    }
    boolean spare =
        whole.stream().allMatch(members::admits)
            && (whole.contains(successor) || (whole.size() > 2 && !lowOnDisk));
    if (isRemoving(members, nowNanos) || !(spare || (lowOnDisk && hasWaitedEnough(nowNanos)))) {
      return false;
    }
    boolean unfinished = members.replacing().containsKey(turnOf);
    if (!turnOf.equals(successor)) {
      // Turns grow, so that two that are slow do not cut each other short for ever.
      turnNanos = unfinished ? 2 * turnNanos : TURN_NANOS;
      turnSinceNanos = nowNanos;
      turnOf = successor;
      lowDiskWaitsSinceNanos = null;
    }
    return true;
  }

  /** Whether a monitor that runs may be removed. If so, no other may leave beside it. */
  boolean allowsRemoval(String name, Membership members, long nowNanos) {
    Set<String> whole = wholeOn;
    if (whole == null) {
      return true;
    }
    if (isRemoving(members, nowNanos)) {
      return name.equals(leaver);
    }
    if (whole.stream().allMatch(name::equals)
        || !whole.stream().allMatch(members::admits)
        || (isReplacing(members, nowNanos) && !turnOf.equals(name))) {
      return false;
    }
    leaver = name;
    leaverSinceNanos = nowNanos;
    return true;
  }

  private boolean hasWaitedEnough(long nowNanos) {
    lowDiskWaitsSinceNanos = Objects.requireNonNullElse(lowDiskWaitsSinceNanos, nowNanos);
    return nowNanos - lowDiskWaitsSinceNanos >= LOW_DISK_WAIT_NANOS;
  }

  private boolean isReplacing(Membership members, long nowNanos) {
    return members.replacing().containsKey(turnOf) && nowNanos - turnSinceNanos < turnNanos;
  }

  private boolean isRemoving(Membership members, long nowNanos) {
    return leaver != null
        && nowNanos - leaverSinceNanos < (members.admits(leaver) ? TURN_NANOS : NOTICED_NANOS);
  }
}
