package io.causeline.verifier;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A report's chain as events of the log, with only those of its links that are true. */
final class Chain {
  /** One line for each link or event that is not in the log. */
  final List<String> falsehoods;

  private final Map<String, Integer> events;
  private final Int2ObjectOpenHashMap<IntArrayList> earlier = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<IntArrayList> later = new Int2ObjectOpenHashMap<>();

  Chain(Map<String, Integer> events, List<String> falsehoods) {
    this.events = events;
    this.falsehoods = falsehoods;
    for (int event : events.values()) {
      earlier.put(event, new IntArrayList());
      later.put(event, new IntArrayList());
    }
  }

  void addLink(String from, String to) {
    if (event(from) != Run.NONE && event(to) != Run.NONE) {
      later.get(event(from)).add(event(to));
      earlier.get(event(to)).add(event(from));
    }
  }

  int event(String id) {
    return events.getOrDefault(id, Run.NONE);
  }

  IntStream events() {
    return earlier.keySet().intStream();
  }

  boolean holds(int event) {
    return earlier.containsKey(event);
  }

  /** The events from which links lead to this one. */
  IntSet leadingTo(int event) {
    return reach(event, earlier);
  }

  IntSet reachedFrom(int event) {
    return reach(event, later);
  }

  private IntSet reach(int start, Int2ObjectOpenHashMap<IntArrayList> links) {
    var reached = new IntOpenHashSet();
    var pending = holds(start) ? IntArrayList.of(start) : new IntArrayList();
    while (!pending.isEmpty()) {
      links.get(pending.popInt()).intStream().filter(reached::add).forEach(pending::add);
    }
    return reached;
  }
}
