package io.causeline.conformance;

import io.causeline.verifier.Verdict;
import java.util.HashMap;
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
   * Whether a trigger was decided, and is under a gap only because that lists keys and a span. One
   * gap takes a second's triggers, so it also covers those of their keys that lie between them.
   */
  synchronized boolean onlyLiesBetween(Verdict verdict, long tolerance) {
    NavigableSet<Long> times = timesByRule.getOrDefault(verdict.rule(), new TreeSet<>());
    long at = verdict.micros();
    Long before = times.floor(at + tolerance);
    Long after = times.higher(at + tolerance);
    return verdict instanceof Verdict.Unchecked covered
        && covered.listedByKey()
        && before != null
        && after != null
        && before < at - tolerance
        && before / SECOND == after / SECOND;
  }
}
