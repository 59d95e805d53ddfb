package io.causeline.verifier;

import io.causeline.report.Report;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;

/** Finds a report's clause in a rule that may have been edited since. */
final class Editions {
  /** The report is of a clause that an edit has changed or removed. */
  static final int FORGOTTEN = -1;

  private Editions() {}

  /** The clause's number now. An edit can move a clause, so its text counts for more. */
  static int clauseOf(Report report, Rule rule) {
    if (report.ruleText() == null || report.ruleText().equals(rule.text())) {
      return report.clause();
    }
    return rule.clauses().stream()
        .filter(clause -> clause.text().equals(report.clauseText()))
        .mapToInt(Clause::number)
        .findFirst()
        .orElse(FORGOTTEN);
  }
}
