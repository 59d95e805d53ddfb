package io.causeline.ledger.membership;

import io.causeline.ledger.group.Membership;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Paces the replacement and removal of monitors that still run. Each takes its copies of the
 * records with it, so they leave one at a time, and the next only once the others have made those
 * copies again. Those of its archive are made before it leaves, since they may be the only ones.
 */
public final class Succession {
  /** After this another may take the turn, so that one which cannot join keeps no one out. */
  private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** By then the monitor around this ledger has seen a removal, and taken back its word. */
  private static final long NOTICED_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Null for a ledger with no monitor around it. */
  private volatile @Nullable Set<String> wholeOn;

  private volatile Predicate<String> canSpare = monitor -> true;
  private String turnOf = "";
  private long turnSinceNanos;
  private long turnNanos = TURN_NANOS;
  private @Nullable String leaver;
  private long leaverSinceNanos;

  public void copiesAreWholeOn(Set<String> monitors) {
    wholeOn = monitors;
  }

  public void askBeforeOneLeaves(Predicate<String> archives) {
    canSpare = archives;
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
    String replaced = Objects.requireNonNull(members.replacing().get(successor));
    if (isReplacing(members, nowNanos)) {
      return turnOf.equals(successor) && canSpare.test(replaced);
    }
    boolean spare =
        whole.stream().allMatch(members::admits)
            && (whole.contains(successor) || (whole.size() > 2 && !lowOnDisk));
    if (isRemoving(members, nowNanos) || !spare || !canSpare.test(replaced)) {
      return false;
    }
    boolean unfinished = members.replacing().containsKey(turnOf);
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
    if ((isReplacing(members, nowNanos) && !turnOf.equals(name))
        || !canSpare.test(name)
        || whole.stream().allMatch(name::equals)
        || !whole.stream().allMatch(members::admits)) {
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
