package io.causeline.monitor.check;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.PastRule;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.report.InstalledClause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Remembers the rules that have ended, for the gaps of losses that are told late. */
final class PastRules {
  private static final int KEPT_MAX = 10_000;

  private final List<PastRule> all = new ArrayList<>();
  private StoredRules stored = StoredRules.NONE;
  private List<InstalledRule> on = List.of();

  /** Takes each version that this monitor has compiled. The rule that ended last comes last. */
  List<PastRule> before(
      StoredRules next, List<InstalledRule> nextOn, Map<String, List<Long>> reaches) {
    all.addAll(PastRule.between(on, nextOn, next.appliedAt()));
    if (next.version() != stored.version() + 1) {
      Set<String> known = on.stream().map(it -> it.rule().name()).collect(Collectors.toSet());
      unseen(next, reaches).filter(rule -> !known.contains(rule.name())).forEach(all::add);
    }
    all.sort(Comparator.comparingLong(PastRule::endedAt));
    all.subList(0, Math.max(0, all.size() - KEPT_MAX)).clear();
    stored = next;
    on = nextOn;
    return List.copyOf(all);
  }

  /**
   * Of versions that this monitor never compiled, the ledger tells only names, times and reaches.
   */
  private Stream<PastRule> unseen(StoredRules next, Map<String, List<Long>> reaches) {
    return Stream.concat(
        next.removed().stream()
            .filter(rule -> rule.removedAt() > stored.appliedAt())
            .map(
                rule ->
                    new PastRule(
                        rule.name(),
                        rule.installedAt(),
                        rule.removedAt(),
                        reaches.get(rule.name()))),
        next.rules().stream()
            .filter(rule -> !stored.rules().contains(rule))
            .map(
                rule ->
                    new PastRule(
                        rule.name(),
                        rule.installedAt(),
                        changedBy(rule, next),
                        reaches.get(rule.name())))
            .filter(rule -> rule.endedAt() > rule.installedAt()));
  }

  /** Switching off, and an edit that only removes clauses, leave no note of when they came. */
  private static long changedBy(Installed rule, StoredRules rules) {
    if (rule.on() && rule.clauses().isEmpty()) {
      return rule.installedAt();
    }
    return rule.clauses().stream()
        .filter(clause -> rule.on() && clause.serial() == rule.serial())
        .mapToLong(InstalledClause::installedAt)
        .max()
        .orElse(rules.appliedAt());
  }
}
