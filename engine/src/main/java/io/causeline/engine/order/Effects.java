package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows what a record set off: its receives, what their steps sent, and so on. */
public final class Effects {
  /** A loop of timers goes through a slice a round, and need not end. */
  private static final int ROUNDS_MAX = 150;

  private static final int RECIPIENTS_MAX = 4;

  private record Key(long first, Walk walk, long until) {}

  private record AcrossKey(long first, long until) {}

  private static final class Across {
    final Cone cone;
    final SearchCrossings crossings;
    final long until;
    int checks;
    int seen;

    Across(Graph graph, Vertex first, long until) {
      this.until = until;
      Persisted persisted = Persisted.of(graph, first);
      long begins = persisted.earliest(first);
      cone = new Cone(graph, first, Walk.CAUSES, until, 2, any -> true).widenedFast();
      crossings =
          new SearchCrossings(
              graph, begins - graph.skewSince(begins), until, this::reach, (write, read) -> {});
      persisted.ofItsEvent().forEach(read -> reach(read, cone.reached.inOrder.get(0)));
    }

    private void reach(Vertex read, Reached.Visit write) {
      if (read.clock <= until
          && !CrossingRecord.isRepeatedRead(read.type)
          && cone.reached.of(read.id) == null) {
        cone.add(read, write);
      }
    }
  }

  private static final class Growth {
    final Cone cone;
    int checks;

    Growth(Cone cone) {
      this.cone = cone;
    }
  }

  /**
   * The way to an effect.
   *
   * @param path empty if none was found
   * @param cutShort there may be one all the same
   */
  public record Way(LongArrayList path, boolean cutShort) {}

  /**
   * A record and its effects.
   *
   * @param cutShort there may be more
   */
  public record Found(List<Vertex> records, boolean cutShort) {}

  private Effects() {}

  /** As {@link #nearest}, without what only comes after the record. */
  public static OwnEffects causedBy(Graph graph, Vertex record, long until, int limit) {
    Cone cone = growAcross(graph, record, until, grown -> grown.reached.size() >= limit);
    return new OwnEffects(graph, cone, limit, mayHaveMore(cone, limit));
  }

  /** The stop of a record's actor, if that comes within so many steps. */
  public static @Nullable Vertex stopAfter(Graph graph, Vertex first, long until, int steps) {
    Cone cone =
        grow(
            graph,
            first,
            Walk.OWN_FOR_SHOW,
            until,
            Integer.MAX_VALUE,
            grown -> grown.reached.records().filter(it -> it.type.mayBeStep()).count() >= steps);
    return cone.reached
        .records()
        .filter(record -> record.kind() == RecordKind.STOP && record.type.isShown())
        .findFirst()
        .orElse(null);
  }

  /**
   * The first few effects of a record. Its step's later sends, which name it too, are among them.
   */
  public static Found nearest(Graph graph, Vertex record, long until, int limit) {
    Cone cone = growAcross(graph, record, until, grown -> grown.reached.size() >= limit);
    return new Found(
        cone.reached.inOrder.stream().limit(limit).map(visit -> visit.record).toList(),
        mayHaveMore(cone, limit));
  }

  private static boolean mayHaveMore(Cone cone, int limit) {
    return cone.partial || cone.reached.size() > limit || cone.front() != Long.MAX_VALUE;
  }

  /** The first receives of a send that lie in its own slice or the next. */
  public static List<Vertex> promptReceives(Graph graph, Vertex send) {
    if (send.type.event() != EventKind.SEND) {
      return List.of();
    }
    Cone cone =
        grow(
            graph,
            send,
            Walk.CAUSES,
            send.clock + Slices.MICROS,
            2,
            grown -> grown.reached.size() > 1);
    return receives(cone, send).limit(RECIPIENTS_MAX).toList();
  }

  /** A receive of a send in an actor's own order, if there is one soon enough for a witness. */
  public static @Nullable Vertex firstReceive(Graph graph, Vertex send) {
    long until = send.clock + Cell.FIRST_RECEIVE_WITHIN;
    // All that follows the send itself is in the first answer.
    Cone cone =
        grow(graph, send, Walk.CAUSES, until, Integer.MAX_VALUE, grown -> grown.reached.size() > 1);
    return receives(cone, send).filter(receive -> !receive.onStrand).findFirst().orElse(null);
  }

  private static Stream<Vertex> receives(Cone cone, Vertex send) {
    return cone.reached.inOrder.stream()
        .map(visit -> visit.record)
        .filter(
            record ->
                record.cause == send.id
                    && record.receivesMessage()
                    && record.causeIndex == 0
                    && !record.type.isTentative());
  }

  /** The path to the nearest effect that is a goal, among the first few. */
  public static Way wayTo(
      Graph graph, Vertex record, long until, int limit, Predicate<Vertex> goal) {
    Function<Cone, Optional<Reached.Visit>> found =
        cone ->
            cone.reached.inOrder.stream()
                .limit(limit)
                .filter(
                    visit ->
                        goal.test(visit.record)
                            && (visit.from == null || isSure(graph, visit.record)))
                .findFirst();
    Cone cone =
        growAcross(
            graph,
            record,
            until,
            grown -> grown.reached.size() >= limit || found.apply(grown).isPresent());
    LongArrayList path = found.apply(cone).map(Reached.Visit::trace).orElseGet(LongArrayList::new);
    LongArrays.reverse(path.elements(), 0, path.size());
    return new Way(path, path.isEmpty() && mayHaveMore(cone, limit));
  }

  /** The steps that an actor took from one of its records on, in that incarnation. */
  public static Steps.Found stepsFrom(Graph graph, Vertex first, long until, int limit) {
    Function<Cone, List<Vertex>> steps =
        cone ->
            cone.reached.inOrder.stream()
                .map(visit -> visit.record)
                .filter(
                    record ->
                        record.type.mayBeStep() && (record.id == first.id || isSure(graph, record)))
                .limit(limit)
                .toList();
    Cone cone =
        grow(
            graph,
            first,
            Walk.OWN_FOR_SHOW,
            until,
            Integer.MAX_VALUE,
            grown -> steps.apply(grown).size() >= limit);
    List<Vertex> found = steps.apply(cone);
    // The pieces that a slice lacks of other nodes hold none of these steps.
    boolean mayLackSome =
        cone.partial
            && (graph.isAnswerMissing(first.id)
                || graph.coverage.hasLost(
                    first.node(), first.clock, Math.min(until, graph.moment.frontier())));
    boolean all = found.size() == limit || (!mayLackSome && cone.front() == Long.MAX_VALUE);
    return new Steps.Found(found, all ? null : Doubt.LOSS);
  }

  private static boolean isSure(Graph graph, Vertex record) {
    if (record.type.isTentative()) {
      graph.noteUndecidedInChain(record.clock);
    }
    return !record.type.isTentative();
  }

  /** Goes on from each write to the reads that are sure. */
  private static Cone growAcross(Graph graph, Vertex first, long until, Predicate<Cone> enough) {
    long end = Math.min(until, graph.moment.frontier());
    Across growth = graph.resume(new AcrossKey(first.id, end), () -> new Across(graph, first, end));
    Cone cone = growth.cone;
    while (true) {
      cone.growUntil(() -> enough.test(cone) || growth.checks++ > ROUNDS_MAX);
      if (enough.test(cone)) {
        return cone;
      }
      for (; growth.seen < cone.reached.size(); growth.seen++) {
        growth.crossings.noteIfWrite(cone.reached.inOrder.get(growth.seen));
      }
      if (!growth.crossings.ask()) {
        throw NotYet.INSTANCE;
      } else if (!growth.crossings.cross()) {
        growth.crossings.clocksAwaited().forEach(graph::noteUndecidedInChain);
        cone.partial |= growth.crossings.lacksReads;
        return cone;
      }
    }
  }

  private static Cone grow(
      Graph graph, Vertex first, Walk walk, long until, long span, Predicate<Cone> enough) {
    long end = Math.min(until, graph.moment.frontier());
    Growth growth =
        graph.resume(
            new Key(first.id, walk, end),
            () -> new Growth(new Cone(graph, first, walk, end, span, any -> true)));
    growth.cone.growUntil(() -> enough.test(growth.cone) || growth.checks++ > ROUNDS_MAX);
    return growth.cone;
  }
}
