package io.causeline.ledger;

import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Paces the replacement of monitors that still run. Each takes its copies of the records with it,
 * so they leave one at a time, and the next only once the others have made those copies again.
 */
final class Succession {
  /** After this another may take the turn, so that one which cannot join keeps no one out. */
  private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Null for a ledger with no monitor around it. */
  private volatile @Nullable Set<String> wholeOn;

  private String turnOf = "";
  private long turnSinceNanos;
  private long turnNanos = TURN_NANOS;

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
    boolean taken = unfinished && nowNanos - turnSinceNanos < turnNanos;
    boolean spare =
        whole.stream().allMatch(members::admits) && (whole.size() > 2 || whole.contains(successor));
    if (taken ? !turnOf.equals(successor) : !spare) {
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
}
