package io.causeline.monitor.leader;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Peers;
import java.util.List;

/**
 * Gives up the lead if the other monitors cannot call this one. With no records it would keep its
 * own share and check none of it, and with no call to its ledger the others could store nothing.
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

  /**
   * Call it often.
   *
   * @param fit whether this monitor is able itself, and has the processor time to serve the others
   */
  public void tick(View view, Peers peers, boolean fit, long monotonic) {
    boolean leads = peers.self().equals(view.health().leader());
    boolean inTouch = peers.inTouchFor(0);
    wasEverInTouch |= inTouch;
    if (!leads || peers.justPaused() || (inTouch && !(fit && holdsAllUp(view, peers)))) {
      long patience = wasEverInTouch ? PATIENCE_MICROS : PATIENCE_AT_START_MICROS;
      dueAt = monotonic + patience;
    } else if (monotonic >= dueAt) {
      dueAt = monotonic + AGAIN_MICROS;
      ledger.resign();
    }
  }

  /** Whether the others get this leader's entries, and yet none of them can do its work. */
  private static boolean holdsAllUp(View view, Peers peers) {
    List<Peers.Peer> live = peers.live();
    return !live.isEmpty()
        && live.stream()
            .allMatch(
                peer ->
                    !peer.standing().able()
                        && view.rosterTime() - peer.latest().rosterTime() < Timing.AGENT_RESENDS);
  }
}
