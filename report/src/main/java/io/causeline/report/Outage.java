package io.causeline.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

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

  /** So many of the latest are kept as they were. A leader reads each at once. */
  public static final int KEPT = 16;

  /** Before format 14 the ledger forgot all but so many. */
  public static final int KEPT_ONCE = 4;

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

  /**
   * This one before a list that has the latest first. None is forgotten, since a long window or a
   * trial may reach it: once there are too many, the two old ones that are nearest become one.
   */
  public List<Outage> before(List<Outage> earlier) {
    List<Outage> all = new ArrayList<>(earlier);
    all.add(0, this);
    if (all.size() > 2 * KEPT) {
      int at =
          IntStream.range(KEPT, all.size() - 1)
              .boxed()
              .min(Comparator.comparingLong(it -> all.get(it).from - all.get(it + 1).to))
              .orElseThrow();
      Outage older = all.remove(at + 1);
      Outage later = all.get(at);
      all.set(at, new Outage(Math.min(older.from, later.from), Math.max(older.to, later.to)));
    }
    return List.copyOf(all);
  }

  public boolean overlaps(long since, long through) {
    return from <= through && to >= since;
  }
}
