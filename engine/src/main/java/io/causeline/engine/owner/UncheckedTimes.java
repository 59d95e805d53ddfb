package io.causeline.engine.owner;

import io.causeline.engine.gap.Unchecked;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Counts unchecked triggers by rule and second, so that each gap can say how many it has. */
final class UncheckedTimes {
  private static final long SECOND = 1_000_000;
  private static final int SECONDS_MAX = 256;

  private static final class OfRule {
    final NavigableMap<Long, Long> bySecond = new TreeMap<>();

    /** Those that are no longer told apart, and the last second that they may lie in. */
    long earlier;

    long earlierThrough;
  }

  private final Map<String, OfRule> byRule = new HashMap<>();

  void add(Unchecked trigger) {
    OfRule own = byRule.computeIfAbsent(trigger.rule(), unused -> new OfRule());
    own.bySecond.merge(trigger.clock() / SECOND, 1L, Long::sum);
    if (own.bySecond.size() > SECONDS_MAX) {
      Map.Entry<Long, Long> first = own.bySecond.pollFirstEntry();
      own.earlier += first.getValue();
      own.earlierThrough = Math.max(own.earlierThrough, first.getKey());
    }
  }

  boolean isEmpty() {
    return byRule.isEmpty();
  }

  void clear() {
    byRule.clear();
  }

  /** At least as many as lie under the gap. */
  long under(Gap gap) {
    Instant end = gap.to();
    long from = Times.micros(gap.from()) / SECOND;
    long to = end == null ? Long.MAX_VALUE : Math.max(from, Times.micros(end) / SECOND);
    long count = 0;
    for (String rule : gap.rules()) {
      OfRule own = byRule.get(rule);
      if (own != null) {
        count += from <= own.earlierThrough ? own.earlier : 0;
        count += own.bySecond.subMap(from, true, to, true).values().stream().reduce(0L, Long::sum);
      }
    }
    return count;
  }
}
