package io.causeline.monitor.peer;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.report.NodeState;
import java.util.function.LongSupplier;

/**
 * What all stages of a monitor share. All their time and messages come through here, so a
 * simulation can run them unchanged.
 *
 * @param monotonic microseconds from any origin
 */
public record Surroundings(
    LongSupplier monotonic,
    ClusterClock clock,
    Ledger ledger,
    Peers peers,
    PeerLinks links,
    Counters counters) {

  /** The leader writes at least once a second, so an older view is not the cluster's. */
  private static final long VIEW_AGE_MICROS_MAX = 2_500_000;

  /** Whether this monitor hears a majority, and the view is the cluster's present one. */
  public boolean isCurrent(View view) {
    return view.health().ready()
        && view.lineageId() == peers.lineage()
        && clock.known()
        && peers.inTouchFor(0)
        && isFresh(view, clock.now());
  }

  public static boolean isFresh(View view, long now) {
    return now - view.rosterTime() < VIEW_AGE_MICROS_MAX;
  }

  /**
   * The same, but the view may be older if the ledger is slow for all. What it has passed can be
   * checked meanwhile.
   */
  public boolean isLatest(View view) {
    return isCurrent(view)
        || (view.lineageId() == peers.lineage()
            && clock.known()
            && peers.inTouchFor(0)
            && clock.now() - view.rosterTime() < Timing.PROMISE
            && peers.live().stream()
                .allMatch(it -> it.latest().rosterTime() - view.rosterTime() < Timing.RETRY));
  }

  /** Whether checking is so late that all work which can wait should do so. */
  public static boolean isLate(View view) {
    return view.rosterTime() - view.overallCheckedThrough() > Timing.AGENT_RESENDS && !isIdle(view);
  }

  /** Whether no node runs or has lately run, so that everything may be done less often. */
  public static boolean isIdle(View view) {
    for (NodeState node : view.roster()) {
      if (node.status() == NodeState.Status.LIVE
          || view.rosterTime() - node.since() < Timing.PROMISE) {
        return false;
      }
    }
    return true;
  }
}
