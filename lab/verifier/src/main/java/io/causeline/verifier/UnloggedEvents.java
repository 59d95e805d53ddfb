package io.causeline.verifier;

import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Report;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The events of a chain that belong to a pool, a server or a stream. The log cannot confirm each of
 * them, but a path through them must join two events that the log orders.
 */
final class UnloggedEvents {
  private final Desk desk;
  private final Set<String> ids;
  private final Map<String, List<String>> later = new HashMap<>();

  private final List<Link> otherLinks = new ArrayList<>();

  UnloggedEvents(Report report, Descriptions descriptions) {
    desk = descriptions.desk();
    ids =
        report.events().stream()
            .filter(descriptions::isUnlogged)
            .map(Event::id)
            .collect(Collectors.toSet());
    for (Link link : report.links()) {
      if (holds(link.from()) || holds(link.to())) {
        later.computeIfAbsent(link.from(), first -> new ArrayList<>()).add(link.to());
      } else {
        otherLinks.add(link);
      }
    }
  }

  /** The links that touch none of these events. */
  List<Link> otherLinks() {
    return otherLinks;
  }

  boolean holds(String id) {
    return ids.contains(id);
  }

  /** Gives the chain one link, or one falsehood, for each such path. */
  void bridge(Chain chain) {
    for (String from : later.keySet()) {
      int first = chain.event(from);
      for (String to : first == Run.NONE ? Set.<String>of() : reachedFrom(from)) {
        int second = chain.event(to);
        if (second != Run.NONE && desk.order().before(first, second)) {
          chain.addLink(from, to);
        } else if (second != Run.NONE) {
          chain.falsehoods.add(
              "no path joins "
                  + desk.fields().describe(first)
                  + " to "
                  + desk.fields().describe(second));
        }
      }
    }
  }

  private Set<String> reachedFrom(String start) {
    Set<String> reached = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>(List.of(start));
    while (!pending.isEmpty()) {
      for (String next : later.getOrDefault(pending.remove(), List.of())) {
        if (reached.add(next) && holds(next)) {
          pending.add(next);
        }
      }
    }
    return reached;
  }
}
