package io.causeline.engine.gap;

import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's gaps out of the time that {@code checkedThrough} has passed. Each partition has
 * read that time and said the same, or has it under the leader's gap or a skip's. Only word of what
 * lay before the slice at hand can be new.
 */
final class PassedTime {
  private final Set<String> nodesWithNews = new HashSet<>();
  private final Set<String> statedOpen = new HashSet<>();

  /** The node's gaps of this turn may reach back to any time. */
  void hasNewsOf(String node) {
    nodesWithNews.add(node);
  }

  /**
   * The statement without the time before {@code earliest}, or null if nothing is left to say.
   *
   * @param openLosses the gaps that the ledger has as open
   */
  @Nullable Gap cut(Gap gap, long earliest, Set<String> openLosses) {
    Instant to = gap.to();
    boolean closes = to != null && (statedOpen.remove(gap.id()) || openLosses.contains(gap.id()));
    if (to == null) {
      statedOpen.add(gap.id());
    }
    List<String> nodes = gap.nodes();
    if (nodes == null
        || gap.keys() != null
        || gap.keyRanges() != null
        || nodes.stream().anyMatch(nodesWithNews::contains)
        || Times.micros(gap.from()) >= earliest) {
      return gap;
    } else if (to == null || Times.micros(to) >= earliest) {
      return gap.startingAt(Times.instant(earliest));
    }
    return closes ? gap.startingAt(to) : null;
  }

  void endTurn() {
    nodesWithNews.clear();
  }
}
