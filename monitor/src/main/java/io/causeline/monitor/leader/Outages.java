package io.causeline.monitor.leader;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.ClusterClock;

/**
 * Tells the backlog after an outage from overload. The first is late already and will shrink, so it
 * gets time. An outage shows in the ledger alone: missed heartbeats are a sign of overload too. Any
 * thread may ask, and one must do so often.
 */
public final class Outages {
  /** A ledger with a majority is written to much more often than this. */
  private static final long STILL_MICROS = 5_000_000;

  private final Ledger ledger;
  private final ClusterClock clock;
  private boolean still = true;
  private boolean allRestarted;
  private long endedAt;

  public Outages(Ledger ledger, ClusterClock clock) {
    this.ledger = ledger;
    this.clock = clock;
  }

  /** Says that a majority is heard and none of it judges anything, however short the outage. */
  public synchronized void noneIsJudging() {
    allRestarted |= still;
  }

  /** The time since the last outage ended; 0 while the ledger stands still, as seen from here. */
  public synchronized long microsSinceLast() {
    long now = clock.now();
    View view = ledger.view();
    boolean wasStill = still;
    still = !clock.known() || now - view.rosterTime() > STILL_MICROS;
    // If checking went on meanwhile, only this monitor was away.
    if (wasStill && !still) {
      boolean late = now - view.overallCheckedThrough() > STILL_MICROS;
      endedAt = late || allRestarted ? now : endedAt;
      allRestarted = false;
    }
    return still ? 0 : now - endedAt;
  }
}
