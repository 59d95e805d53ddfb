package io.causeline.engine.match;

import io.causeline.engine.log.Fact;
import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Vertex;
import io.causeline.engine.order.Answer;
import io.causeline.rules.Pattern;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One thread's cache of the patterns that each sort of record could match. */
final class Routes {
  private static final int RECENT_BITS = 10;

  /** In front of the map, since every record of the fleet asks. */
  private final Route[][] recent = new Route[1 << RECENT_BITS][];

  private final long[] recentSorts = new long[1 << RECENT_BITS];
  private final Plan plan;
  private final Graph graph;
  private final Long2ObjectOpenHashMap<Route[]> bySort = new Long2ObjectOpenHashMap<>();

  Routes(Plan plan, Graph graph) {
    this.plan = plan;
    this.graph = graph;
  }

  void planChanged() {
    bySort.clear();
    Arrays.fill(recent, null);
  }

  Route[] of(Vertex record) {
    long sort = (long) record.shape << 32 | (long) record.role << 4 | record.kind.ordinal();
    int at = (int) (sort * 0x9E3779B97F4A7C15L >>> Long.SIZE - RECENT_BITS);
    Route[] routes = recent[at];
    if (routes == null || recentSorts[at] != sort) {
      routes = bySort.computeIfAbsent(sort, unused -> fit(record));
      recent[at] = routes;
      recentSorts[at] = sort;
    }
    return routes;
  }

  /** Gives each way in which an event may match a slot, as bindings that extend the given ones. */
  void forEachMatch(
      Fact fact,
      Slot slot,
      @Nullable Object[] bindings,
      BiConsumer<Answer, @Nullable Object[]> action) {
    for (Route route : of(fact.vertex())) {
      if (route.slot == slot) {
        @Nullable Object[] extended = bindings.clone();
        Answer answer = route.bind(fact.actorId(), fact.values(), extended);
        if (answer != Answer.NO) {
          action.accept(answer, extended);
        }
      }
    }
  }

  private Route[] fit(Vertex record) {
    Role role = graph.role(record);
    Shape shape = graph.shape(record);
    List<Route> routes = new ArrayList<>();
    for (Slot slot : plan.slots()) {
      for (Pattern pattern : slot.selector.alternatives()) {
        String kind = pattern.actor().kind();
        boolean actorFits =
            role.planVersion() >= slot.since
                && (kind == null || role.kinds().contains(kind))
                && (pattern.actor().id() == null || role.nature() != Role.Nature.THREAD);
        boolean messageFits =
            pattern.type() == null
                || (shape.planVersion() >= slot.since && shape.types().contains(pattern.type()));
        if (!slot.retired && pattern.kind() == record.kind.event() && actorFits && messageFits) {
          routes.add(new Route(slot, pattern, shape, role));
        }
      }
    }
    return routes.toArray(Route[]::new);
  }
}
