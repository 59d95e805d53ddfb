package io.causeline.report;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;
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

  /** The same owner's later statement counts, since late checking can open an old match again. */
  public OpenSince then(OpenSince later) {
    return combined(later, (partition, known, stated) -> true);
  }

  /** As the ledger takes findings. An owner that is behind it may only move a time back. */
  public OpenSince after(Findings findings, IntToLongFunction storedThrough) {
    return combined(
        findings.openSince(),
        (partition, known, stated) ->
            stated < known
                || findings.checkedThrough().getOrDefault(partition, 0L)
                    >= storedThrough.applyAsLong(partition));
  }

  public OpenSince withLaterTimesOf(OpenSince other) {
    return combined(other, (partition, known, stated) -> stated > known);
  }

  public OpenSince retaining(Predicate<String> rules) {
    Map<String, Map<Integer, Long>> kept = new HashMap<>(byRule);
    return kept.keySet().removeIf(rules.negate()) ? new OpenSince(kept) : this;
  }

  private interface Choice {
    boolean takesStated(int partition, long known, long stated);
  }

  private OpenSince combined(OpenSince other, Choice choice) {
    if (other.byRule.isEmpty()) {
      return this;
    }
    Map<String, Map<Integer, Long>> combined = new HashMap<>(byRule);
    for (var rule : other.byRule.entrySet()) {
      Map<Integer, Long> times = new HashMap<>(byRule.getOrDefault(rule.getKey(), Map.of()));
      for (var time : rule.getValue().entrySet()) {
        times.merge(
            time.getKey(),
            time.getValue(),
            (known, stated) -> choice.takesStated(time.getKey(), known, stated) ? stated : known);
      }
      combined.put(rule.getKey(), times);
    }
    return new OpenSince(combined);
  }
}
