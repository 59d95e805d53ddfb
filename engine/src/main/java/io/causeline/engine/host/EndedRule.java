package io.causeline.engine.host;

import io.causeline.report.InstalledClause;
import java.util.List;
import java.util.Optional;

/**
 * The clauses of a rule that were changed, removed or switched off at one time. Times are
 * microseconds of cluster time.
 *
 * @param serial that of the last version of the rule which had them
 * @param reachMicros how long after its trigger a violation could be settled
 */
public record EndedRule(String name, int serial, long installedAt, long reachMicros, long endedAt) {
  public EndedRule(InstalledRule installed, long endedAt) {
    this(
        installed.rule().name(),
        installed.serial(),
        installed.installedAt(),
        installed.rule().reachMicros(),
        endedAt);
  }

  /** What ends of a rule when only some clauses go on. It is empty if all do. */
  public static Optional<EndedRule> of(
      InstalledRule old, List<InstalledClause> kept, long endedAt) {
    long installedAt = Long.MAX_VALUE;
    long reach = 0;
    for (int at = 0; at < old.clauses().size(); at++) {
      if (!kept.contains(old.clauses().get(at))) {
        installedAt = Math.min(installedAt, old.clauses().get(at).installedAt());
        reach = Math.max(reach, old.rule().clauses().get(at).reachMicros());
      }
    }
    return installedAt == Long.MAX_VALUE
        ? Optional.empty()
        : Optional.of(new EndedRule(old.rule().name(), old.serial(), installedAt, reach, endedAt));
  }
}
