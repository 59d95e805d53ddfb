package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.rules.Relation;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a {@code through} pass the threads that write and read a crossing, and the streams that
 * carry its element. {@link ThreadStretches} and {@link ElementPaths} keep a search to those.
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
    if (through == null) {
      return search.apply(null);
    } else if (!graph.coverage.mayCross(since, until)) {
      return withNoCrossing(graph, from, to, through, search);
    }
    Order byElements = search.apply(through.passing(Through.Also.THREADS_AND_ELEMENTS));
    if (byElements.answer() == Answer.NO
        || (byElements.answer() == Answer.YES
            && !passesOnlyStream(graph, from, to, byElements, through))) {
      return byElements;
    }
    Order byThreads = search.apply(through.passing(Through.Also.THREADS));
    // A search that passes less may be spared the doubt.
    Order strict =
        byThreads.answer() == Answer.UNKNOWN
            ? withNoCrossing(graph, from, to, through, search)
            : byThreads;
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
            record -> CrossingRecord.isAnyRead(record.type))) {
      return strict;
    }
    // A search that passes all keeps one way to each record, and so can rule more guesses out.
    return search.apply(null).answer() == Answer.NO ? Order.NO : Order.unknown(Doubt.CROSSING);
  }

  private static Order withNoCrossing(
      Graph graph,
      Vertex from,
      Vertex to,
      Through through,
      Function<@Nullable Through, Order> search) {
    Order byActors = search.apply(through);
    if (byActors.answer() == Answer.YES || !OwnRequests.mayBeRefused(graph, from, to)) {
      return byActors;
    }
    Order byRequests = search.apply(through.passing(Through.Also.OWN_REQUESTS));
    // It does not matter whose request a thread serves, if no thread leads to the first event.
    return byRequests.answer() == Answer.UNKNOWN
            && search.apply(through.passing(Through.Also.ANY_THREAD)).answer() == Answer.NO
        ? Order.NO
        : byRequests;
  }

  /** Whether a path goes along a stream that the clause does not name, and takes no crossing. */
  private static boolean passesOnlyStream(
      Graph graph, Vertex from, Vertex to, Order order, Through through) {
    List<Vertex> path = OwnActors.recordsOf(graph, from, order);
    return path.stream()
            .anyMatch(
                it -> ElementPaths.isStrangers(it, from, to, through) && !it.type.isTransport())
        && IntStream.range(1, path.size())
            .noneMatch(at -> CrossingRecord.crosses(path.get(at - 1), path.get(at)));
  }
}
