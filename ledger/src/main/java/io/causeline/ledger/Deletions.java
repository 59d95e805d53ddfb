package io.causeline.ledger;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The latest time of a deleted report or gap, for each rule.
 *
 * @param ofAnyRule the latest of those whose rules are not known, as in a format before 4; else 0
 * @param ofLosses the latest of the gaps that told of missing records. Before format 7, any may
 *     have
 */
public record Deletions(long ofAnyRule, Map<String, Long> byRule, Long ofLosses) {
  /** Every entry writes these, and the names of removed rules would pile up. */
  private static final int RULES_MOST = 1000;

  public Deletions {
    ofLosses = ofLosses != null ? ofLosses : byRule.values().stream().reduce(ofAnyRule, Math::max);
  }

  public static Deletions ofUnknownRules(long through) {
    return new Deletions(through, Map.of(), through);
  }

  /** 0 if nothing of this rule has been deleted. */
  public long through(String rule) {
    return Math.max(ofAnyRule, byRule.getOrDefault(rule, 0L));
  }

  public Deletions plus(List<String> rules, long time, boolean mayBeLoss) {
    long losses = Math.max(ofLosses, mayBeLoss ? time : 0);
    Map<String, Long> more = new HashMap<>(byRule);
    rules.forEach(rule -> more.merge(rule, time, Math::max));
    return more.size() > RULES_MOST
        ? new Deletions(Math.max(ofAnyRule, Collections.max(more.values())), Map.of(), losses)
        : new Deletions(ofAnyRule, Map.copyOf(more), losses);
  }
}
