package io.causeline.report;

import java.util.HashMap;
import java.util.Map;

/** Adds up the counts of findings in memory, for an engine that runs without a ledger. */
public final class CountBook {
  private final Map<Integer, Totals> byPartition = new HashMap<>();
  private final Map<String, RuleCounts> byRule = new HashMap<>();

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
            });
  }

  private void add(Map<String, RuleCounts> more) {
    more.forEach((rule, counts) -> byRule.merge(rule, counts, RuleCounts::plus));
  }

  public RuleCounts of(String rule) {
    return byRule.getOrDefault(rule, RuleCounts.NONE);
  }

  public RuleCounts ofAllRules() {
    return byRule.values().stream().reduce(RuleCounts.NONE, RuleCounts::plus);
  }

  public Map<String, RuleCounts> byRule() {
    return Map.copyOf(byRule);
  }
}
