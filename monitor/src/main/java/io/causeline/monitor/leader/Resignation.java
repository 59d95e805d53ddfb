package io.causeline.monitor.leader;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;

/**
 * Gives up the lead if this monitor cannot exchange records with a majority. Only the leader shares
 * out the work, so it would keep its own share, and check none of it.
 */
public final class Resignation {
  private static final long PATIENCE_MICROS = Timing.RETRY;

  /** Monitors that start together take a while to hear each other. */
  private static final long PATIENCE_AT_START_MICROS = Timing.NODE_SILENT;

  /** If no monitor is in touch, the lead goes round, and each handing on costs a little. */
  private static final long AGAIN_MICROS = Timing.AGENT_RESENDS;

  private final Ledger ledger;
  private boolean wasEverInTouch;
  private long dueAt;

  public Resignation(Ledger ledger, long monotonic) {
    this.ledger = ledger;
    dueAt = monotonic + PATIENCE_AT_START_MICROS;
  }

  /** Call it often. {@code justPaused} says that the peers have had no time to answer. */
  public void tick(boolean leads, boolean inTouch, boolean justPaused, long monotonic) {
    wasEverInTouch |= inTouch;
    if (!leads || inTouch || justPaused) {
      long patience = wasEverInTouch ? PATIENCE_MICROS : PATIENCE_AT_START_MICROS;
      dueAt = monotonic + patience;
    } else if (monotonic >= dueAt) {
      dueAt = monotonic + AGAIN_MICROS;
      ledger.resign();
    }
  }
}
