package io.causeline.engine.gap;

import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's gaps out of the time that {@code checkedThrough} has passed. Each partition has
 * read that time and said the same, or has it under the leader's gap or a skip's. Only word of what
 * lay before the slice at hand can be new.
 */
final class PassedTime {
  private final Set<String> nodesWithNews = new HashSet<>();

  /** By id, the earliest start that was stated of each gap that is still open. */
  private final Map<String, Long> statedOpen = new HashMap<>();

  /** The node's gaps of this turn may reach back to any time. */
  void hasNewsOf(String node) {
    nodesWithNews.add(node);
  }

  /**
   * The statement without the time before {@code earliest}, or null if nothing is left to say.
   *
   * @param byRule the same time for each rule alone
   * @param openLosses the gaps that the ledger has as open
   */
  @Nullable Gap cut(Gap gap, long earliest, Map<String, Long> byRule, Set<String> openLosses) {
    Long statedFrom = gap.to() == null ? null : statedOpen.remove(gap.id());
    boolean closes = statedFrom != null || openLosses.contains(gap.id());
    Gap rest = isNews(gap) ? gap : cut(gap, earliest, closes);
    rest = rest == null || closes || isNews(gap) ? rest : withoutPassedRules(rest, byRule);
    if (rest != null && rest.to() == null) {
      statedOpen.merge(rest.id(), Times.micros(rest.from()), Math::min);
    } else if (rest != null
        && statedFrom != null
        && (statedFrom < Times.micros(rest.from()) || endsSilence(rest))) {
      // This start is no news, and a late pass must answer for all the time since.
      return rest.startingAt(Times.instant(statedFrom));
    }
    return rest;
  }

  private boolean isNews(Gap gap) {
    List<String> nodes = gap.nodes();
    return nodes == null
        || gap.keys() != null
        || gap.keyRanges() != null
        // An idle node shows only later that it was behind the rules.
        || gap.cause() == Cause.RULE_CHANGED
        || nodes.stream().anyMatch(nodesWithNews::contains);
  }

  /** One rule with long windows must not put the others' old triggers in doubt. */
  private static @Nullable Gap withoutPassedRules(Gap gap, Map<String, Long> earliest) {
    long to = gap.to() == null ? Long.MAX_VALUE : Times.micros(gap.to());
    List<String> rules =
        gap.rules().stream().filter(rule -> earliest.getOrDefault(rule, 0L) <= to).toList();
    return rules.equals(gap.rules()) ? gap : rules.isEmpty() ? null : gap.withRules(rules);
  }

  private static @Nullable Gap cut(Gap gap, long earliest, boolean closes) {
    Instant to = gap.to();
    if (Times.micros(gap.from()) >= earliest) {
      return gap;
    } else if (to == null || Times.micros(to) >= earliest) {
      return gap.startingAt(Times.instant(earliest));
    }
    return closes ? gap.startingAt(to) : null;
  }

  /** Its start has moved only if the clocks' error has grown since it began. */
  private boolean endsSilence(Gap gap) {
    List<String> nodes = gap.nodes();
    return gap.cause() == Cause.NODE_SILENT
        && nodes != null
        && nodes.stream().noneMatch(nodesWithNews::contains);
  }

  void endTurn() {
    nodesWithNews.clear();
  }
}
