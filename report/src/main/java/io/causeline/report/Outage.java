package io.causeline.report;

/**
 * A time of which the ledger knows nothing, so that a JVM may have run in it unheard. Times are
 * microseconds of cluster time, widened by the clocks' error.
 */
public record Outage(long from, long to) {
  /** As much as a node's clock may be off. */
  public static final long MARGIN_MICROS = 500_000;

  /** So much of the time before a recovery is checked, as far as the agents still hold it. */
  public static final long SALVAGED_MICROS = 600_000_000;

  /** An idle ledger is written to more often than this, and no monitor restarts as quickly. */
  public static final long STANDSTILL_MICROS = 1_500_000;

  /** The ledger keeps this many. A leader reads each at once, unless the next comes first. */
  public static final int KEPT = 4;

  /** The end of a peer's unseen run. The peer's own gap covers all that came before. */
  public static Outage endOfPeer(long at) {
    return new Outage(at, at);
  }

  /** That of its own gap, of which those for its races are further parts. */
  public String gapId() {
    return "unheard-" + (from + MARGIN_MICROS);
  }

  public boolean endsPeer() {
    return from == to;
  }

  public boolean overlaps(long since, long through) {
    return from <= through && to >= since;
  }
}
