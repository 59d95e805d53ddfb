package io.causeline.monitor.leader;

import static java.util.stream.Collectors.toMap;

import io.causeline.engine.host.EndedRule;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.ledger.View;
import io.causeline.report.InstalledClause;
import io.causeline.rules.Clause;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rules that the leader's gap must name. The ledger says which they are, so the gap waits for
 * no compilation. A clause that is not compiled yet may reach back to its installation.
 */
final class RulesInForce {
  private RulesInForce() {}

  /**
   * Those that are on end at {@link Long#MAX_VALUE}. One that has ended gets its own gap from each
   * partition's owner, which may stand still.
   */
  static List<EndedRule> after(long time, View view, RuleEdition compiled) {
    Map<String, InstalledRule> byName =
        compiled.rules().stream().collect(toMap(it -> it.rule().name(), it -> it));
    List<StoredRules> versions = new ArrayList<>(view.earlierRules());
    versions.add(view.rules());
    versions.removeIf(version -> version.version() < compiled.version());
    List<EndedRule> inForce = new ArrayList<>();
    Set<Integer> serials = new HashSet<>();
    long endedAt = Long.MAX_VALUE;
    for (int at = versions.size() - 1; at >= 0 && endedAt > time; at--) {
      for (Installed rule : versions.get(at).rules()) {
        if (rule.on() && serials.add(rule.serial())) {
          inForce.addAll(partsOf(rule, byName.get(rule.name()), endedAt));
        }
      }
      endedAt = versions.get(at).appliedAt();
    }
    // The ledger may no longer keep the version that was compiled.
    for (InstalledRule rule : compiled.rules()) {
      if (endedAt > time && serials.add(rule.serial())) {
        inForce.add(new EndedRule(rule, endedAt));
      }
    }
    compiled.ended().stream().filter(rule -> rule.endedAt() > time).forEach(inForce::add);
    return inForce;
  }

  /** What goes on of the compiled rule of that name, and what is new. */
  private static List<EndedRule> partsOf(
      Installed rule, @Nullable InstalledRule compiled, long endedAt) {
    if (compiled != null && compiled.serial() == rule.serial()) {
      return List.of(new EndedRule(compiled, endedAt));
    }
    List<EndedRule> parts = new ArrayList<>();
    List<InstalledClause> added = new ArrayList<>(rule.clauses());
    if (compiled != null && added.removeAll(compiled.clauses())) {
      parts.add(new EndedRule(compiled, endedAt));
    }
    if (!added.isEmpty() || parts.isEmpty()) {
      long since =
          added.stream().mapToLong(InstalledClause::installedAt).min().orElse(rule.installedAt());
      parts.add(new EndedRule(rule.name(), rule.serial(), since, Clause.FOREVER, endedAt));
    }
    return parts;
  }
}
