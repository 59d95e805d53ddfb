package io.causeline.engine.host;

import io.causeline.report.InstalledClause;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A rule as it was before an edit, a removal or a switch. A loss of that time may be told later.
 *
 * @param unorderedReaches the reach of each clause that needed no order; null if they are unknown
 */
public record PastRule(
    String name, long installedAt, long endedAt, @Nullable List<Long> unorderedReaches) {

  public static List<Long> unorderedReaches(Rule rule) {
    return rule.clauses().stream().filter(Clause::needsNoOrder).map(Clause::reachMicros).toList();
  }

  /** The rules of which some clause ends at a change. */
  public static List<PastRule> between(
      List<InstalledRule> before, List<InstalledRule> after, long changedAt) {
    Map<String, List<InstalledClause>> kept =
        after.stream().collect(Collectors.toMap(it -> it.rule().name(), InstalledRule::clauses));
    List<PastRule> past = new ArrayList<>();
    for (InstalledRule old : before) {
      String name = old.rule().name();
      if (!kept.getOrDefault(name, List.of()).containsAll(old.clauses())) {
        past.add(new PastRule(name, old.installedAt(), changedAt, unorderedReaches(old.rule())));
      }
    }
    return past;
  }
}
