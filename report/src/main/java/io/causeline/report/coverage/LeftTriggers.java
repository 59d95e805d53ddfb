package io.causeline.report.coverage;

import io.causeline.report.Gap;
import io.causeline.report.Incident;
import io.causeline.report.Judged;
import io.causeline.report.JudgedRule;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * The triggers that were seen and are left unchecked, in all partitions together. Each counts once,
 * however many gaps it lies under.
 *
 * @param through they have been counted up to this time
 * @param rules by name
 */
public record LeftTriggers(Instant through, Map<String, OfRule> rules) {
  public static final LeftTriggers UNKNOWN = new LeftTriggers(Instant.EPOCH, Map.of());

  /**
   * Those of one rule.
   *
   * @param after the counts are exact after this time
   * @param bySecond by the trigger's second since 1970
   */
  public record OfRule(Instant after, NavigableMap<Long, Long> bySecond) {}

  /** Unknown unless every partition has stated its coverage. */
  public static LeftTriggers of(Collection<Judged> coverage, int partitions) {
    if (coverage.size() < partitions) {
      return UNKNOWN;
    }
    Map<String, OfRule> rules = new TreeMap<>();
    for (String name : coverage.iterator().next().rules().keySet()) {
      long after = 0;
      NavigableMap<Long, Long> bySecond = new TreeMap<>();
      for (Judged judged : coverage) {
        JudgedRule rule = judged.rules().get(name);
        if (rule == null) {
          after = Math.max(after, judged.through());
        } else {
          long inexact = Math.max(rule.earlierThrough(), rule.roughThrough() / JudgedRule.SECOND);
          after = Math.max(after, Math.max(rule.after(), (inexact + 1) * JudgedRule.SECOND - 1));
          rule.leftBySecond().forEach((second, left) -> bySecond.merge(second, left, Long::sum));
        }
      }
      bySecond.headMap(after / JudgedRule.SECOND).clear();
      rules.put(name, new OfRule(Times.instant(after), bySecond));
    }
    long through = coverage.stream().mapToLong(Judged::through).min().orElseThrow();
    return new LeftTriggers(Times.instant(through), rules);
  }

  /**
   * Those of an incident's rules in the seconds that it touches, and for an open one, so far. Empty
   * if not all of that time has been counted.
   */
  public OptionalLong in(Incident incident) {
    Map<String, Set<Long>> counted = new HashMap<>();
    long left = 0;
    for (Gap part : incident.shownParts()) {
      Instant to = part.to() == null ? through : part.to();
      if (!incident.isOpen() && !to.isBefore(through)) {
        return OptionalLong.empty();
      }
      for (String name : part.rules()) {
        OfRule rule = rules.get(name);
        if (rule == null || !part.from().isAfter(rule.after)) {
          return OptionalLong.empty();
        }
        Set<Long> seconds = counted.computeIfAbsent(name, none -> new HashSet<>());
        for (var count : rule.bySecond.tailMap(part.from().getEpochSecond()).entrySet()) {
          if (count.getKey() <= to.getEpochSecond() && seconds.add(count.getKey())) {
            left += count.getValue();
          }
        }
      }
    }
    return OptionalLong.of(left);
  }
}
