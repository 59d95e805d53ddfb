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
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sorts one thread's newly read events by partition, slot and key. */
public final class Router {
  /** Words in each of {@link #routed}'s entries: block key, slot, record, clock. */
  static final int ENTRY = 4;

  private static final int UNREADABLE_KEYS_PER_ROUND = 2_000;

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

    /** The times of each key's events, or null if there are too many keys to tell apart. */
    @Nullable Map<List<@Nullable Object>, LongSummaryStatistics> byKey = new LinkedHashMap<>();
  }

  Router(Graph graph, Routes routes, Partition[] partitions) {
    this.graph = graph;
    this.routes = routes;
    this.partitions = partitions;
    Arrays.setAll(routed, unused -> new LongArrayList());
  }

  /** Takes a record that is in the step log. */
  public void route(Vertex record) {
    route(record, true);
  }

  /** Takes a record that has been routed before, for the partitions that were not held then. */
  void routeAgain(Vertex record) {
    route(record, false);
  }

  private void route(Vertex record, boolean isNew) {
    Route[] candidates = routes.of(record);
    if (candidates.length == 0) {
      return;
    }
    @Nullable Object[] values = graph.values(record);
    Object actorId = Route.UNBOUND;
    Slot matched = null;
    Unreadable unreadable = null;
    for (Route route : candidates) {
      if (actorId == Route.UNBOUND && route.needsActorId()) {
        actorId = graph.actorId(record.id);
      }
      if (bindings.length < route.slot.variables) {
        bindings = new Object[route.slot.variables];
      }
      Arrays.fill(bindings, 0, route.slot.variables, Route.UNBOUND);
      Answer answer = route.bind(actorId, values, bindings);
      // A slot's routes are neighbours, and an event that fits several of them is one trigger.
      boolean first = route.slot != matched;
      if (answer == Answer.YES) {
        file(route, record);
        if (!first && unreadable != null) {
          unreadable.triggers--;
        }
        unreadable = null;
      } else if (answer == Answer.UNKNOWN && isNew) {
        Unreadable events = noteUnreadable(route, route.problem(values), record.clock);
        if (first) {
          unreadable = countsUnreadable(route.slot) ? events : null;
          events.triggers += unreadable == null ? 0 : 1;
        }
      }
      matched = answer == Answer.NO ? matched : route.slot;
    }
  }

  private Unreadable noteUnreadable(Route route, String text, long clock) {
    Unreadable events =
        problems.computeIfAbsent(new Problem(route.slot, text), unused -> new Unreadable());
    events.from = Math.min(events.from, clock);
    events.to = Math.max(events.to, clock);
    if (events.byKey != null) {
      events
          .byKey
          .computeIfAbsent(route.keyValues(bindings), unused -> new LongSummaryStatistics())
          .accept(clock);
      events.byKey = events.byKey.size() > UNREADABLE_KEYS_PER_ROUND ? null : events.byKey;
    }
    return events;
  }

  /** Every monitor sees an unreadable trigger, so one partition counts it for all. */
  private boolean countsUnreadable(Slot slot) {
    return slot.part == Slot.Part.TRIGGER && partitions[Keys.partition(slot.emptyKeyHash)].acting;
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
