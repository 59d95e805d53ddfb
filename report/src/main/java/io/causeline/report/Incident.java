package io.causeline.report;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * All that one fault left unchecked, which a reader sees as one gap. It is stored in parts, since
 * each rule has its own triggers, and their keys can run to megabytes.
 *
 * @param parts the one that names the fault comes first, unless it has been deleted
 */
public record Incident(String id, List<Gap> parts) {

  /** In the order in which each one's first part is given. */
  public static List<Incident> of(Collection<Gap> gaps) {
    Comparator<Gap> headFirst = Comparator.comparing(gap -> !gap.id().equals(gap.incidentOrId()));
    return gaps.stream()
        .collect(Collectors.groupingBy(Gap::incidentOrId, LinkedHashMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(it -> new Incident(it.getKey(), it.getValue().stream().sorted(headFirst).toList()))
        .toList();
  }

  public Gap head() {
    return parts.get(0);
  }

  /** Its parts, but for a warning that has been withdrawn. */
  public List<Gap> shownParts() {
    List<Gap> standing = parts.stream().filter(part -> !part.isWithdrawn()).toList();
    return standing.isEmpty() ? parts.subList(0, 1) : standing;
  }

  public boolean isOpen() {
    return parts.stream().anyMatch(part -> part.to() == null);
  }

  public List<Report> suspects() {
    // What 0.8.0 has stored may list one under several parts.
    Set<String> ids = new HashSet<>();
    return parts.stream()
        .flatMap(part -> part.suspects().stream())
        .filter(suspect -> ids.add(suspect.id()))
        .toList();
  }
}
