package io.causeline.engine.match;

import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Vertex;
import io.causeline.engine.order.Answer;
import io.causeline.wire.Keys;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sorts one thread's newly read events by partition, slot and key. */
public final class Router {
  /** Words in each of {@link #routed}'s entries: block key, slot, record, clock. */
  static final int ENTRY = 4;

  final LongArrayList[] routed = new LongArrayList[Keys.PARTITIONS];
  final List<Route> firstMatches = new ArrayList<>();

  final Map<Problem, Unreadable> problems = new LinkedHashMap<>();

  private final Graph graph;
  private final Routes routes;
  private final Partition[] partitions;
  private @Nullable Object[] bindings = new Object[0];

  record Problem(Slot slot, String text) {}

  /**
   * The events that share a problem: their earliest and latest clock, and the triggers to count.
   */
  static final class Unreadable {
    long from = Long.MAX_VALUE;
    long to;
    long triggers;
  }

  Router(Graph graph, Routes routes, Partition[] partitions) {
    this.graph = graph;
    this.routes = routes;
    this.partitions = partitions;
    Arrays.setAll(routed, unused -> new LongArrayList());
  }

  /** Takes a record that is in the step log. */
  public void route(Vertex record) {
    Route[] candidates = routes.of(record);
    if (candidates.length == 0) {
      return;
    }
    @Nullable Object[] values = graph.values(record);
    Object actorId = Route.UNBOUND;
    for (Route route : candidates) {
      if (actorId == Route.UNBOUND && route.needsActorId()) {
        actorId = graph.actorId(record.id);
      }
      if (bindings.length < route.slot.variables) {
        bindings = new Object[route.slot.variables];
      }
      Arrays.fill(bindings, 0, route.slot.variables, Route.UNBOUND);
      Answer answer = route.bind(actorId, values, bindings);
      if (answer == Answer.YES) {
        file(route, record);
      } else if (answer == Answer.UNKNOWN) {
        noteUnreadable(new Problem(route.slot, route.problem(values)), record.clock);
      }
    }
  }

  private void noteUnreadable(Problem problem, long clock) {
    Unreadable events = problems.computeIfAbsent(problem, unused -> new Unreadable());
    events.from = Math.min(events.from, clock);
    events.to = Math.max(events.to, clock);
    // It has no key, and every monitor sees it, so one partition counts it for all.
    Slot slot = problem.slot();
    if (slot.part == Slot.Part.TRIGGER && partitions[Keys.partition(slot.emptyKeyHash)].acting) {
      events.triggers++;
    }
  }

  private void file(Route route, Vertex record) {
    if (!route.announced) {
      route.announced = true;
      firstMatches.add(route);
    }
    long hash = route.keyHash(bindings);
    int partition = Keys.partition(hash);
    if (!partitions[partition].held) {
      return;
    }
    long key = hash ^ route.slot.space;
    LongArrayList entries = routed[partition];
    // An event that matches two alternatives is still one event.
    for (int at = entries.size() - ENTRY;
        at >= 0 && entries.getLong(at + 2) == record.id;
        at -= ENTRY) {
      if (entries.getLong(at) == key && entries.getLong(at + 1) == route.slot.id) {
        return;
      }
    }
    entries.add(key);
    entries.add(route.slot.id);
    entries.add(record.id);
    entries.add(record.clock);
  }
}
