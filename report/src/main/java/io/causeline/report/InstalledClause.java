package io.causeline.report;

import java.util.List;

/**
 * One clause of a rule that is on. It keeps its open matches and its earlier events for as long as
 * it stays the same, whatever happens to the rule's other clauses.
 *
 * @param serial that of the rule's version which brought the clause
 * @param since the first plan version under which agents capture its events
 * @param installedAt microseconds of cluster time; no earlier trigger is the clause's concern
 */
public record InstalledClause(String fingerprint, int serial, int since, long installedAt) {
  /** The clauses after an edit. Those that were there stay as they were, and the rest are new. */
  public static List<InstalledClause> after(
      List<InstalledClause> before, List<String> fingerprints, int serial, int version, long now) {
    return fingerprints.stream()
        .map(
            fingerprint ->
                before.stream()
                    .filter(old -> old.fingerprint.equals(fingerprint))
                    .findAny()
                    .orElse(new InstalledClause(fingerprint, serial, version, now)))
        .toList();
  }
}
