package io.causeline.simulator;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The links that machines have complained of, and which machines to leave out to be rid of them.
 */
final class BadLinks {
  private final Map<String, Set<String>> ends = new TreeMap<>();
  private final Map<String, Integer> complaintsOf = new HashMap<>();

  void add(String complainer, String other) {
    ends.computeIfAbsent(complainer, first -> new TreeSet<>()).add(other);
    ends.computeIfAbsent(other, first -> new TreeSet<>()).add(complainer);
    complaintsOf.merge(other, 1, Integer::sum);
  }

  /** By address, why each must go. It empties this list of links. */
  Map<String, String> culprits() {
    Map<String, String> reasons = new TreeMap<>();
    // One sick machine spoils many links, so the one with the most goes first.
    while (!ends.isEmpty()) {
      String worst =
          Collections.max(
              ends.keySet(),
              Comparator.comparingInt((String it) -> ends.getOrDefault(it, Set.of()).size())
                  .thenComparingInt(it -> complaintsOf.getOrDefault(it, 0)));
      Set<String> others = Objects.requireNonNull(ends.remove(worst));
      reasons.put(
          worst,
          others.size() + " of its links failed, such as that to " + others.iterator().next());
      ends.values().forEach(links -> links.remove(worst));
      ends.values().removeIf(Set::isEmpty);
    }
    return reasons;
  }
}
