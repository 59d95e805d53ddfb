package io.causeline.report;

/**
 * A time of which the ledger knows nothing, so that a JVM may have run in it unheard. Times are
 * microseconds of cluster time, widened by the clocks' error.
 */
public record Outage(long from, long to) {
  /** The end of a peer's unseen run. The peer's own gap covers all that came before. */
  public static Outage endOfPeer(long at) {
    return new Outage(at, at);
  }

  public boolean endsPeer() {
    return from == to;
  }

  public boolean overlaps(long since, long through) {
    return from <= through && to >= since;
  }
}
