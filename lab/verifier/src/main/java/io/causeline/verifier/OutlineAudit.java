package io.causeline.verifier;

import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Standing;
import io.causeline.report.Story;
import io.causeline.report.outline.Outline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds what a reader is shown against the chain itself, whose links are checked against the log.
 * So each fold is a real path.
 */
final class OutlineAudit {
  private final Outline outline;
  private final List<Link> links;
  private final List<String> faults = new ArrayList<>();

  /** The row of each shown event. */
  private final Map<String, Integer> rows = new HashMap<>();

  private OutlineAudit(Outline outline, List<Event> events, List<Link> links) {
    this.outline = outline;
    this.links = links;
    checkRows(events);
    checkPaths();
    checkNoOrderIsLost();
  }

  static List<String> faults(Report report, Outline outline) {
    OutlineAudit audit = new OutlineAudit(outline, report.events(), report.links());
    audit.requireShown(report.trigger(), Outline.Part.TRIGGER);
    for (Event event : report.events()) {
      if (report.matches().contains(event.id())) {
        audit.requireShown(event.id(), Outline.Part.MATCH);
        Standing standing = event.standing();
        audit.requireShown(standing == null ? null : standing.fork(), Outline.Part.FORK);
        audit.requireShown(standing == null ? null : standing.leaves(), Outline.Part.LEAVES);
      }
    }
    return audit.faults;
  }

  static List<String> faults(Story story, Outline outline) {
    OutlineAudit audit = new OutlineAudit(outline, story.events(), story.links());
    audit.requireShown(story.focus(), null);
    story.verdicts().forEach(verdict -> audit.requireShown(verdict.trigger(), null));
    return audit.faults;
  }

  private void requireShown(@Nullable String id, Outline.@Nullable Part part) {
    Integer row = rows.get(id);
    if (id != null && row == null) {
      faults.add("a fold hides " + id + (part == null ? "" : ", its " + part.word()));
    } else if (row != null && part != null && !outline.rows().get(row).parts().contains(part)) {
      faults.add(id + " is not marked as its " + part.word());
    }
  }

  private void checkRows(List<Event> events) {
    List<String> all = new ArrayList<>();
    for (int at = 0; at < outline.rows().size(); at++) {
      Outline.Row row = outline.rows().get(at);
      all.addAll(row.folded());
      if (row.event() != null) {
        all.add(row.event());
        rows.put(row.event(), at);
      }
    }
    Set<String> ids = events.stream().map(Event::id).collect(Collectors.toSet());
    if (all.size() != ids.size() || !ids.equals(Set.copyOf(all))) {
      faults.add("its rows do not have each event once");
    }
  }

  private void checkPaths() {
    Set<String> real = new HashSet<>();
    for (Link link : links) {
      real.add(link.from() + " " + link.to());
      real.add(link.from() + " " + link.to() + " " + link.kind());
    }
    for (Outline.Path path : outline.links()) {
      List<String> stops =
          Stream.of(List.of(path.from()), path.via(), List.of(path.to()))
              .flatMap(List::stream)
              .toList();
      String kind = path.via().isEmpty() ? " " + path.kind() : "";
      boolean isReal = path.via().isEmpty() || path.kind() == Outline.Kind.PATH;
      for (int at = 1; at < stops.size(); at++) {
        isReal &= real.contains(stops.get(at - 1) + " " + stops.get(at) + kind);
      }
      if (!isReal) {
        faults.add("a fold is no path of its chain: " + path);
      } else if (rows.getOrDefault(path.from(), Integer.MAX_VALUE)
          >= rows.getOrDefault(path.to(), -1)) {
        faults.add("a link does not lead down from one row to another: " + path);
      }
    }
  }

  /** A reader takes two rows that nothing joins to be in no order that the chain has. */
  private void checkNoOrderIsLost() {
    List<Link> shown =
        outline.links().stream()
            .map(path -> new Link(path.from(), path.to(), Link.Kind.SAME_ACTOR))
            .toList();
    Map<String, List<Link>> into = links.stream().collect(Collectors.groupingBy(Link::to));
    for (String id : rows.keySet()) {
      Set<String> owed = nearestShownBefore(id, into);
      shown.stream().filter(it -> it.to().equals(id)).forEach(it -> owed.remove(it.from()));
      if (!owed.isEmpty()
          && !Link.reached(shown, List.of(id), Link::to, Link::from).containsAll(owed)) {
        faults.add("a fold loses the way to " + id + " from one of " + owed);
      }
    }
  }

  private Set<String> nearestShownBefore(String id, Map<String, List<Link>> into) {
    List<String> open = new ArrayList<>(List.of(id));
    Set<String> seen = new HashSet<>();
    for (int at = 0; at < open.size(); at++) {
      for (Link link : Objects.requireNonNullElse(into.get(open.get(at)), List.<Link>of())) {
        if (seen.add(link.from()) && !rows.containsKey(link.from())) {
          open.add(link.from());
        }
      }
    }
    seen.retainAll(rows.keySet());
    return seen;
  }
}
