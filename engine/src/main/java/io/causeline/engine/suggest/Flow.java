package io.causeline.engine.suggest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The first events of one key, in the order of their clocks. Sets of them are bits of a long. */
final class Flow {
  static final int EVENTS_MOST = Long.SIZE;

  /** An order from an earlier event, by way of these stops and of no other event. */
  record Edge(int from, Set<Stop> stops) {}

  /**
   * @param stop null unless an actor has had it
   * @param isInActorsOrder false on a continuation
   * @param after the events that come before it
   * @param causes those among them that cause it
   * @param isBlind whether its causes were not all found, so that more may come before it
   */
  record Event(
      Happening what,
      long id,
      long clock,
      long actor,
      @Nullable Stop stop,
      boolean isInActorsOrder,
      List<Edge> edges,
      long after,
      long causes,
      boolean isBlind) {}

  final List<Event> events = new ArrayList<>();

  Event get(int at) {
    return events.get(at);
  }

  /** -1 unless one of its events is this record. */
  int placeOf(long id) {
    int at = events.size() - 1;
    while (at >= 0 && get(at).id != id) {
      at--;
    }
    return at;
  }

  boolean has(long id) {
    return placeOf(id) >= 0;
  }

  /** Whether some cause of an event is an earlier event, or comes after that. */
  boolean hasCauseSince(int event, int earlier) {
    long causes = get(event).causes;
    return causes != 0 && ((causes | get(last(causes)).after) & 1L << earlier) != 0;
  }

  static int first(long set) {
    return Long.numberOfTrailingZeros(set);
  }

  static int last(long set) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(set);
  }

  /** The stops between two ordered events, on the path that needs the fewest beyond those known. */
  Set<Stop> stopsBetween(int first, int last, Set<Stop> known) {
    Map<Integer, Set<Stop>> best = new HashMap<>(Map.of(first, Set.of()));
    Comparator<Set<Stop>> byCost =
        Comparator.comparingLong(
            stops ->
                stops.stream()
                    .filter(it -> !known.contains(it))
                    .mapToLong(it -> it.isKeyed() ? 1 : 100)
                    .sum());
    for (int at = first + 1; at <= last; at++) {
      Event event = get(at);
      boolean isOwn = event.actor == get(first).actor || event.actor == get(last).actor;
      for (Edge edge : event.edges) {
        Set<Stop> before = best.get(edge.from);
        if (before != null) {
          Set<Stop> stops = new HashSet<>(before);
          stops.addAll(edge.stops);
          if (!isOwn && event.stop != null) {
            stops.add(event.stop);
          }
          best.merge(at, stops, BinaryOperator.minBy(byCost));
        }
      }
    }
    return best.getOrDefault(last, Set.of());
  }
}
