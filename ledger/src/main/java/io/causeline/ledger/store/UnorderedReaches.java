package io.causeline.ledger.store;

import io.causeline.ledger.StoredRules;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * For each rule, how far its clauses that need no order have reached in any version. A monitor that
 * never compiled those versions needs that for a loss that is told late.
 */
final class UnorderedReaches {
  /** One may be without end, and the longest of the others counts too. */
  private static final int KEPT = 2;

  private UnorderedReaches() {}

  static void follow(
      List<StoredRules.Definition> rules, StoredRules before, StoredRules after, Head head) {
    Map<String, List<Long>> all = new HashMap<>(head.unorderedReaches);
    Set<String> withPast = names(before);
    for (StoredRules.Definition rule : rules) {
      List<Long> earlier = withPast.contains(rule.name()) ? all.remove(rule.name()) : List.of();
      List<Long> own = rule.unorderedReaches();
      if (earlier != null && own != null) {
        Stream<Long> both = Stream.concat(earlier.stream(), own.stream()).distinct();
        all.put(rule.name(), both.sorted(Comparator.reverseOrder()).limit(KEPT).toList());
      }
    }
    all.keySet().retainAll(names(after));
    head.unorderedReaches = Map.copyOf(all);
  }

  private static Set<String> names(StoredRules rules) {
    return Stream.concat(
            rules.rules().stream().map(StoredRules.Installed::name),
            rules.removed().stream().map(StoredRules.Removed::name))
        .collect(Collectors.toSet());
  }
}
