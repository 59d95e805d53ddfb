package io.causeline.monitor.leader;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Copies;
import io.causeline.monitor.peer.Standing;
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
  private long changedAt;

  public WholeCopies(Ledger ledger) {
    this.ledger = ledger;
    ledger.copiesAreWholeOn(Set.of());
  }

  /** {@code live} has this monitor too, and {@code now} is on the monotonic clock. */
  public void follow(View view, Map<String, Standing> live, long now) {
    if (!members.equals(view.members())) {
      if (!view.members().containsAll(members)) {
        // It may have had copies though it was dead, or had only just joined.
        ledger.copiesAreWholeOn(Set.of());
      }
      members = view.members();
      changedAt = now;
    } else if (now - changedAt >= SETTLED_MICROS
        && Copies.shortage(view, List.copyOf(live.values()), members.size(), Standing::able)
            == null) {
      // One that is out of touch with the ledger fetches nothing, and counts as a dead one does.
      Map<String, Standing> able = new HashMap<>(live);
      able.values().removeIf(standing -> !standing.able());
      ledger.copiesAreWholeOn(Set.copyOf(able.keySet()));
    }
  }
}
