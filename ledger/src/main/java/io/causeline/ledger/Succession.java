package io.causeline.ledger;

import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Paces the replacement and removal of monitors that still run. Each takes its copies of the
 * records with it, so they leave one at a time, and the next only once the others have made those
 * copies again.
 */
final class Succession {
  /** After this another may take the turn, so that one which cannot join keeps no one out. */
  private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** By then the monitor around this ledger has seen a removal, and taken back its word. */
  private static final long NOTICED_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Null for a ledger with no monitor around it. */
  private volatile @Nullable Set<String> wholeOn;

  private String turnOf = "";
  private long turnSinceNanos;
  private long turnNanos = TURN_NANOS;
  private @Nullable String leaver;
  private long leaverSinceNanos;

  void copiesAreWholeOn(Set<String> monitors) {
    wholeOn = monitors;
  }

  /** Whether a successor may take the vote of a monitor that runs. */
  boolean allows(String successor, Membership members, long nowNanos) {
    Set<String> whole = wholeOn;
    if (whole == null) {
      return true;
    }
    boolean unfinished = members.replacing().containsKey(turnOf);
    boolean spare =
        whole.stream().allMatch(members::admits)
            && (whole.size() > 2 || whole.contains(successor))
            && !isRemoving(members, nowNanos);
    if (isReplacing(members, nowNanos) ? !turnOf.equals(successor) : !spare) {
      return false;
    }
    if (!turnOf.equals(successor)) {
      // Turns grow, so that two that are slow do not cut each other short for ever.
      turnNanos = unfinished ? 2 * turnNanos : TURN_NANOS;
      turnSinceNanos = nowNanos;
      turnOf = successor;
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
    if (whole.isEmpty()
        || !whole.stream().allMatch(members::admits)
        || (isReplacing(members, nowNanos) && !turnOf.equals(name))) {
      return false;
    }
    leaver = name;
    leaverSinceNanos = nowNanos;
    return true;
  }

  private boolean isReplacing(Membership members, long nowNanos) {
    return members.replacing().containsKey(turnOf) && nowNanos - turnSinceNanos < turnNanos;
  }

  private boolean isRemoving(Membership members, long nowNanos) {
    return leaver != null
        && nowNanos - leaverSinceNanos < (members.admits(leaver) ? TURN_NANOS : NOTICED_NANOS);
  }
}
