package io.causeline.monitor.leader;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.View;
import io.causeline.monitor.checkpoint.CopyCounts;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.UnreachableMembers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells the ledger when no copy is lacking. Every monitor does, since any may come to lead. */
public final class WholeCopies {
  /** By then every monitor has seen a change of members, and has said that it is fetching. */
  private static final long SETTLED_MICROS = Timing.AGENT_RESENDS;

  private final Ledger ledger;
  private List<Member> members = List.of();
  private Set<String> givenUp = Set.of();
  private long changedAt;

  public WholeCopies(Ledger ledger) {
    this.ledger = ledger;
    ledger.copiesAreWholeOn(Set.of());
  }

  /** {@code live} has this monitor too, and {@code now} is on the monotonic clock. */
  public void follow(
      View view, Map<String, MonitorState> live, UnreachableMembers unreachableMembers, long now) {
    // One that has left may have had copies though it was dead, or had only just joined.
    boolean oneLeft = !view.members().containsAll(members);
    if (!members.equals(view.members()) || !givenUp.equals(unreachableMembers.givenUp())) {
      members = view.members();
      givenUp = unreachableMembers.givenUp();
      changedAt = now;
    }
    // One that is out of touch with the ledger fetches nothing, and counts as a dead one does.
    Map<String, MonitorState> able = new HashMap<>(live);
    able.values().removeIf(standing -> !standing.able());
    if (now - changedAt >= SETTLED_MICROS
        && !unreachableMembers.twoAreAwaited()
        && CopyCounts.areWhole(view, able.values())) {
      ledger.copiesAreWholeOn(Set.copyOf(able.keySet()));
    } else if (oneLeft || unreachableMembers.twoLackTheirCopies()) {
      ledger.copiesAreWholeOn(Set.of());
    }
  }
}
