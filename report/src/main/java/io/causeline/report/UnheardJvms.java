package io.causeline.report;

import java.util.List;

/**
 * The times in which a JVM is known to have run that no node's records tell of. Their gaps exist
 * only for the rules that were on, so a trial needs these. Each list has the latest first.
 *
 * @param refused agents of another protocol were turned away
 * @param peers a peer with no agent had no live node that knew it
 */
public record UnheardJvms(List<Outage> refused, List<Outage> peers) {
  public static final UnheardJvms NONE = new UnheardJvms(List.of(), List.of());

  /** A JVM may run for so long before its agent's first call, or after one that was noted. */
  private static final long REFUSAL_MARGIN_MICROS = 5_000_000;

  /** The end of a time that still lasts. It is safe to add a window to it. */
  private static final long OPEN = Long.MAX_VALUE / 4;

  public UnheardJvms withRefusalAt(long time) {
    var around = new Outage(time - REFUSAL_MARGIN_MICROS, time + REFUSAL_MARGIN_MICROS);
    boolean goesOn = !refused.isEmpty() && refused.get(0).to() >= around.from();
    return new UnheardJvms(goesOn ? endingAt(around.to(), refused) : around.before(refused), peers);
  }

  /** {@code since} is when the first of the peers that are now unwatched became so, or 0. */
  public UnheardJvms withUnwatchedPeers(long since, long now) {
    boolean isOpen = !peers.isEmpty() && peers.get(0).to() == OPEN;
    if (since == 0) {
      return isOpen
          ? new UnheardJvms(refused, endingAt(now + PeerGaps.MARGIN_MICROS, peers))
          : this;
    }
    long from = since - PeerGaps.MARGIN_MICROS;
    return isOpen && peers.get(0).from() <= from
        ? this
        : new UnheardJvms(
            refused, new Outage(from, OPEN).before(peers.subList(isOpen ? 1 : 0, peers.size())));
  }

  private static List<Outage> endingAt(long end, List<Outage> all) {
    return new Outage(all.get(0).from(), end).before(all.subList(1, all.size()));
  }

  /** That of the gap of one of the {@link #refused} times. */
  public static String gapIdOf(Outage refusals) {
    return "refused-agent-" + (refusals.from() + REFUSAL_MARGIN_MICROS);
  }
}
