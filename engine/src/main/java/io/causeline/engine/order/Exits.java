package io.causeline.engine.order;

import io.causeline.engine.loss.CrossingUse;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.protocol.Channels;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.Mark;
import io.causeline.wire.Slices;
import io.causeline.wire.Transport;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Says which exits and entrances of a stretch of time may be the same crossing. An exit is a write
 * whose reads cannot be told, and an entrance is a read whose write cannot. Its methods throw while
 * they wait.
 */
final class Exits {
  /** A time with more exits or entrances of one transport leaves the search in doubt. */
  private static final int FETCHED_MAX = 10_000;

  private final Graph graph;
  private final PositionJoin positions;
  private final KeyedRecords records;
  private final CrossingUse use;
  private final long since;
  private final long until;
  private final long skew;
  private final Map<Long, List<CrossingRecord>> byKey = new HashMap<>();

  /** Whether {@link #partnersOf} may have left one out. */
  boolean partial;

  Exits(Graph graph, PositionJoin positions, long since, long until) {
    this.graph = graph;
    this.positions = positions;
    this.since = since;
    this.until = until;
    records = graph.resume(Exits.class, () -> new KeyedRecords(graph, FETCHED_MAX));
    use = graph.coverage.crossings();
    skew = graph.skewSince(since);
  }

  /** Whether this is an exit or an entrance, and its channel may have had the other. */
  boolean mayHavePartner(CrossingRecord end) {
    long clock = end.record.clock;
    if (end.transport == Transport.JOURNAL) {
      return false;
    } else if (end.mark == Mark.WRITE) {
      return use.wasRead(end.channel(), clock - skew, until)
          && (positions.isExit(end) || use.hasUnplacedRead(end.channel(), clock - skew, until));
    }
    return (use.mayHaveExit(end.channel(), since, clock + skew, graph.moment.frontier())
            || mayBeOfPlacedWrite(end))
        && positions.isEntrance(end);
  }

  private boolean mayBeOfPlacedWrite(CrossingRecord read) {
    return read.isUnplacedRead() && use.wasWritten(read.channel(), since, read.record.clock + skew);
  }

  /** Only the transport, the topic and the clocks tell. Proxies rewrite hosts. */
  boolean fits(CrossingRecord exit, CrossingRecord entrance) {
    boolean otherTopic =
        Math.min(exit.channel(), entrance.channel()) > Channels.ANY_TOPIC
            && !Objects.equals(exit.place(), entrance.place());
    return exit.transport.mayArriveAs(entrance.transport)
        && !otherTopic
        && positions.mayPrecede(exit.record.id, exit.record.clock, entrance.record)
        && (entrance.isUnplacedRead() || positions.isExit(exit))
        && !areOfTwoCalls(exit, entrance);
  }

  /** A server's part of a call lies within the client's. One node's clock never goes back. */
  private boolean areOfTwoCalls(CrossingRecord exit, CrossingRecord entrance) {
    boolean oneNode = exit.record.node() == entrance.record.node();
    if (exit.transport.isResponse()) {
      return exit.requestClock() != 0
          && exit.requestClock() + (oneNode ? 0 : skew) < entrance.requestClock();
    }
    CrossingRecord answer = exit.transport.isRequest() ? positions.outcomeOf(exit) : null;
    // A request's later parts may come long after its answer, so its first part dates them.
    return answer != null && answer.record.clock + skew < entrance.call();
  }

  /** A write to Kafka mostly learns its position within moments, so a verdict waits for that. */
  Doubt doubtOf(CrossingRecord exit) {
    boolean awaited =
        exit.transport == Transport.KAFKA
            && graph.coverage.awaitsWrite(
                exit.record.id, exit.record.clock, graph.moment.frontier())
            && positions.outcomeOf(exit) == null;
    return awaited ? Doubt.UNDECIDED : Doubt.CROSSING;
  }

  /** All entrances that an exit fits, or all exits that an entrance does. */
  List<CrossingRecord> partnersOf(CrossingRecord end) {
    boolean isExit = end.mark == Mark.WRITE;
    long key =
        isExit ? CrossingRecord.readsKey(end.transport) : CrossingRecord.exitsKey(end.transport);
    List<CrossingRecord> all = byKey.get(key);
    if (all == null) {
      boolean byPlacings = !isExit && end.transport == Transport.KAFKA;
      long last = byPlacings ? Slices.lastMicro(graph.moment.lastSlice()) : until;
      List<Vertex> found = records.around(key, since, last);
      all =
          (byPlacings ? writesOf(found) : found)
              .stream()
                  .filter(record -> record.clock >= since && record.clock <= until)
                  .map(CrossingRecord::new)
                  .toList();
      if (!positions.want(all)) {
        throw NotYet.INSTANCE;
      }
      graph.spend((long) Graph.WORK_PER_RECORD * all.size());
      all = all.stream().filter(isExit ? positions::isEntrance : positions::isExit).toList();
      partial |= records.isPartial(key, since, last);
      byKey.put(key, all);
    }
    // No key finds the writes that have a position.
    partial |= mayBeOfPlacedWrite(end);
    graph.spendOnPairs(all.size() / 4);
    List<CrossingRecord> partners =
        all.stream().filter(other -> isExit ? fits(end, other) : fits(other, end)).toList();
    // Each becomes a link that is kept until it is followed.
    graph.spendOnPairs((long) Graph.WORK_PER_RECORD / 2 * partners.size());
    return partners;
  }

  /** The writes to Kafka that have these placings, or none so far. */
  private List<Vertex> writesOf(List<Vertex> placings) {
    LongArrayList ids = new LongArrayList();
    placings.forEach(placing -> ids.add(placing.cause));
    use.openWrites(Channels.ANY_TOPIC, since, until, graph.moment.frontier())
        .forEach(write -> ids.add(write.record()));
    List<Vertex> writes = graph.findAll(ids.toLongArray(), since);
    partial |=
        use.lacksOpenWrites(since, until)
            || ids.longStream().anyMatch(id -> graph.isLost(id, since));
    return writes;
  }
}
