package io.causeline.report.outline;

import io.causeline.report.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Joins the shown events of a chain by its own links, and by paths through its hidden events. */
final class Paths {
  private final ChainGraph chain;
  private final BitSet shown;
  private final List<Outline.Path> paths = new ArrayList<>();

  /** For each shown event, the shown ones that lead to it. */
  private final Map<Integer, BitSet> pasts = new HashMap<>();

  private Paths(ChainGraph chain, BitSet shown) {
    this.chain = chain;
    this.shown = shown;
  }

  static List<Outline.Path> between(ChainGraph chain, BitSet shown) {
    Paths all = new Paths(chain, shown);
    shown.stream().forEach(all::addInto);
    return List.copyOf(all.paths);
  }

  /** A path through hidden events is left out if the others imply it. */
  private void addInto(int to) {
    Map<Integer, Integer> onward = new HashMap<>();
    BitSet nearest = goBack(to, onward);
    BitSet implied = new BitSet();
    nearest.stream().forEach(from -> implied.or(Objects.requireNonNull(pasts.get(from))));
    for (Link link : chain.linksInto(chain.get(to))) {
      if (shown.get(chain.placeOf(link.from()))) {
        paths.add(new Outline.Path(link.from(), link.to(), Outline.Kind.of(link), List.of()));
        implied.set(chain.placeOf(link.from()));
      }
    }
    nearest.stream().filter(from -> !implied.get(from)).forEach(from -> add(from, to, onward));
    implied.or(nearest);
    pasts.put(to, implied);
  }

  /** Returns the first shown event on each way back, and notes each event's next one. */
  private BitSet goBack(int to, Map<Integer, Integer> onward) {
    BitSet nearest = new BitSet();
    for (Deque<Integer> open = new ArrayDeque<>(List.of(to)); !open.isEmpty(); ) {
      int place = open.remove();
      for (int earlier : chain.before(place)) {
        boolean isNew = onward.putIfAbsent(earlier, place) == null;
        if (shown.get(earlier)) {
          nearest.set(earlier);
        } else if (isNew) {
          open.add(earlier);
        }
      }
    }
    return nearest;
  }

  private void add(int from, int to, Map<Integer, Integer> onward) {
    List<String> via = new ArrayList<>();
    for (int at = onward.getOrDefault(from, to); at != to; at = onward.getOrDefault(at, to)) {
      via.add(chain.get(at).id());
    }
    paths.add(
        new Outline.Path(
            chain.get(from).id(), chain.get(to).id(), Outline.Kind.PATH, List.copyOf(via)));
  }
}
