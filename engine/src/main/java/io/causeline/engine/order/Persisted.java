package io.causeline.engine.order;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.CrossingUse;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.Channels;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.OpenWrite;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.rules.Relation;
import io.causeline.wire.EventKind;
import io.causeline.wire.Mark;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The queries' reads that follow a {@code persists}. That event is recorded when the journal
 * confirms the write, which a query may have read by then. It comes before those reads all the
 * same, before those of the other events of its atomic write, and before those of the actor's later
 * writes that were under way with it.
 *
 * @param ofItsEvent the sure reads that are of its own event, which it causes
 * @param doubt why the possible reads are not sure, or why there may be more
 * @param othersFrom the lowest clock of a read that a loss may hide, or of a recovery that may have
 *     overtaken the confirmation; or {@code Long.MAX_VALUE}
 */
public record Persisted(
    List<Vertex> sure,
    List<Vertex> ofItsEvent,
    List<Vertex> possible,
    @Nullable Doubt doubt,
    long othersFrom) {
  static final Persisted NONE = unknown(null);
  private static final int RECORDS_BETWEEN_MAX = 2_000;

  private record Key(long event) {}

  private record RecoveryKey(long event) {}

  private static Persisted unknown(@Nullable Doubt doubt) {
    return new Persisted(List.of(), List.of(), List.of(), doubt, Long.MAX_VALUE);
  }

  /** It has no reads for any other event. It throws while it waits. */
  static Persisted of(Graph graph, Vertex event) {
    if (event.type.event() != EventKind.PERSIST || !Stamp.isRecord(event.id)) {
      return NONE;
    }
    long since = Math.max(0, event.clock - Timing.WRITE_AWAITED);
    CrossingUse use = graph.coverage.crossings();
    long written =
        event.clock
            - graph.coverage.writtenEarlierBy(event.id, event.clock, graph.moment.frontier());
    Persisted seen =
        use.wasRead(Channels.JOURNAL, Math.min(since, written), Long.MAX_VALUE)
            ? graph.resume(new Key(event.id), () -> find(graph, event, since))
            : NONE;
    long others =
        graph.coverage.mayLackRead(written, graph.moment.frontier()) ? written : Long.MAX_VALUE;
    Doubt doubt = seen.doubt;
    if (written < event.clock && use.mayHaveRecovered(written - graph.skewSince(written))) {
      Persisted recovered = graph.resume(new RecoveryKey(event.id), () -> recovered(graph, event));
      others = Math.min(others, recovered.othersFrom);
      doubt = Doubt.first(doubt, recovered.doubt);
    }
    return others == Long.MAX_VALUE && doubt == seen.doubt
        ? seen
        : new Persisted(seen.sure, seen.ofItsEvent, seen.possible, doubt, others);
  }

  /** Says only how early a recovery has read it. {@link Recoveries} follows those. */
  private static Persisted recovered(Graph graph, Vertex event) {
    if (awaitsConfirmation(graph, event)) {
      return unknown(Doubt.UNDECIDED);
    }
    return new Persisted(List.of(), List.of(), List.of(), null, Recoveries.earliest(graph, event));
  }

  private static @Nullable CrossingRecord confirmationOf(Graph graph, Vertex event) {
    return new PositionJoin(graph, event.clock, graph.moment.frontier())
        .confirmationAfter(event.id);
  }

  /** The frontier may lie between the event and the record after it. */
  private static boolean awaitsConfirmation(Graph graph, Vertex event) {
    long frontier = graph.moment.frontier();
    long since = Math.max(0, event.clock - Timing.WRITE_AWAITED);
    return event.clock > frontier - Timing.RETRY
        && confirmationOf(graph, event) == null
        && graph
            .coverage
            .crossings()
            .openWrites(Channels.JOURNAL, since, event.clock, frontier)
            .stream()
            .anyMatch(open -> !open.isGivenUp() && Stamp.node(open.record()) == event.node());
  }

  private static Persisted find(Graph graph, Vertex event, long since) {
    if (awaitsConfirmation(graph, event)) {
      return unknown(Doubt.UNDECIDED);
    }
    CrossingRecord confirmation = confirmationOf(graph, event);
    long from = confirmation == null ? since : confirmation.writeClock();
    List<CrossingRecord> writes = writesBefore(graph, event, confirmation, from);
    if (writes.isEmpty()) {
      return unknown(Doubt.ORDER);
    }
    CrossingRecord own = writes.get(writes.size() - 1);
    writes.addAll(storedWith(graph, own));
    long begun = writes.get(writes.size() - 1).record.clock;
    long earliest = begun - graph.skewSince(begun);
    PositionJoin positions = new PositionJoin(graph, earliest, Long.MAX_VALUE);
    if (!positions.want(writes)) {
      throw NotYet.INSTANCE;
    }
    List<Vertex> sure = new ArrayList<>();
    List<Vertex> possible = new ArrayList<>();
    for (CrossingRecord write : writes) {
      (confirmation == null ? possible : sure).addAll(positions.readsOf(write, true));
      possible.addAll(positions.readsOf(write, false));
    }
    return new Persisted(
        sure,
        confirmation == null ? List.of() : positions.readsOf(own, true),
        possible,
        writes.stream().anyMatch(positions::mayLackReads) ? Doubt.ORDER : null,
        Long.MAX_VALUE);
  }

  /** The writes that were under way when the event was confirmed. It throws while it waits. */
  static List<Vertex> writesOf(Graph graph, Vertex event) {
    CrossingRecord confirmation = confirmationOf(graph, event);
    long since = Math.max(0, event.clock - Timing.WRITE_AWAITED);
    long from = confirmation == null ? since : confirmation.writeClock();
    return writesBefore(graph, event, confirmation, from).stream().map(it -> it.record).toList();
  }

  /**
   * The actor's writes back to the event's own, or none if that was not found. A durable state's
   * write awaits no confirmation, and is its actor's latest.
   */
  private static List<CrossingRecord> writesBefore(
      Graph graph, Vertex event, @Nullable CrossingRecord confirmation, long from) {
    List<CrossingRecord> writes = new ArrayList<>();
    Vertex at = graph.find(event.id, Walk.OWN, from);
    for (int left = RECORDS_BETWEEN_MAX; at != null && left > 0; left--) {
      if (at.type.mark().writesJournal()) {
        CrossingRecord write = new CrossingRecord(at);
        writes.add(write);
        if (confirmation == null) {
          return at.type.mark() == Mark.AWAITED_WRITING ? List.of() : writes;
        } else if (write.position == confirmation.position) {
          return writes;
        }
      }
      at = graph.find(at.previous, Walk.OWN, from);
    }
    return List.of();
  }

  /** The earlier events of a write's atomic write, nearest first. Their marks are in a row. */
  private static List<CrossingRecord> storedWith(Graph graph, CrossingRecord write) {
    long from = Math.max(0, write.record.clock - Timing.WRITE_AWAITED);
    List<CrossingRecord> earlier = new ArrayList<>();
    for (CrossingRecord at = write; at.lastPosition() != 0; earlier.add(at)) {
      Vertex before = graph.find(at.record.previous, Walk.OWN, from);
      if (before == null || !new CrossingRecord(before).isStoredWith(write)) {
        break;
      }
      at = new CrossingRecord(before);
    }
    return earlier;
  }

  /** The earliest clock of the event and its reads. */
  long earliest(Vertex event) {
    return !mayLeadBack()
        ? event.clock
        : reads()
            .mapToLong(read -> read.clock)
            .reduce(Math.min(event.clock, othersFrom), Math::min);
  }

  Stream<Vertex> reads() {
    return Stream.concat(sure.stream(), possible.stream());
  }

  /** Whether it may lead to a record with a lower clock, or an earlier one of its node. */
  boolean mayLeadBack() {
    return doubt != null || !sure.isEmpty() || !possible.isEmpty() || othersFrom != Long.MAX_VALUE;
  }

  /**
   * Why a {@code persists} that has yet to be judged may have come before a record, or null. It
   * throws while it waits.
   */
  public static @Nullable Doubt unconfirmedBefore(Graph graph, long record, long from, long to) {
    CrossingUse use = graph.coverage.crossings();
    List<OpenWrite> open = use.openWrites(Channels.JOURNAL, from, to, graph.moment.frontier());
    long since = open.stream().mapToLong(OpenWrite::clock).min().orElse(to);
    List<Vertex> found = graph.findAll(open.stream().mapToLong(OpenWrite::record).toArray(), since);
    List<CrossingRecord> writes = found.stream().map(CrossingRecord::new).toList();
    Map<CrossingRecord, List<CrossingRecord>> parts = new HashMap<>();
    for (CrossingRecord write : writes) {
      parts.put(write, new ArrayList<>(List.of(write)));
      // The frontier may lie between the confirmations of one atomic write.
      if (write.lastPosition() == write.position) {
        parts.get(write).addAll(storedWith(graph, write));
      }
    }
    List<CrossingRecord> all = parts.values().stream().flatMap(List::stream).toList();
    long begun = all.stream().mapToLong(it -> it.record.clock).min().orElse(since);
    PositionJoin positions = new PositionJoin(graph, begun - graph.skewSince(begun), to);
    if (!positions.want(all)) {
      throw NotYet.INSTANCE;
    }
    Doubt doubt = use.lacksOpenWrites(from, to) || found.size() < open.size() ? Doubt.ORDER : null;
    for (CrossingRecord write : writes) {
      if (positions.mayLackReads(write)
          || parts.getOrDefault(write, List.of()).stream()
              .flatMap(part -> readsOf(positions, part))
              .anyMatch(read -> Search.before(graph, read, record, null).answer() != Answer.NO)
          || mayLeadByLaterEvent(graph, write.record, record, since, to)) {
        doubt = Doubt.first(doubt, whyOpen(graph, write.record, open));
      }
    }
    return doubt;
  }

  /** One of these open writes may yet be confirmed, or never will be. */
  static Doubt whyOpen(Graph graph, Vertex write, List<OpenWrite> open) {
    boolean awaited =
        graph.coverage.awaitsWrite(write.id, write.clock, graph.moment.frontier())
            && open.stream().noneMatch(it -> it.isGivenUp() && it.record() == write.id);
    return awaited ? Doubt.UNDECIDED : Doubt.CROSSING;
  }

  /**
   * Why a write that its actor gave up, and that a query or a recovery has read all the same, may
   * be a {@code persists} after a record; or null. It throws while it waits.
   */
  public static @Nullable Doubt givenUpAfter(Graph graph, long record, long from, long to) {
    CrossingUse use = graph.coverage.crossings();
    long frontier = graph.moment.frontier();
    long[] givenUp = Recoveries.givenUp(graph, from, to);
    Doubt recovered = Recoveries.recoveredAfter(graph, record, from, to);
    if (givenUp.length == 0
        || recovered != null
        || !use.wasRead(Channels.JOURNAL, from, frontier)) {
      return recovered;
    }
    long since = from - graph.skewSince(from);
    List<CrossingRecord> writes =
        graph.findAll(givenUp, since).stream().map(CrossingRecord::new).toList();
    PositionJoin positions = new PositionJoin(graph, since, frontier);
    if (!positions.want(writes)) {
      throw NotYet.INSTANCE;
    }
    Vertex first = graph.find(record, Walk.OWN, since);
    if (first == null || writes.size() < givenUp.length) {
      return Doubt.ORDER;
    }
    return writes.stream()
            .filter(write -> readsOf(positions, write).findAny().isPresent())
            .anyMatch(it -> Search.before(graph, first, it.record.id, null).answer() != Answer.NO)
        ? Doubt.CROSSING
        : null;
  }

  private static Stream<Vertex> readsOf(PositionJoin positions, CrossingRecord write) {
    return Stream.of(true, false).flatMap(sure -> positions.readsOf(write, sure).stream());
  }

  /** Whether a query may lead to a record from one of the actor's writes after this one. */
  private static boolean mayLeadByLaterEvent(
      Graph graph, Vertex write, long record, long since, long to) {
    long from = since - graph.skewSince(since);
    return graph.coverage.crossings().wasRead(Channels.JOURNAL, from, to)
        && Related.mayReach(graph, record, Relation.PRECEDED_BY, from, to, Persisted::readsJournal)
        && Search.before(graph, write, record, null).answer() != Answer.NO;
  }

  private static boolean readsJournal(Vertex record) {
    return CrossingRecord.isUnstampedRead(record)
        && new CrossingRecord(record).transport == Transport.JOURNAL;
  }
}
