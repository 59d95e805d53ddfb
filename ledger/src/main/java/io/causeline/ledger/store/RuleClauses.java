package io.causeline.ledger.store;

import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.report.InstalledClause;
import java.util.List;
import java.util.stream.Stream;

/** Picks the fingerprints of a rule's clauses by when they came. */
final class RuleClauses {
  private RuleClauses() {}

  static List<String> added(String rule, StoredRules before, StoredRules after) {
    List<String> old = clauses(rule, before).map(InstalledClause::fingerprint).toList();
    return clauses(rule, after)
        .map(InstalledClause::fingerprint)
        .filter(it -> !old.contains(it))
        .toList();
  }

  /** Whether the rule has been there since a time, but names no clauses. */
  static boolean areUnnamed(long time, String rule, StoredRules rules) {
    return named(rule, rules).anyMatch(it -> it.clauses().isEmpty() && it.installedAt() <= time);
  }

  /** What entries of format 8 have in place of {@link ClauseAges#asOldAs}. */
  static List<String> asOldAs(long time, String rule, StoredRules rules) {
    // Switching a rule on gives its clauses a new time, but is no edit.
    boolean isUnedited =
        rules.set(rules.tagsOf(rule).set()).filter(set -> set.appliedAt() <= time).isPresent();
    return clauses(rule, rules)
        .filter(clause -> isUnedited || clause.installedAt() <= time)
        .map(InstalledClause::fingerprint)
        .toList();
  }

  private static Stream<InstalledClause> clauses(String rule, StoredRules rules) {
    return named(rule, rules).flatMap(it -> it.clauses().stream());
  }

  private static Stream<Installed> named(String rule, StoredRules rules) {
    return rules.rules().stream().filter(it -> it.name().equals(rule));
  }
}
