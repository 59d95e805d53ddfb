package io.causeline.engine.host;

import io.causeline.report.InstalledClause;
import io.causeline.rules.Rule;
import java.util.List;

/**
 * A rule that is being checked.
 *
 * @param serial from 1; it changes with each edit
 * @param installedAt microseconds of cluster time. Its counts begin then, and no clause is older
 * @param clauses in the rule's order
 */
public record InstalledRule(
    Rule rule, int serial, long installedAt, List<InstalledClause> clauses) {
  /** A rule whose clauses all came with the plan version {@code since}. */
  public InstalledRule(Rule rule, int serial, int since, long installedAt) {
    this(
        rule,
        serial,
        installedAt,
        InstalledClause.after(List.of(), rule.clauseFingerprints(), serial, since, installedAt));
  }

  /** The first plan version under which agents capture all its events. */
  public int since() {
    return clauses.stream().mapToInt(InstalledClause::since).max().orElse(0);
  }
}
