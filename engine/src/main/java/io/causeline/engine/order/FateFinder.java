package io.causeline.engine.order;

import io.causeline.engine.protocol.Fate;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the undecided records in a graph's replies their outcomes, before any search reads them. A
 * slice never changes, so it has such a record as it was shipped. One that is confirmed gets its
 * true type, and one that is withdrawn leaves its reply. So only those with no outcome stay
 * undecided.
 */
final class FateFinder {
  private record Sought(Vertex record, Reply reply) {}

  private final Graph graph;
  private final List<Sought> sought = new ArrayList<>(0);
  private final Long2ObjectMap<Cone> searches = new Long2ObjectOpenHashMap<>(0);

  FateFinder(Graph graph) {
    this.graph = graph;
  }

  void take(Question.Kind asked, Reply reply) {
    for (int at = reply.records.size() - 1; at >= 0; at--) {
      Vertex record = reply.records.get(at);
      if (record.type.isUndecided()) {
        take(new Sought(record, reply), asked);
      }
    }
  }

  private void take(Sought undecided, Question.Kind asked) {
    Role role = undecided.record.type.role;
    Fate fate = graph.coverage.fates().of(undecided.record.id);
    if (fate != null) {
      if (!fate.isOpen()) {
        settle(undecided, fate.role());
      }
    } else if (asked == Question.Kind.PAST && !role.provisional()) {
      // Another record names it, so it was handled. Or its cell does, which has its own outcome.
      settle(undecided, role);
    } else {
      sought.add(undecided);
    }
  }

  /** Asks the slices for outcomes that are no longer recent. Returns false while it waits. */
  boolean findAll() {
    sought.removeIf(this::find);
    return sought.isEmpty();
  }

  private boolean find(Sought undecided) {
    Vertex record = undecided.record;
    Vertex outcome;
    try {
      outcome = outcomeIn(searches.computeIfAbsent(record.id, id -> search(graph, record)));
    } catch (NotYet question) {
      return false;
    }
    if (outcome != null) {
      settle(undecided, outcome.kind() == RecordKind.CONFIRMED ? outcome.type.role : null);
    }
    return true;
  }

  /** Begins a search for a record's outcome. */
  static Cone search(Graph graph, Vertex record) {
    long until = Math.min(graph.moment.frontier(), graph.roster.endedAt(record.node()));
    return new Cone(graph, record, Walk.OUTCOME, until, 8, any -> true);
  }

  /** Null if there is none so far. It throws while it waits. */
  static @Nullable Vertex outcomeIn(Cone search) {
    search.growUntil(() -> search.reached.size() > 1);
    return search.reached.size() > 1 ? search.reached.inOrder.get(1).record : null;
  }

  private static void settle(Sought undecided, @Nullable Role confirmed) {
    if (confirmed != null) {
      undecided.record.type = undecided.record.type.confirmedAs(confirmed);
    } else {
      undecided.reply.records.remove(undecided.record);
    }
  }
}
