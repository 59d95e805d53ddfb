package io.causeline.ledger;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The latest time of a deleted report or gap, for each rule.
 *
 * @param ofAnyRule the latest of those whose rules are not known, as in a format before 4; else 0
 */
public record Deletions(long ofAnyRule, Map<String, Long> byRule) {
  /** Every entry writes these, and the names of removed rules would pile up. */
  private static final int RULES_MOST = 1000;

  public static Deletions ofUnknownRules(long through) {
    return new Deletions(through, Map.of());
  }

  /** 0 if nothing of this rule has been deleted. */
  public long through(String rule) {
    return Math.max(ofAnyRule, byRule.getOrDefault(rule, 0L));
  }

  public Deletions plus(List<String> rules, long time) {
    Map<String, Long> more = new HashMap<>(byRule);
    rules.forEach(rule -> more.merge(rule, time, Math::max));
    return more.size() > RULES_MOST
        ? ofUnknownRules(Math.max(ofAnyRule, Collections.max(more.values())))
        : new Deletions(ofAnyRule, Map.copyOf(more));
  }
}
