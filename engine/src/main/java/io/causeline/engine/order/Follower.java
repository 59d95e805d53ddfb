package io.causeline.engine.order;

import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Extends a {@link Trail} to the frontier. Every record of it is asked about again, and not only
 * each actor's last, since a message, a timer or a future's result may be taken up at any time.
 */
public final class Follower {
  /** A trail with more records than this is first narrowed, and then given up. */
  private static final int RECORDS_MAX = 48;

  /**
   * So is one that takes more rounds to extend, since its key holds back its partition meanwhile.
   */
  private static final int ROUNDS_MAX = 12;

  /** A trail, and the records that it needs in the excerpt. */
  public record Extended(Trail trail, List<Vertex> records) {}

  private record Key(long event, boolean narrow) {}

  private final Graph graph;
  private final long since;
  private final long until;
  private final long skew;
  private final Cone cone;
  private final LongSet stopsSeen = new LongOpenHashSet();
  private final Long2LongMap handOffs = new Long2LongLinkedOpenHashMap();
  private boolean handOffInDoubt;

  private Follower(Graph graph, Vertex event, Trail trail, Predicate<Vertex> admits) {
    this.graph = graph;
    skew = graph.skewSince(event.clock);
    since = trail.through() - skew;
    until = graph.moment.frontier();
    cone = new Cone(graph, event, Walk.ORDER, since, until, Integer.MAX_VALUE, admits);
  }

  /**
   * Follows everything while that is little. After that it follows only the event's own actors, and
   * each record of another actor that they lead to is a loose end. The graph must have the excerpt.
   */
  public static Extended extend(Graph graph, Vertex event, Trail trail, Predicate<Vertex> isOwn) {
    List<Vertex> records = new ArrayList<>();
    LongArrayList handOffs = new LongArrayList(trail.handOffs());
    long through = graph.moment.frontier();
    if (trail.looseEnds().isEmpty()) {
      Follower all =
          graph.resume(
              new Key(event.id, false), () -> new Follower(graph, event, trail, any -> true));
      if (all.follow(records, handOffs)) {
        boolean whole = trail.whole() && all.isWhole();
        return new Extended(
            new Trail(through, trail.unheard(), whole, LongArrayList.of(), handOffs), records);
      }
    }
    Predicate<Vertex> admits =
        record ->
            isOwn.test(record)
                || isKnownAnd(graph, record.cause, isOwn)
                || isKnownAnd(graph, record.previous, isOwn);
    Follower own =
        graph.resume(new Key(event.id, true), () -> new Follower(graph, event, trail, admits));
    if (!own.follow(records, handOffs)) {
      return new Extended(new Trail(0, false, false, LongArrayList.of(), handOffs), records);
    }
    LongArrayList looseEnds = new LongArrayList();
    own.reached().stream().filter(isOwn.negate()).forEach(record -> looseEnds.add(record.id));
    boolean whole = trail.whole() && own.isWhole();
    return new Extended(new Trail(through, trail.unheard(), whole, looseEnds, handOffs), records);
  }

  private static boolean isKnownAnd(Graph graph, long id, Predicate<Vertex> test) {
    Vertex record = graph.peek(id);
    return record != null && test.test(record);
  }

  /** Adds what it finds to the lists, and returns false if there is too much to follow. */
  private boolean follow(List<Vertex> records, LongArrayList allHandOffs) {
    do {
      cone.growUntil(this::isOvergrown);
    } while (!isOvergrown() && crossHandOffs());
    reached().stream().limit(RECORDS_MAX).forEach(records::add);
    handOffs.forEach(
        (stop, start) -> {
          if (!allHandOffs.contains(stop)) {
            allHandOffs.addAll(LongArrayList.of(stop, start));
          }
        });
    return !isOvergrown();
  }

  private List<Vertex> reached() {
    return cone.reached.inOrder.stream().map(visit -> visit.record).toList();
  }

  private boolean isOvergrown() {
    return cone.reached.size() > RECORDS_MAX || cone.rounds > ROUNDS_MAX;
  }

  private boolean isWhole() {
    return !cone.partial && !handOffInDoubt && since > graph.moment.horizon();
  }

  /** Returns whether there was a stop that had not been looked at. */
  private boolean crossHandOffs() {
    List<Reached.Visit> stops =
        cone.reached.inOrder.stream()
            .filter(visit -> visit.record.kind() == RecordKind.STOP)
            .filter(visit -> visit.record.type.boundsIncarnation())
            .filter(visit -> !stopsSeen.contains(visit.record.id))
            .toList();
    LongArrayList actors = new LongArrayList();
    stops.stream()
        .filter(stop -> graph.handOffs.noted(stop.record.id) == Stamp.NONE)
        .forEach(stop -> actors.add(stop.record.actor));
    if (!graph.handOffs.want(actors, since, until + skew)) {
      throw NotYet.INSTANCE;
    }
    for (Reached.Visit stop : stops) {
      long next = graph.handOffs.noted(stop.record.id);
      if (next == Stamp.NONE) {
        next = graph.handOffs.across(stop.record, since, until + skew);
        handOffInDoubt |=
            next == Stamp.UNKNOWN
                || graph.handOffs.isPartial(stop.record.actor, since, until + skew);
      }
      stopsSeen.add(stop.record.id);
      Vertex start = graph.peek(next);
      if (start != null && start.clock <= until) {
        // The graph may know the pair from another event's trail, which can go before this one.
        handOffs.put(stop.record.id, start.id);
        if (cone.reached.of(start.id) == null) {
          cone.add(start, stop);
        }
      }
    }
    return !stops.isEmpty();
  }
}
