package io.causeline.report.coverage;

import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Incident;
import io.causeline.report.Judged;
import io.causeline.report.JudgedRule;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The triggers that were seen and are left unchecked, in all partitions together. Each counts once,
 * however many gaps it lies under.
 *
 * @param through they have been counted up to this time
 * @param rules by name
 */
public record LeftTriggers(Instant through, Map<String, OfRule> rules) {
  private static final int KEY_RANGES = 60;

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
   * The triggers that one incident has left.
   *
   * @param isShared whether some of them may be another incident's
   * @param isWhole false while some of its time has yet to be counted
   */
  public record Count(long triggers, boolean isShared, boolean isWhole) {
    public Count(long triggers, boolean isShared) {
      this(triggers, isShared, true);
    }
  }

  private record Cell(String rule, long second) {}

  /** Those that an incident has left so far. Empty if the counts of its start are not kept. */
  public Optional<Count> in(Incident incident, List<Incident> all) {
    if (!incident.shownParts().stream().allMatch(this::isCounted)) {
      return Optional.empty();
    }
    Set<Cell> own = cellsOf(incident).collect(Collectors.toSet());
    long left = own.stream().mapToLong(it -> countsOf(it.rule).getOrDefault(it.second, 0L)).sum();
    boolean isShared =
        left > 0
            && all.stream()
                .filter(other -> !other.id().equals(incident.id()))
                .flatMap(this::cellsOf)
                .anyMatch(own::contains);
    boolean isWhole =
        incident.shownParts().stream().allMatch(it -> it.to() != null && it.to().isBefore(through));
    return Optional.of(new Count(left, isShared, isWhole));
  }

  private boolean isCounted(Gap part) {
    return part.rules().stream()
        .map(rules::get)
        .allMatch(rule -> rule != null && part.from().isAfter(rule.after));
  }

  private NavigableMap<Long, Long> countsOf(String rule) {
    OfRule own = rules.get(rule);
    return own == null ? Collections.emptyNavigableMap() : own.bySecond;
  }

  /** Each trigger that was seen and left is named by a part of the incident that left it. */
  private Stream<Cell> cellsOf(Incident incident) {
    List<Cell> cells = new ArrayList<>();
    for (Gap part : incident.shownParts()) {
      if (namesTriggers(part)) {
        long from = part.from().getEpochSecond();
        long to = Math.max(from, (part.to() == null ? through : part.to()).getEpochSecond());
        for (String rule : part.rules()) {
          countsOf(rule)
              .subMap(from, true, to, true)
              .forEach((second, left) -> cells.add(new Cell(rule, second)));
        }
      }
    }
    return cells.stream();
  }

  private static boolean namesTriggers(Gap part) {
    int ranges = part.keyRanges() == null ? KEY_RANGES : part.keyRanges().size();
    return (part.keys() != null || part.keyRanges() != null)
        && part.cause() != Cause.BEHIND
        && part.checkedLate().values().stream().filter(left -> left == 0).count() < ranges;
  }
}
