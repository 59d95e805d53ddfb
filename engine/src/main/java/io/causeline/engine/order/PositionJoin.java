package io.causeline.engine.order;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.CrossingUse;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.Mark;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import io.causeline.wire.WriteOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the writes of a stretch of time to their reads, by position. Two stores can have the same
 * names, so a link also needs equal proofs, and no second write that fits. But a proof can be
 * wrong, so one that differs rules a write out only if the read's own write is found. Its methods
 * throw while they wait.
 */
final class PositionJoin {
  /** A write, as far as the record with its position shows it. */
  record Write(long id, long clock, long proof, long producer, long topicId) {
    boolean hasOtherProof(CrossingRecord read) {
      return differ(proof, read.proof)
          || differ(producer, read.producer())
          || differ(topicId, read.topicId());
    }

    private static boolean differ(long one, long other) {
      return one != other && one != 0 && other != 0;
    }
  }

  /**
   * The writes that a read may have read.
   *
   * @param sure it has read the only one
   * @param partial there may be others that were not found
   */
  record Sources(List<Write> writes, boolean sure, boolean partial) {
    static final Sources NONE = new Sources(List.of(), false, false);

    boolean areSureAndBefore(long time) {
      return sure && writes.get(0).clock < time;
    }
  }

  private final Graph graph;
  private final KeyedRecords records;
  private final CrossingUse use;
  private final long since;
  private final long until;
  private final long skew;

  /** A placing can come long after the reads, so every look-up goes on to here. */
  private final long end;

  /** No write is older. */
  private final long begun;

  PositionJoin(Graph graph, long since, long until) {
    this.graph = graph;
    this.since = since;
    this.until = until;
    records = graph.resume(PositionJoin.class, () -> new KeyedRecords(graph));
    use = graph.coverage.crossings();
    skew = graph.skewSince(since);
    end = Slices.lastMicro(graph.moment.lastSlice());
    begun = Math.min(since, graph.roster.firstJoin());
  }

  /** Asks at once what these reads and writes need. Returns whether it is here. */
  boolean want(List<CrossingRecord> ends) {
    if (!records.want(ends.stream().flatMapToLong(this::firstKeys), since, end)) {
      return false;
    }
    boolean here =
        records.want(ends.stream().flatMapToLong(this::keysOfReads), since, end)
            && records.want(ends.stream().flatMapToLong(this::keysOfOwnWrites), begun, end);
    return records.want(ends.stream().flatMapToLong(this::keysOfOlderWrite), earlier(), end)
        && here;
  }

  /** It asks nothing. */
  boolean isHere(CrossingRecord one) {
    return firstKeys(one).allMatch(key -> records.isHere(key, since, end))
        && keysOfReads(one).allMatch(key -> records.isHere(key, since, end))
        && keysOfOwnWrites(one).allMatch(key -> records.isHere(key, begun, end))
        && keysOfOlderWrite(one).allMatch(key -> records.isHere(key, earlier(), end));
  }

  private LongStream firstKeys(CrossingRecord one) {
    if (!mayHavePartner(one)) {
      return LongStream.empty();
    }
    return LongStream.of(
        one.mark == Mark.WRITE ? CrossingRecord.outcomeKey(one.record.id) : writesKey(one));
  }

  private LongStream keysOfReads(CrossingRecord one) {
    long position = CrossingRecord.isWrite(one.record.type) ? positionOf(one) : 0;
    return position == 0 ? LongStream.empty() : LongStream.of(CrossingRecord.positionKey(position));
  }

  /**
   * A read whose write is a little older than this time is no entrance that an exit, or a write
   * that was lost, could fit.
   */
  private LongStream keysOfOlderWrite(CrossingRecord one) {
    long by = one.record.clock + skew;
    return CrossingRecord.isAnyRead(one.record.type)
            && one.position != 0
            && (mayHavePartner(one) || use.wasWritten(one.channel(), earlier(), by))
            && !isLinked(one)
            && (graph.coverage.anyNodeLacksRecords(since, by)
                || (one.transport == Transport.KAFKA
                    && use.mayHaveExit(one.channel(), since, until, graph.moment.frontier())))
        ? LongStream.of(writesKey(one))
        : LongStream.empty();
  }

  /** A read that has found only writes with other proofs looks for its own, however old that is. */
  private LongStream keysOfOwnWrites(CrossingRecord one) {
    Stream<CrossingRecord> reads =
        CrossingRecord.isWrite(one.record.type)
            ? readsAt(one)
            : Stream.of(one).filter(this::mayHavePartner);
    return reads.filter(this::hasOnlyOtherProofs).mapToLong(PositionJoin::writesKey);
  }

  private long earlier() {
    return Math.min(since, Math.max(since - Timing.PROMISE, graph.moment.horizon() + 1));
  }

  private static long writesKey(CrossingRecord one) {
    return one.transport == Transport.JOURNAL
        ? one.position
        : CrossingRecord.positionKey(one.position);
  }

  private boolean mayHavePartner(CrossingRecord one) {
    if (one.mark == Mark.WRITE ? one.transport.isResponse() : one.position == 0) {
      return false;
    }
    long clock = one.record.clock;
    return graph.coverage.lacksState(since, until)
        || (CrossingRecord.isWrite(one.record.type)
            ? use.wasRead(one.channel(), clock - skew, until)
            : use.wasWritten(one.channel(), since, clock + skew));
  }

  Sources sourcesOf(CrossingRecord read) {
    return mayHavePartner(read) ? possibleSources(read) : Sources.NONE;
  }

  private boolean isLinked(CrossingRecord read) {
    return mayHavePartner(read) && provenSince(since, read).sure;
  }

  private Sources possibleSources(CrossingRecord read) {
    Sources proven = provenSince(since, read);
    return hasOnlyOtherProofs(read) && !hasOwnWrite(writesAt(begun, read), read)
        ? new Sources(writesAt(since, read), false, proven.partial)
        : proven;
  }

  private boolean hasOnlyOtherProofs(CrossingRecord read) {
    List<Write> writes = writesAt(since, read);
    return !hasOwnWrite(writes, read) && writes.stream().anyMatch(it -> it.hasOtherProof(read));
  }

  private static boolean hasOwnWrite(List<Write> writes, CrossingRecord read) {
    return writes.stream()
        .anyMatch(write -> write.proof == read.proof && !write.hasOtherProof(read));
  }

  /** The writes to a read's position that may precede it, whatever their proofs. */
  private List<Write> writesAt(long from, CrossingRecord read) {
    List<Write> writes = new ArrayList<>(1);
    for (Vertex record : records.around(writesKey(read), from, end)) {
      Write write = writeOf(record);
      if (write != null && mayPrecede(write.id, write.clock, read.record)) {
        writes.add(write);
      }
    }
    return writes;
  }

  /** Leaves out the writes with another proof. */
  private Sources provenSince(long from, CrossingRecord read) {
    List<Write> writes = writesAt(from, read);
    writes.removeIf(write -> write.hasOtherProof(read));
    boolean sure = writes.size() == 1 && writes.get(0).proof != 0 && read.proof != 0;
    boolean partial =
        !sure
            && (records.isPartial(writesKey(read), from, end)
                || mayHaveOtherPosition(read, from, read.record.clock + skew));
    return new Sources(writes, sure, partial);
  }

  /** A journal's position is hashed while any id is, so it changes with the rules and the key. */
  private boolean mayHaveOtherPosition(CrossingRecord one, long from, long to) {
    return one.transport == Transport.JOURNAL
        && use.mayBeHashedTwoWays(from, to)
        && use.wasRead(one.channel(), from, to);
  }

  private static @Nullable Write writeOf(Vertex record) {
    if (record.type.mark().writesJournal()) {
      return new Write(record.id, record.clock, new CrossingRecord(record).proof, 0, 0);
    } else if (record.type.mark() != Mark.PLACED) {
      return null;
    }
    CrossingRecord placing = new CrossingRecord(record);
    return placing.outcome() == WriteOutcome.NEVER
        ? null
        : new Write(
            record.cause,
            placing.writeClock(),
            placing.proof,
            placing.producer(),
            placing.topicId());
  }

  /** No stamp carries the clock across, so a read's can be the lower one. */
  boolean mayPrecede(long write, long writeClock, Vertex read) {
    return writeClock <= read.clock + skew && (Stamp.node(write) != read.node() || write < read.id);
  }

  /** Whether a read may have been written in this time, by a write that is not known. */
  boolean isEntrance(CrossingRecord read) {
    return !read.wasWrittenBefore(since)
        && !isLinked(read)
        && !(read.position != 0
            && records.isHere(writesKey(read), earlier(), end)
            && provenSince(earlier(), read).areSureAndBefore(since));
  }

  /** Whether a write may have been read at a position that is not known. */
  boolean isExit(CrossingRecord write) {
    if (write.transport != Transport.KAFKA) {
      return write.transport != Transport.JOURNAL;
    }
    CrossingRecord placing = outcomeOf(write);
    return placing == null || placing.leavesExit();
  }

  /** A record's placing, or a request's answer. Null if it has none so far, or no read can fit. */
  @Nullable CrossingRecord outcomeOf(CrossingRecord write) {
    return write.mark == Mark.WRITE && mayHavePartner(write)
        ? found(CrossingRecord.outcomeKey(write.record.id)).findFirst().orElse(null)
        : null;
  }

  private long positionOf(CrossingRecord write) {
    CrossingRecord placing = outcomeOf(write);
    return placing != null ? placing.position : mayHavePartner(write) ? write.position : 0;
  }

  /** The reads of a write's position that surely, or that only possibly, have read that write. */
  List<Vertex> readsOf(CrossingRecord write, boolean sure) {
    return readsAt(write)
        .filter(
            read -> {
              Sources sources = possibleSources(read);
              return sources.sure == sure
                  && sources.writes.stream().anyMatch(it -> it.id == write.record.id);
            })
        .map(read -> read.record)
        .toList();
  }

  private Stream<CrossingRecord> readsAt(CrossingRecord write) {
    return keysOfReads(write)
        .boxed()
        .flatMap(this::found)
        .filter(
            read ->
                read.transport == write.transport && CrossingRecord.isAnyRead(read.record.type));
  }

  /** Whether a write that a read may have read is soon to learn its position. */
  boolean awaitsPlacing(CrossingRecord read) {
    long frontier = graph.moment.frontier();
    return read.transport == Transport.KAFKA
        && use.openWrites(read.channel(), 0, read.record.clock + skew, frontier).stream()
            .anyMatch(open -> graph.coverage.awaitsWrite(open.record(), open.clock(), frontier));
  }

  /** Whether a write may have reads that were not found. */
  boolean mayLackReads(CrossingRecord write) {
    return mayHaveOtherPosition(write, write.record.clock - skew, until)
        || (!write.transport.isRequest()
            && LongStream.concat(firstKeys(write), keysOfReads(write))
                .anyMatch(key -> records.isPartial(key, since, end)));
  }

  /** The confirmations of the journal's event that a read may have read. */
  Stream<CrossingRecord> confirmationsOf(CrossingRecord read) {
    return confirmationKeys(read)
        .boxed()
        .flatMap(this::found)
        .filter(it -> it.mark == Mark.CONFIRMED);
  }

  /** The confirmation of an atomic write's last event comes after those of all the others. */
  private static LongStream confirmationKeys(CrossingRecord one) {
    return LongStream.of(one.position, one.lastPosition())
        .filter(position -> position != 0)
        .map(CrossingRecord::positionKey);
  }

  boolean wantConfirmations(List<CrossingRecord> reads) {
    return records.want(reads.stream().flatMapToLong(PositionJoin::confirmationKeys), since, end);
  }

  /** The confirmation that follows a {@code persists}, or null. */
  @Nullable CrossingRecord confirmationAfter(long persists) {
    return found(CrossingRecord.outcomeKey(persists)).findFirst().orElse(null);
  }

  private Stream<CrossingRecord> found(long key) {
    return records.around(key, since, end).stream().map(CrossingRecord::new);
  }
}
