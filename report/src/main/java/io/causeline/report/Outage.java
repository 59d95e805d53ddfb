package io.causeline.report;

/**
 * A time of which the ledger knows nothing, so that a JVM may have run in it unheard. Times are
 * microseconds of cluster time, widened by the clocks' error.
 */
public record Outage(long from, long to) {
  public boolean overlaps(long since, long through) {
    return from <= through && to >= since;
  }
}
