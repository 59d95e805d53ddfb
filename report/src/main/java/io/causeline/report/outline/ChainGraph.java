package io.causeline.report.outline;

import io.causeline.report.Event;
import io.causeline.report.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A chain's events in reading order. Each is known by its place in that order, from 0. */
public final class ChainGraph {
  static final int NONE = -1;

  private final List<Event> events = new ArrayList<>();
  private final Map<String, Integer> places = new HashMap<>();
  private final Map<String, List<Link>> into;
  private final Map<String, List<Link>> outOf;
  private final int[][] earlier;
  private final int[][] later;

  public ChainGraph(List<Event> all, List<Link> links) {
    Map<String, Event> byId = new HashMap<>();
    all.forEach(event -> byId.put(event.id(), event));
    List<Link> known =
        links.stream()
            .filter(link -> byId.containsKey(link.from()) && byId.containsKey(link.to()))
            .toList();
    into = known.stream().collect(Collectors.groupingBy(Link::to));
    outOf = known.stream().collect(Collectors.groupingBy(Link::from));
    putInOrder(byId);
    earlier = new int[size()][];
    later = new int[size()][];
    for (int at = 0; at < size(); at++) {
      earlier[at] = linksInto(get(at)).stream().mapToInt(link -> placeOf(link.from())).toArray();
      later[at] =
          linksOutOf(get(at)).stream()
              .mapToInt(link -> placeOf(link.to()))
              .filter(place -> place != NONE)
              .toArray();
    }
  }

  private void putInOrder(Map<String, Event> byId) {
    Map<String, Integer> waitingFor = new HashMap<>();
    var ready =
        new PriorityQueue<Event>(Comparator.comparing(Event::time).thenComparing(Event::id));
    for (Event event : byId.values()) {
      waitingFor.put(event.id(), linksInto(event).size());
      if (linksInto(event).isEmpty()) {
        ready.add(event);
      }
    }
    while (!ready.isEmpty()) {
      Event next = ready.remove();
      places.put(next.id(), events.size());
      events.add(next);
      for (Link link : linksOutOf(next)) {
        if (waitingFor.merge(link.to(), -1, Integer::sum) == 0) {
          ready.add(byId.get(link.to()));
        }
      }
    }
  }

  /** Each event after all that it is linked from. Clocks only order what the links leave open. */
  public List<Event> events() {
    return events;
  }

  public List<Link> linksInto(Event event) {
    return into.getOrDefault(event.id(), List.of());
  }

  public List<Link> linksOutOf(Event event) {
    return outOf.getOrDefault(event.id(), List.of());
  }

  /** The place of the event with this id, or -1. */
  public int placeOf(@Nullable String id) {
    return id == null ? NONE : places.getOrDefault(id, NONE);
  }

  public Event get(String id) {
    return get(placeOf(id));
  }

  Event get(int place) {
    return events.get(place);
  }

  int size() {
    return events.size();
  }

  IntStream places() {
    return IntStream.range(0, size());
  }

  int[] before(int place) {
    return earlier[place];
  }

  int[] after(int place) {
    return later[place];
  }

  /** The latest event with such a link to this one, or {@link #NONE}. */
  int before(int place, Link.Kind kind) {
    return linksInto(get(place)).stream()
        .filter(link -> link.kind() == kind)
        .mapToInt(link -> placeOf(link.from()))
        .max()
        .orElse(NONE);
  }

  /** Some events, and all that lead to them. */
  BitSet pastOf(BitSet first) {
    return reach(first, this::before);
  }

  BitSet futureOf(BitSet first) {
    return reach(first, this::after);
  }

  private static BitSet reach(BitSet first, IntFunction<int[]> next) {
    BitSet reached = (BitSet) first.clone();
    Deque<Integer> open = new ArrayDeque<>(first.stream().boxed().toList());
    while (!open.isEmpty()) {
      for (int place : next.apply(open.pop())) {
        if (!reached.get(place)) {
          reached.set(place);
          open.push(place);
        }
      }
    }
    return reached;
  }
}
