package io.causeline.engine.host;

import java.util.List;

/**
 * One version of the rules.
 *
 * @param rules those that are switched on
 * @param ended at least those that ended after some partition's {@code checkedThrough}
 */
public record RuleEdition(int version, List<InstalledRule> rules, List<EndedRule> ended) {
  public static final RuleEdition NONE = new RuleEdition(0, List.of(), List.of());
}
