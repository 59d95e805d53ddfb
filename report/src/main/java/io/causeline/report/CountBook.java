package io.causeline.report;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Adds up the counts of findings in memory, for an engine that runs without a ledger. */
public final class CountBook {
  private final Map<Integer, Totals> byPartition = new HashMap<>();
  private final Map<String, RuleCounts> byRule = new HashMap<>();
  private final Map<String, Long> installedAt = new HashMap<>();
  private final Map<Integer, Long> checkedThrough = new HashMap<>();
  private final Set<Long> violatedCodes = new HashSet<>();
  private ViolatedCounts violated = ViolatedCounts.NONE;

  public void add(Findings findings) {
    add(findings.counts());
    findings
        .totals()
        .forEach(
            (partition, stated) -> {
              Totals before = byPartition.getOrDefault(partition, Totals.NONE);
              Totals after = before.then(stated);
              byPartition.put(partition, after);
              add(after.beyond(before));
              stated
                  .shares()
                  .forEach(it -> installedAt.merge(it.rule(), it.installedAt(), Math::max));
            });
    findings.checkedThrough().forEach((at, time) -> checkedThrough.merge(at, time, Math::max));
    var fresh = findings.violated().stream().filter(it -> violatedCodes.add(it.code())).toList();
    violated = violated.plus(fresh, through());
  }

  private long through() {
    return checkedThrough.values().stream().reduce(Math::min).orElse(0L);
  }

  private void add(Map<String, RuleCounts> more) {
    more.forEach((rule, counts) -> byRule.merge(rule, counts, RuleCounts::plus));
  }

  public RuleCounts of(String rule) {
    return byRule().getOrDefault(rule, RuleCounts.NONE);
  }

  public RuleCounts ofAllRules() {
    return byRule().values().stream().reduce(RuleCounts.NONE, RuleCounts::plus);
  }

  public Map<String, RuleCounts> byRule() {
    return violated.current(installedAt).raise(Map.copyOf(byRule), through());
  }
}
