package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.rules.Relation;
import io.causeline.wire.Role;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets a {@code through} pass the threads that write and read a crossing, and the streams that
 * carry its element. A record does not show whether its thread or stream will do so. So a search
 * first passes all of them, and the path that it finds is checked.
 */
final class ThroughCrossings {
  private ThroughCrossings() {}

  /** It throws while it waits. */
  static Order decide(
      Graph graph,
      Vertex from,
      Vertex to,
      @Nullable Through through,
      boolean causal,
      Function<@Nullable Through, Order> search) {
    long skew = graph.skewSince(from.clock);
    long since = Persisted.of(graph, from).earliest(from) - skew;
    long until = to.clock + skew;
    if (through == null || !graph.coverage.mayCross(since, until)) {
      return search.apply(through);
    }
    Order byElements = search.apply(through.passing(Through.Also.THREADS_AND_ELEMENTS));
    if (byElements.answer() == Answer.NO || isAllowed(graph, from, to, byElements, through)) {
      return byElements;
    }
    Order byThreads = search.apply(through.passing(Through.Also.THREADS));
    if (isAllowed(graph, from, to, byThreads, through)) {
      return byThreads;
    }
    Order strict = search.apply(through);
    if (strict.answer() != Answer.YES && byElements.doubt() == Doubt.UNDECIDED) {
      return byElements;
    } else if (strict.answer() != Answer.NO
        || (!Persisted.of(graph, from).mayLeadBack()
            && !Related.mayReach(
                graph,
                from.id,
                causal ? Relation.CAUSES : Relation.FOLLOWED_BY,
                since,
                until,
                record -> CrossingRecord.isWrite(record.type)))
        || !Related.mayReach(
            graph,
            to.id,
            causal ? Relation.CAUSED_BY : Relation.PRECEDED_BY,
            since,
            until,
            record -> CrossingRecord.isRead(record.type))) {
      return strict;
    }
    return Order.unknown(Doubt.CROSSING);
  }

  /**
   * Whether each stretch of the path along threads is an event's own strand, or has an end of a
   * crossing that the path takes. A path along a stream must take some crossing.
   */
  private static boolean isAllowed(
      Graph graph, Vertex from, Vertex to, Order order, Through through) {
    if (order.answer() != Answer.YES) {
      return false;
    }
    List<Vertex> path = OwnActors.recordsOf(graph, from, order);
    int first = 0;
    int last = path.size() - 1;
    while (first < last && path.get(first + 1).previous == path.get(first).id) {
      first++;
    }
    while (first < last && path.get(last).previous == path.get(last - 1).id) {
      last--;
    }
    boolean needsCrossing = false;
    boolean hasCrossing = false;
    boolean passesStream = false;
    boolean crosses = false;
    for (int at = 0; at < path.size(); at++) {
      Vertex record = path.get(at);
      boolean ofStream = ElementPaths.isStrangers(record, from, to, through);
      passesStream |= ofStream && !record.type.isTransport();
      crosses |= crossesTo(path, at);
      if (ofStream || record.type.role.nature() == Role.Nature.THREAD) {
        needsCrossing |= !ofStream && at > first && at < last && !record.type.gathersCompletions();
        hasCrossing |= crossesTo(path, at) || crossesTo(path, at + 1);
      } else if (needsCrossing && !hasCrossing) {
        return false;
      } else {
        needsCrossing = false;
        hasCrossing = false;
      }
    }
    return (hasCrossing || !needsCrossing) && (crosses || !passesStream);
  }

  private static boolean crossesTo(List<Vertex> path, int at) {
    return at > 0 && at < path.size() && CrossingRecord.crosses(path.get(at - 1), path.get(at));
  }
}
