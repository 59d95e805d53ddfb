package io.causeline.report;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * How far back the open matches of rules with no time window go. Every earlier trigger has held, or
 * has its report or gap, so no new gap need reach further.
 *
 * @param byRule microseconds of cluster time, by rule name and then by partition
 */
public record OpenSince(Map<String, Map<Integer, Long>> byRule) {
  public static final OpenSince UNKNOWN = new OpenSince(Map.of());

  public static OpenSince of(String rule, int partition, long time) {
    return new OpenSince(Map.of(rule, Map.of(partition, time)));
  }

  /** 0 if nothing is known. */
  public long get(String rule, int partition) {
    return byRule.getOrDefault(rule, Map.of()).getOrDefault(partition, 0L);
  }

  /** Each statement stays true, so the later time counts. */
  public OpenSince mergedWith(OpenSince other) {
    if (other.byRule.isEmpty()) {
      return this;
    }
    Map<String, Map<Integer, Long>> merged = new HashMap<>(byRule);
    other.byRule.forEach((rule, times) -> merged.merge(rule, times, OpenSince::latest));
    return new OpenSince(merged);
  }

  public OpenSince retaining(Predicate<String> rules) {
    Map<String, Map<Integer, Long>> kept = new HashMap<>(byRule);
    return kept.keySet().removeIf(rules.negate()) ? new OpenSince(kept) : this;
  }

  private static Map<Integer, Long> latest(Map<Integer, Long> one, Map<Integer, Long> other) {
    Map<Integer, Long> latest = new HashMap<>(one);
    other.forEach((partition, time) -> latest.merge(partition, time, Math::max));
    return latest;
  }
}
