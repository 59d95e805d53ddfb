package io.causeline.engine.chain;

import io.causeline.engine.order.Through;
import io.causeline.engine.protocol.Vertex;
import io.causeline.report.BuiltIns;
import io.causeline.report.Event;
import io.causeline.report.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Two events that only a path which {@code through} refuses joins. */
final class Detour {
  private final ChainBuilder chain;
  private final Through through;
  private final Placed earlier;
  private final Placed later;
  private final boolean causal;

  /** A crossing lets threads and streams pass, on terms that a chain cannot tell. */
  private final boolean hasCrossing;

  Detour(ChainBuilder chain, Through through, Placed earlier, Placed later, boolean causal) {
    this.chain = chain;
    this.through = through;
    this.earlier = earlier;
    this.later = later;
    this.causal = causal;
    hasCrossing = chain.inAnyOrder().stream().anyMatch(it -> BuiltIns.isCrossing(it.event()));
  }

  boolean isRefused(Placed placed) {
    Vertex record = placed.record();
    return through.surelyRefuses(record, earlier.record(), later.record(), hasCrossing);
  }

  /**
   * The first event of each refused actor on the chain's path that enters the fewest. It is empty
   * if the chain has no path, or one on which nothing is surely refused.
   */
  List<Event> refused() {
    Collection<Link> links = causal ? chain.causeLinks() : chain.links();
    Map<String, List<Link>> outOf = links.stream().collect(Collectors.groupingBy(Link::from));
    Map<String, List<Event>> entered = new HashMap<>(Map.of(earlier.id(), List.of()));
    for (Deque<String> open = new ArrayDeque<>(List.of(earlier.id())); !open.isEmpty(); ) {
      String from = open.remove();
      for (Link link : outOf.getOrDefault(from, List.of())) {
        List<Event> way = onward(entered.getOrDefault(from, List.of()), chain.placed(link.to()));
        List<Event> known = entered.get(link.to());
        if (known == null || way.size() < known.size()) {
          entered.put(link.to(), way);
          open.add(link.to());
        }
      }
    }
    return entered.getOrDefault(later.id(), List.of());
  }

  private List<Event> onward(List<Event> way, Placed next) {
    if (!isRefused(next) || way.stream().anyMatch(it -> it.who().equals(next.event().who()))) {
      return way;
    }
    List<Event> longer = new ArrayList<>(way);
    longer.add(next.event());
    return longer;
  }
}
