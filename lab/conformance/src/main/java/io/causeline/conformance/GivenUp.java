package io.causeline.conformance;

import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.verifier.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The triggers that the engine has left unchecked one by one. */
final class GivenUp {
  private static final long SECOND = 1_000_000;

  private final Map<String, NavigableSet<Long>> timesByRule = new HashMap<>();

  synchronized void add(String rule, long clock) {
    timesByRule.computeIfAbsent(rule, unused -> new TreeSet<>()).add(clock);
  }

  /**
   * Whether a trigger was decided, and is under a gap only because that names keys and a span.
   * Triggers within a second share a gap, which so covers those of their keys that lie between.
   */
  synchronized boolean onlyLiesBetween(Verdict verdict, List<Gap> gaps, long tolerance) {
    NavigableSet<Long> times = timesByRule.getOrDefault(verdict.rule(), new TreeSet<>());
    long at = verdict.micros();
    Long before = times.floor(at + tolerance);
    Long after = times.higher(at + tolerance);
    return verdict instanceof Verdict.Unchecked
        && before != null
        && after != null
        && before < at - tolerance
        && after - before <= SECOND
        && gaps.stream().noneMatch(gap -> coversAllKeys(gap, verdict));
  }

  private static boolean coversAllKeys(Gap gap, Verdict verdict) {
    return gap.keys() == null
        && gap.keyRanges() == null
        && gap.rules().contains(verdict.rule())
        && (gap.nodes() == null || gap.nodes().contains(verdict.node()))
        && Times.micros(gap.from()) <= verdict.micros()
        && (gap.to() == null || verdict.micros() <= Times.micros(gap.to()));
  }
}
