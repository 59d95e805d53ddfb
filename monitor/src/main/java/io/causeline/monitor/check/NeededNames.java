package io.causeline.monitor.check;

import io.causeline.ledger.View;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.KindNames;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the names that the rules need with those that the ledger knows. For one thread. */
public final class NeededNames {
  private Rulebook.@Nullable Edition edition;
  private List<String> found = List.of();
  private Map<String, Set<String>> unknown = Map.of();

  /**
   * For each type or kind in the rules that has any, the names that no JVM has had. Read it with
   * {@link KindNames#lacking}.
   */
  @SuppressWarnings("ReferenceEquality") // It is only a shortcut.
  public Map<String, Set<String>> unknown(Rulebook.Edition rules, View view) {
    List<String> latest = view.storage().agentNotes().foundNames();
    if (rules != edition || !latest.equals(found)) {
      edition = rules;
      found = latest;
      Set<String> known = new HashSet<>(latest);
      CapturePlan plan = CapturePlan.decode(rules.plan());
      Map<String, Set<String>> needed = plan.namesNeeded();
      plan.undeclaredKinds().stream()
          .flatMap(kind -> Stream.of(KindNames.ofActors(kind), KindNames.ofEntityClass(kind)))
          .forEach(name -> needed.put(name, new TreeSet<>(Set.of(name))));
      needed.values().forEach(names -> names.removeAll(known));
      needed.values().removeIf(Set::isEmpty);
      unknown = Map.copyOf(needed);
    }
    return unknown;
  }

  public Set<String> allUnknown(Rulebook.Edition rules, View view) {
    return unknown(rules, view).values().stream()
        .flatMap(Set::stream)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
