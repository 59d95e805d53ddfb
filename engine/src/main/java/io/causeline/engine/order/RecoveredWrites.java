package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.Channels;
import io.causeline.engine.protocol.OpenWrite;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A recovery follows the writes that it reads, but their {@code persists} are recorded after those.
 * A write that its actor gave up, as after a time-out, has none at all, so nothing shows whether a
 * rule would match it. These methods throw while they wait.
 */
public final class RecoveredWrites {
  private RecoveredWrites() {}

  /**
   * The order of a {@code persists} and a record, given what a search from that event has found.
   */
  static Order orByRecovery(
      Order found, Graph graph, Vertex persists, long record, @Nullable Through through) {
    List<Vertex> writes = Persisted.writesOf(graph, persists);
    long since = persists.clock - graph.skewSince(persists.clock);
    long frontier = graph.moment.frontier();
    want(graph, writes, since, frontier);
    Order best = found;
    for (Vertex write : writes) {
      HandOffs.Crossing recoveries = graph.handOffs.across(write, since, frontier);
      for (Vertex recovery : recoveries.others()) {
        Order rest = Search.before(graph, recovery, record, through);
        if (rest.answer() == Answer.YES && through == null) {
          LongArrayList path = LongArrayList.of(persists.id);
          path.addAll(rest.path());
          return Order.along(path);
        } else if (rest.answer() != Answer.NO && best.answer() == Answer.NO) {
          best = Order.unknown(Doubt.HAND_OFF);
        }
      }
      if (recoveries.unsure() && best.answer() == Answer.NO && mayLead(graph, write, record)) {
        best = Order.unknown(Doubt.HAND_OFF);
      }
    }
    return best;
  }

  /** Why a given-up write of this time may be a {@code persists} before a record; or null. */
  public static @Nullable Doubt recoveredBefore(Graph graph, long record, long from, long to) {
    long[] givenUp = givenUp(graph, from, to);
    if (givenUp.length == 0) {
      return null;
    }
    long since = from - graph.skewSince(from);
    List<Vertex> writes = graph.findAll(givenUp, since);
    want(graph, writes, since, to);
    Doubt doubt = writes.size() < givenUp.length ? Doubt.ORDER : null;
    for (Vertex write : writes) {
      HandOffs.Crossing recoveries = graph.handOffs.across(write, since, to);
      List<Vertex> starts =
          recoveries.unsure() || recoveries.partial() ? List.of(write) : recoveries.others();
      if (starts.stream().anyMatch(it -> mayLead(graph, it, record))) {
        return Doubt.CROSSING;
      }
    }
    return doubt;
  }

  /** The same for a {@code persists} after a record. */
  public static @Nullable Doubt recoveredAfter(Graph graph, long record, long from, long to) {
    long[] givenUp = givenUp(graph, from, to);
    if (givenUp.length == 0) {
      return null;
    }
    long since = from - graph.skewSince(from);
    long frontier = graph.moment.frontier();
    List<Vertex> writes = graph.findAll(givenUp, since);
    want(graph, writes, since, frontier);
    Vertex first = graph.find(record, Walk.OWN, since);
    if (first == null || writes.size() < givenUp.length) {
      return Doubt.ORDER;
    }
    for (Vertex write : writes) {
      HandOffs.Crossing recoveries = graph.handOffs.across(write, since, frontier);
      if ((recoveries.unsure() || recoveries.partial() || !recoveries.others().isEmpty())
          && mayLead(graph, first, write.id)) {
        return Doubt.CROSSING;
      }
    }
    return null;
  }

  /** The records of the writes of a time that were given up. */
  static long[] givenUp(Graph graph, long from, long to) {
    return graph
        .coverage
        .crossings()
        .openWrites(Channels.JOURNAL, from, to, graph.moment.frontier())
        .stream()
        .filter(OpenWrite::isGivenUp)
        .mapToLong(OpenWrite::record)
        .toArray();
  }

  private static void want(Graph graph, List<Vertex> writes, long from, long to) {
    if (!graph.handOffs.want(writes.stream(), from, to)) {
      throw NotYet.INSTANCE;
    }
  }

  private static boolean mayLead(Graph graph, Vertex from, long to) {
    return Search.before(graph, from, to, null).answer() != Answer.NO;
  }
}
