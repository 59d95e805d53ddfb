package io.causeline.ledger.migration;

import io.causeline.ledger.SetVersion;
import io.causeline.report.Times;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The {@code actor} declarations that one set has had. A clause's wording does not show them. */
public final class OldDeclarations {
  private final NavigableMap<Long, Map<String, Set<String>>> byEdit = new TreeMap<>();
  private OldRuleText latest = new OldRuleText("");

  /** The versions have their texts, and the oldest comes first. */
  public OldDeclarations(List<SetVersion> versions) {
    for (SetVersion version : versions) {
      latest = new OldRuleText(Objects.requireNonNullElse(version.text(), ""));
      byEdit.put(Times.micros(version.appliedAt()), latest.declarations());
    }
  }

  /** Since when the kinds that a clause names are known to have been declared as at an edit. */
  public long sameSince(String rule, int clause, long edit) {
    Map<String, Set<String>> then = byEdit.get(edit);
    if (then == null) {
      return edit;
    }
    Set<String> kinds = latest.kindsOf(rule, clause);
    return byEdit.headMap(edit, true).descendingMap().entrySet().stream()
        .takeWhile(
            it ->
                kinds.stream()
                    .allMatch(kind -> Objects.equals(it.getValue().get(kind), then.get(kind))))
        .mapToLong(Map.Entry::getKey)
        .reduce(edit, Math::min);
  }
}
