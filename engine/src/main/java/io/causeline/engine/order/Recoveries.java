package io.causeline.engine.order;

import io.causeline.engine.loss.CrossingUse;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.Channels;
import io.causeline.engine.protocol.OpenWrite;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.rules.Relation;
import io.causeline.wire.EventKind;
import io.causeline.wire.JournalAge;
import io.causeline.wire.Keys;
import io.causeline.wire.Mark;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a recovery read what another actor wrote, whatever the two are called.
 *
 * <p>A recovery follows the writes that it reads, but their {@code persists} are recorded after
 * those. A write that its actor gave up, as after a time-out, has none at all, so nothing shows
 * whether a rule would match it. The methods that ask about these throw while they wait.
 */
public final class Recoveries {
  private static final long UNKNOWN_WRITER = Keys.code(0);
  private static final int WORK_PER_PAIR = 4;

  private Recoveries() {}

  /**
   * Whether a write, or the state in which an actor stopped, leads to a recovery.
   *
   * @param marks all that are known of the same state
   * @param ofOneActor whether more than their names shows the two to be of one actor
   */
  static Answer leadsTo(
      Graph graph, Vertex source, Vertex recovery, List<Vertex> marks, boolean ofOneActor) {
    Answer direct = fits(graph, source, recovery);
    if (direct != Answer.YES) {
      return direct;
    }
    // Durable state names no writer, and another store can have the same id and number.
    boolean named = hasWriter(source) && hasWriter(recovery);
    List<Vertex> rivals =
        marks.stream()
            .filter(
                mark ->
                    mark.type.mark().hasJournalState() && mark.type.handsOver() && hasWriter(mark))
            .filter(mark -> fits(graph, mark, recovery) != Answer.NO)
            .toList();
    boolean sure =
        named
            ? areOfOneWriter(rivals)
            : ofOneActor && rivals.stream().mapToLong(Recoveries::writer).distinct().count() <= 1;
    return sure ? Answer.YES : Answer.UNKNOWN;
  }

  /** A snapshot is known by its time, and two stores can take one in the same millisecond. */
  private static boolean areOfOneWriter(List<Vertex> marks) {
    List<Vertex> writes = marks.stream().filter(Recoveries::isWrite).toList();
    return writes.stream().allMatch(write -> write.sharesHomeWith(writes.get(0)));
  }

  /**
   * Whether all that an event's past has recovered since a time was written before it, or by an
   * actor whose records lead to the recovery. It throws while it waits.
   */
  public static boolean areAllExplained(Graph graph, long event, long from, long clock) {
    long fall = graph.fallSince(from);
    long since = Math.max(0, from - fall);
    long skew = graph.skewSince(since);
    return !Related.mayReach(
        graph,
        event,
        Relation.PRECEDED_BY,
        since,
        clock + fall,
        record -> isUnexplained(graph, record, from, since - skew, clock + fall + skew));
  }

  /**
   * Whether nothing that follows an event, up to a time, goes into a journal. It throws while it
   * waits.
   */
  public static boolean leadsToNoWrite(Graph graph, long event, long clock, long to) {
    long fall = graph.fallSince(clock);
    return !Related.mayReach(
        graph, event, Relation.FOLLOWED_BY, clock - fall, to + fall, Recoveries::isWrite);
  }

  /** Whether a path could go on from this record to a loss that the view ignores. */
  static boolean mayLeaveView(Graph graph, Vertex record) {
    return isWrite(record)
        || record.type.event() == EventKind.PERSIST
        || graph.coverage.isBeyondAssociations(record.node());
  }

  /** Whether a path could have come to this record from such a loss. It throws while it waits. */
  static boolean mayEnterView(Graph graph, Vertex record, long writtenSince, long from, long to) {
    return graph.coverage.isBeyondAssociations(record.node())
        || isUnexplained(graph, record, writtenSince, from, to);
  }

  static boolean isWrite(Vertex record) {
    return record.type.mark().writesJournal();
  }

  /**
   * Whether this recovers what may have been written since a time, with no write in {@code
   * from..to}.
   */
  static boolean isUnexplained(Graph graph, Vertex record, long writtenSince, long from, long to) {
    return record.type.mark() == Mark.RECOVERED
        && writtenBy(record) >= writtenSince
        && graph.handOffs.across(record, from, to).others().isEmpty();
  }

  private static long writtenBy(Vertex recovery) {
    return JournalAge.writtenBy(recovery.clock, recovery.values()[3] instanceof Long age ? age : 0);
  }

  private static Answer fits(Graph graph, Vertex source, Vertex recovery) {
    graph.spendOnPairs(WORK_PER_PAIR);
    long skew = graph.handOffs.skewBetween(source, recovery);
    boolean named = hasWriter(source) && hasWriter(recovery);
    if (source.state() != recovery.state() || (named && writer(source) != writer(recovery))) {
      return Answer.NO;
    } else if (source.node() == recovery.node()
        ? source.id > recovery.id
        : source.clock > recovery.clock + skew) {
      return Answer.NO;
    }
    boolean earlier = source.node() == recovery.node() || source.clock < recovery.clock - skew;
    boolean sure = earlier || (named && source.type.mark().writesJournal());
    return sure && source.state() != Keys.UNREADABLE ? Answer.YES : Answer.UNKNOWN;
  }

  private static long writer(Vertex mark) {
    return Keys.code(mark.values()[2]);
  }

  private static boolean hasWriter(Vertex mark) {
    return writer(mark) != UNKNOWN_WRITER;
  }

  /**
   * The order of a {@code persists} and a record, given what a search from that event has found.
   */
  static Order orByRecovery(
      Order found, Graph graph, Vertex persists, long record, @Nullable Through through) {
    Order best = found;
    for (Reading reading : readingsOf(graph, persists)) {
      Vertex write = reading.write;
      HandOffs.Crossing recoveries = reading.recoveries;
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

  /** The recoveries of a write that was under way when an event was confirmed. */
  record Reading(Vertex write, HandOffs.Crossing recoveries) {
    /** Where some may be missing, the write stands for them all. */
    List<Vertex> starts() {
      return recoveries.unsure() || recoveries.partial() ? List.of(write) : recoveries.others();
    }
  }

  /** All that lead on from a {@code persists}, also those that came before it. */
  static List<Reading> readingsOf(Graph graph, Vertex persists) {
    long begins = Math.min(persists.clock, Persisted.of(graph, persists).othersFrom());
    return readings(graph, Persisted.writesOf(graph, persists), begins, graph.moment.frontier());
  }

  private static List<Reading> readings(Graph graph, List<Vertex> writes, long from, long to) {
    long since = from - graph.skewSince(from);
    want(graph, writes, since, to);
    return writes.stream()
        .map(write -> new Reading(write, graph.handOffs.across(write, since, to)))
        .toList();
  }

  /** The lowest clock of a recovery that may have overtaken a {@code persists}, or the highest. */
  static long earliest(Graph graph, Vertex persists) {
    List<Vertex> writes = Persisted.writesOf(graph, persists);
    long begun = writes.stream().mapToLong(write -> write.clock).min().orElse(persists.clock);
    long to = Math.min(graph.moment.frontier(), persists.clock + graph.skewSince(begun));
    long earliest = Long.MAX_VALUE;
    for (Reading reading : readings(graph, writes, begun, to)) {
      for (Vertex recovery : reading.starts()) {
        earliest = Math.min(earliest, recovery.clock);
      }
    }
    return earliest;
  }

  /** Why an open write of this time may be a {@code persists} before a record; or null. */
  public static @Nullable Doubt recoveredBefore(Graph graph, long record, long from, long to) {
    CrossingUse use = graph.coverage.crossings();
    List<OpenWrite> open =
        use.openWrites(Channels.JOURNAL, from, to, graph.moment.frontier()).stream()
            .filter(
                it ->
                    it.isGivenUp()
                        || use.mayHaveRecovered(it.clock() - graph.skewSince(it.clock())))
            .toList();
    if (open.isEmpty()) {
      return null;
    }
    long begun = open.stream().mapToLong(OpenWrite::clock).min().orElseThrow();
    List<Vertex> writes =
        graph.findAll(open.stream().mapToLong(OpenWrite::record).toArray(), begun);
    Doubt doubt = null;
    for (Reading reading : readings(graph, writes, begun, to)) {
      if (reading.starts().stream().anyMatch(it -> mayLead(graph, it, record))) {
        doubt = Doubt.first(doubt, Persisted.whyOpen(graph, reading.write, open));
      }
    }
    return doubt == null && writes.size() < open.size() ? Doubt.ORDER : doubt;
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
