package io.causeline.ledger;

import io.causeline.report.Gap;
import io.causeline.wire.Sighting;
import java.util.ArrayList;
import java.util.List;

/**
 * What agents have said of the names in rules. Unlike the catalog, it is in every {@link View}.
 *
 * @param refusedMethods the latest that an agent has not let a rule call, named as in its option
 * @param foundNames the latest that some JVM has had a class or an entity type for
 * @param gaps those of rules that write any other: the open ones, and those to be withdrawn
 */
public record AgentNotes(List<String> refusedMethods, List<String> foundNames, List<Gap> gaps) {
  public static final AgentNotes NONE = new AgentNotes(List.of(), List.of(), List.of());

  /** How the id of one of the {@link #gaps} begins. */
  public static final String GAP = "unknown-class-";

  /** Whether this is what the feed keeps of such a gap once it is withdrawn. */
  public static boolean isWithdrawn(Gap gap) {
    return gap.id().startsWith(GAP) && gap.from().equals(gap.to());
  }

  private static final int METHODS_MAX = 200;
  private static final int NAMES_MAX = 4_000;

  /** Returns itself if the sighting is no such note, or is no news. */
  public AgentNotes with(Sighting sighting) {
    String name = sighting.type();
    if (sighting.tellsOfRefusedMethod() && !refusedMethods.contains(name)) {
      return new AgentNotes(latest(refusedMethods, name, METHODS_MAX), foundNames, gaps);
    } else if (sighting.tellsOfFoundName() && !foundNames.contains(name)) {
      return new AgentNotes(refusedMethods, latest(foundNames, name, NAMES_MAX), gaps);
    }
    return this;
  }

  /** Takes any gap as it is stored. */
  public AgentNotes with(Gap gap) {
    if (!gap.id().startsWith(GAP)) {
      return this;
    }
    List<Gap> kept = new ArrayList<>(withoutGap(gap.id()).gaps);
    if (gap.to() == null || !gap.checkedLate().isEmpty()) {
      kept.add(gap);
    }
    return new AgentNotes(refusedMethods, foundNames, List.copyOf(kept));
  }

  public AgentNotes withoutGap(String id) {
    return !id.startsWith(GAP)
        ? this
        : new AgentNotes(
            refusedMethods, foundNames, gaps.stream().filter(it -> !it.id().equals(id)).toList());
  }

  /** Adds to a rule's error the option that would mend it, if it is about a refused method. */
  public String explain(String error) {
    List<String> needed =
        refusedMethods.stream()
            .filter(
                name ->
                    error.replace(' ', '.').contains(name.substring(name.lastIndexOf('.')) + "()"))
            .toList();
    return needed.isEmpty()
        ? error
        : error
            + "; only plain getters run unless the agent has the option methods="
            + String.join("+", needed);
  }

  private static List<String> latest(List<String> names, String added, int most) {
    List<String> all = new ArrayList<>(names);
    all.add(added);
    return List.copyOf(all.subList(Math.max(0, all.size() - most), all.size()));
  }
}
