package io.causeline.ledger;

import io.causeline.wire.Sighting;
import java.util.ArrayList;
import java.util.List;

/**
 * What agents have said of the names in rules. Unlike the catalog, it is in every {@link View}.
 *
 * @param refusedMethods the latest that an agent has not let a rule call, named as in its option
 */
public record AgentNotes(List<String> refusedMethods) {
  public static final AgentNotes NONE = new AgentNotes(List.of());

  private static final int METHODS_MAX = 200;

  /** Returns itself if the sighting is no such note, or is no news. */
  public AgentNotes with(Sighting sighting) {
    return sighting.tellsOfRefusedMethod() && !refusedMethods.contains(sighting.type())
        ? new AgentNotes(latest(refusedMethods, sighting.type(), METHODS_MAX))
        : this;
  }

  /** Adds to a rule's error the option that would mend it, if it is about a refused method. */
  public String explain(String error) {
    List<String> needed =
        refusedMethods.stream()
            .filter(name -> error.replace(' ', '.').contains(name.substring(name.lastIndexOf('.')) + "()"))
            .toList();
    return needed.isEmpty()
        ? error
        : error + "; only plain getters run unless the agent has the option methods=" + String.join("+", needed);
  }

  private static List<String> latest(List<String> names, String added, int most) {
    List<String> all = new ArrayList<>(names);
    all.add(added);
    return List.copyOf(all.subList(Math.max(0, all.size() - most), all.size()));
  }
}
