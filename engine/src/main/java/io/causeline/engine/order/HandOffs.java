package io.causeline.engine.order;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Orders an entity's incarnations: one precedes another only if it surely ended first. */
public final class HandOffs {
  /** The starts and stops of some entities in one stretch of time. */
  private record Asked(long from, long to, Lookup lookup, Long2ObjectMap<List<Vertex>> byActor) {
    List<Vertex> edgesOf(long actor) {
      Reply reply = lookup.await();
      if (byActor.isEmpty()) {
        reply.records.forEach(
            edge -> byActor.computeIfAbsent(edge.actor, unused -> new ArrayList<>()).add(edge));
      }
      return byActor.getOrDefault(actor, List.of());
    }
  }

  private record Overlap(long actor, long since, int earlierNode, long later) {}

  private final Graph graph;
  private final Long2ObjectMap<List<Asked>> byActor = new Long2ObjectOpenHashMap<>(0);

  HandOffs(Graph graph) {
    this.graph = graph;
  }

  /** Asks at once about all these entities. Returns whether everything about them is here. */
  boolean want(LongArrayList actors, long from, long to) {
    LongSet unasked = new LongLinkedOpenHashSet();
    actors.forEach(
        (long actor) -> {
          if (asked(actor, from, to) == null) {
            unasked.add(actor);
          }
        });
    if (!unasked.isEmpty()) {
      var question =
          new Question(
              Question.Kind.INCARNATIONS,
              Walk.OWN,
              new long[0],
              unasked.toLongArray(),
              from,
              to,
              0);
      Asked asked =
          new Asked(
              from,
              to,
              graph.ask(question, graph.firstReaching(from), Slices.of(to)),
              new Long2ObjectOpenHashMap<>(0));
      unasked.forEach(
          (long actor) -> byActor.computeIfAbsent(actor, unused -> new ArrayList<>()).add(asked));
    }
    return actors.longStream().allMatch(actor -> isHere(actor, from, to));
  }

  /** Whether an incarnation may be missing from between those that are known. */
  boolean isPartial(long actor, long from, long to) {
    return reply(actor, from, to).partial;
  }

  boolean isHere(long actor, long from, long to) {
    Asked asked = asked(actor, from, to);
    return asked != null && asked.lookup.done;
  }

  private @Nullable Asked asked(long actor, long from, long to) {
    for (Asked asked : byActor.getOrDefault(actor, List.of())) {
      if (asked.from <= from && asked.to >= to) {
        return asked;
      }
    }
    return null;
  }

  /** An entity's starts and stops around this time, by clock. Null if some may be missing. */
  private @Nullable List<Vertex> edges(long actor, long from, long to) {
    Reply reply = reply(actor, from, to);
    return reply.partial ? null : of(actor, from, to);
  }

  private Reply reply(long actor, long from, long to) {
    want(LongArrayList.of(actor), from, to);
    return Objects.requireNonNull(asked(actor, from, to)).lookup.await();
  }

  /** A slice also gives edges outside the time that was asked for, but those need not be all. */
  List<Vertex> of(long actor, long from, long to) {
    want(LongArrayList.of(actor), from, to);
    return Objects.requireNonNull(asked(actor, from, to)).edgesOf(actor).stream()
        .filter(edge -> edge.clock >= from && edge.clock <= to)
        .sorted(Vertex.BY_CLOCK)
        .toList();
  }

  /**
   * For a stop, the start that follows it; for a start, the stop before it. The result is {@link
   * Stamp#NONE} if there is none in this time, and {@link Stamp#UNKNOWN} if that is in doubt.
   */
  long across(Vertex edge, long from, long to) {
    Reply reply = reply(edge.actor, from, to);
    List<Vertex> known = of(edge.actor, from, to);
    long skew = graph.skewSince(from);
    known =
        known.stream().filter(other -> graph.roster.endedAt(other.node()) >= from - skew).toList();
    boolean forward = edge.kind() == RecordKind.STOP;
    Vertex nearest = null;
    for (Vertex other : known) {
      if (other.id == edge.id) {
        continue;
      }
      if (clocksMislead(other, edge, skew)) {
        return Stamp.UNKNOWN;
      }
      boolean later = Vertex.BY_CLOCK.compare(other, edge) > 0;
      if (forward ? later && nearest == null : !later) {
        nearest = other;
      }
    }
    if (overlap(known) || (nearest == null ? reply.partial : nearest.kind() == edge.kind())) {
      return Stamp.UNKNOWN;
    }
    return nearest == null ? Stamp.NONE : nearest.id;
  }

  /** Whether an entity may have moved, about this time, faster than the clocks can order. */
  boolean mayHaveMovedUnordered(long actor, long from, long to) {
    List<Vertex> known = edges(actor, from, to);
    return known == null
        || known.stream()
            .anyMatch(
                edge -> edge.kind() == RecordKind.STOP && across(edge, from, to) == Stamp.UNKNOWN);
  }

  /** Whether one record of an actor is, or comes before, another in the actor's own order. */
  public Answer inOrder(Vertex earlier, Vertex later) {
    if (earlier.node() == later.node()) {
      return Answer.of(earlier.id <= later.id);
    }
    long skew = graph.skewSince(Math.min(earlier.clock, later.clock));
    if (earlier.clock > later.clock + skew) {
      return Answer.NO;
    }
    long ended = graph.roster.endedAt(earlier.node());
    long began = 0;
    List<Vertex> known = of(earlier.actor, earlier.clock - skew, later.clock + skew);
    boolean endSeen = false;
    for (Vertex edge : known) {
      if (edge.kind() == RecordKind.STOP && isAtOrAfter(edge, earlier)) {
        ended = Math.min(ended, edge.clock);
      } else if (edge.kind() == RecordKind.START && isAtOrAfter(later, edge)) {
        began = edge.clock;
      }
      endSeen |= isAtOrAfter(edge, earlier) && edge.id != earlier.id;
    }
    if (ended < began - skew) {
      return Answer.YES;
    }
    // The hand-off may have expired. Then it counts unless two incarnations ever overlapped.
    boolean expired = graph.isOld(earlier.clock) && !endSeen && !overlap(known);
    return expired
            && earlier.clock < (began != 0 ? began : later.clock) - skew
            && !mayHaveOverlapped(earlier.actor, earlier.clock, earlier.node(), later)
        ? Answer.YES
        : Answer.UNKNOWN;
  }

  /**
   * Whether an entity's record is after all that it did on another node in an old time. It reads no
   * old slice, since after a deploy this is asked of every correct flow.
   */
  public boolean hasMovedSince(int node, long from, long to, Vertex later) {
    return graph.isOld(to)
        && later.type.role.outlivesIncarnations()
        && to < later.clock - graph.skewSince(from)
        && !mayHaveOverlapped(later.actor, from, node, later);
  }

  /** Whether another incarnation may have started while that of a record went on, up to a time. */
  boolean mayHaveTwin(Vertex record, long from, long to) {
    List<Vertex> known = edges(record.actor, from, to);
    long ended = graph.roster.endedAt(record.node());
    for (Vertex edge : known == null ? List.<Vertex>of() : known) {
      ended =
          edge.kind() == RecordKind.STOP && isAtOrAfter(edge, record)
              ? Math.min(ended, edge.clock)
              : ended;
    }
    long livedUntil = ended;
    return known == null
        || known.stream()
            .anyMatch(
                edge ->
                    edge.node() != record.node()
                        && edge.clock > record.clock
                        && edge.clock < livedUntil);
  }

  private boolean mayHaveOverlapped(long actor, long since, int earlierNode, Vertex later) {
    var question =
        new Question(
            Question.Kind.OVERLAP,
            Walk.OWN,
            new long[0],
            new long[] {actor, later.node(), earlierNode, later.clock},
            since,
            graph.moment.frontier(),
            0);
    return graph
        .resume(new Overlap(actor, since, earlierNode, later.id), () -> graph.ask(question))
        .await()
        .partial;
  }

  /**
   * Whether the clocks of two starts or stops may not show their order. Even on one node they can
   * fall, since a stamp may have pushed the earlier incarnation's clock ahead.
   */
  private static boolean clocksMislead(Vertex one, Vertex other, long skew) {
    if (one.node() != other.node()) {
      return Math.abs(one.clock - other.clock) <= skew;
    }
    return one.id < other.id ? one.clock > other.clock : one.clock < other.clock;
  }

  private static boolean isAtOrAfter(Vertex one, Vertex other) {
    return one.node() == other.node() && one.id >= other.id;
  }

  /** A stop comes before every later start, and a search that met twins would follow only one. */
  private boolean overlap(List<Vertex> known) {
    for (int at = 1; at < known.size(); at++) {
      Vertex edge = known.get(at);
      Vertex before = known.get(at - 1);
      boolean mayBeAlive =
          before.kind() == RecordKind.START && graph.roster.endedAt(before.node()) >= edge.clock;
      if (edge.node() != before.node() && (edge.kind() == RecordKind.STOP || mayBeAlive)) {
        return true;
      }
    }
    return false;
  }
}
