package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How many triggers are known to be violated, whichever pass found them. {@link Totals} have only
 * what the latest pass found, and that may be unable to decide a trigger which already has a
 * report.
 */
public record ViolatedCounts(List<Count> counts) {
  public static final ViolatedCounts NONE = new ViolatedCounts(List.of());

  private static final long SECOND = 1_000_000;

  /**
   * Some of one rule's violated triggers.
   *
   * @param dueAt they count once all is checked through this time. Until then the totals may just
   *     be on their way, and have these triggers as open or not at all
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Count(String rule, long installedAt, long dueAt, long violated, long assumed) {
    private Count plus(Count more) {
      return new Count(rule, installedAt, dueAt, violated + more.violated, assumed + more.assumed);
    }
  }

  /** Adds triggers that are new. Those that are due by {@code through} need their times no more. */
  public ViolatedCounts plus(List<ViolatedTrigger> triggers, long through) {
    List<Count> all = new ArrayList<>(counts);
    for (ViolatedTrigger one : triggers) {
      long dueAt = (one.settledAt() / SECOND + 1) * SECOND;
      all.add(new Count(one.rule(), one.installedAt(), dueAt, 1, one.assumes() ? 1 : 0));
    }
    Map<List<Object>, Count> merged = new LinkedHashMap<>();
    for (Count count : all) {
      long dueAt = count.dueAt <= through ? 0 : count.dueAt;
      merged.merge(
          List.of(count.rule, count.installedAt, dueAt),
          new Count(count.rule, count.installedAt, dueAt, count.violated, count.assumed),
          Count::plus);
    }
    return new ViolatedCounts(List.copyOf(merged.values()));
  }

  /** Leaves out the rules that have been removed, or whose counts have begun anew. */
  public ViolatedCounts current(Map<String, Long> installedAt) {
    return new ViolatedCounts(
        counts.stream()
            .filter(count -> Long.valueOf(count.installedAt).equals(installedAt.get(count.rule)))
            .toList());
  }

  /** The sums of the totals by rule, with no fewer violated than are due by {@code through}. */
  public Map<String, RuleCounts> raise(Map<String, RuleCounts> totals, long through) {
    Map<String, Count> due = new HashMap<>();
    counts.stream()
        .filter(count -> count.dueAt <= through)
        .forEach(count -> due.merge(count.rule, count, Count::plus));
    Map<String, RuleCounts> raised = new HashMap<>(totals);
    due.forEach(
        (rule, least) ->
            raised.put(
                rule,
                totals.getOrDefault(rule, RuleCounts.NONE).atLeast(least.violated, least.assumed)));
    return raised.equals(totals) ? totals : Map.copyOf(raised);
  }
}
