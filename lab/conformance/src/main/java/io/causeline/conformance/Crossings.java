package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.conformance.Recording.Who;
import io.causeline.verifier.Verifier;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import io.causeline.wire.WriteOutcome;
import io.causeline.wire.batch.Actor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Changes a recording to that of agents which cannot stamp a crossing. The ground truth knows each
 * read's write. The records have only positions, or nothing. A value that is an entry stands for
 * that entry's clock.
 */
final class Crossings {
  /** In the trillion seeds from here on, a case with exits has records that mislead. */
  static final long FIRST_SPOILT = 5_000_000_000_000L;

  private static final long TRILLION = 1_000_000_000_000L;
  private static final int CONFIRMED_WITHIN_TICKS = 20;

  private final Recording recording;
  private final Set<Twist> twists;
  private final Dice dice;
  private final @Nullable Dice spoiler;
  private final long longestConfirmation;
  private final Map<Mark, Shape> shapes = new EnumMap<>(Mark.class);
  private final Shape writing = Mark.WRITING.newShape();
  private final List<List<Entry>> inOrder;
  private final List<Who> producers;
  private final Map<Verifier.Write, Long> positionOf = new HashMap<>();

  /** The positions at which some write or read is not as it should be. */
  private final Set<Long> unsure = new HashSet<>();

  private long positions;

  private Crossings(Recording recording, Set<Twist> twists, long seed, long tickMicros) {
    this.recording = recording;
    this.twists = twists;
    dice = new Dice(seed, "crossings");
    boolean spoils = seed / TRILLION == FIRST_SPOILT / TRILLION && twists.contains(Twist.EXITS);
    spoiler = spoils ? new Dice(seed, "spoilt") : null;
    longestConfirmation =
        twists.contains(Twist.EARLY_READS) ? CONFIRMED_WITHIN_TICKS * tickMicros : 0;
    inOrder = recording.nodes.stream().map(ArrayList::new).collect(Collectors.toList());
    producers = inOrder.stream().map(node -> new Who(new Actor(), Role.THREAD, "kafka")).toList();
  }

  static void addTo(Recording recording, Set<Twist> twists, long seed, long tickMicros) {
    if (twists.contains(Twist.CROSSINGS)) {
      var crossings = new Crossings(recording, twists, seed, tickMicros);
      crossings.all().forEach(crossings::takeStampOff);
      recording.reorder(crossings.inOrder);
      if (twists.stream().allMatch(it -> it == Twist.EXITS || Twist.HARMLESS.contains(it))) {
        crossings.positionOf.forEach(
            (write, position) -> {
              if (!crossings.unsure.contains(position)) {
                recording.linked.add(write);
              }
            });
      }
    }
  }

  static boolean isMarked(Entry entry) {
    return entry.shape != null && entry.shape.mark() != Mark.NONE;
  }

  /** Whether a marked record's first value is a position in a journal. Only those are negative. */
  static boolean isOfJournal(Entry marked) {
    return Set.of("state", "position")
            .contains(Objects.requireNonNull(marked.shape).fields().get(0))
        && marked.values.get(0) instanceof Long position
        && position < 0;
  }

  private List<Entry> all() {
    return recording.nodes.stream().flatMap(List::stream).toList();
  }

  private void takeStampOff(Entry send) {
    if (send.shape != null && (send.kind == RecordKind.SEND || send.kind == RecordKind.ROOT)) {
      switch (send.shape.name()) {
        case Vocabulary.KAFKA_RECORD -> toKafka(send);
        case Vocabulary.REQUEST -> toCall(send, Transport.HTTP_REQUEST);
        case Vocabulary.RESPONSE -> toCall(send, Transport.HTTP_RESPONSE);
        case Vocabulary.QUERIED_EVENT -> toJournal(send);
        default -> {}
      }
    }
  }

  private List<Entry> readsOf(Entry send) {
    long id = idOf(send);
    return all().stream().filter(read -> read.cause == id && read.causeIndex == 0).toList();
  }

  private boolean goesAwry() {
    return twists.contains(Twist.EXITS) && dice.percent(12);
  }

  /** Whether a record misleads, though no loss is declared. */
  private boolean isSpoilt() {
    return spoiler != null && spoiler.percent(30);
  }

  private void toCall(Entry send, Transport transport) {
    long requested = transport.isResponse() ? dice.between(RandomRun.START_MICROS, send.clock) : 0;
    List<Entry> reads = readsOf(send);
    reads.forEach(read -> markRead(read, 0, 0, transport, null, requested));
    mark(send, Mark.WRITE, transport.ordinal(), "host", requested, 0);
    if (transport.isRequest() && spoiler != null) {
      answerAtOnce(send, reads);
    }
  }

  /**
   * Lets a request succeed by a response that has no record. Its reads are then later parts, or
   * other attempts. Some do not know their call.
   */
  private void answerAtOnce(Entry request, List<Entry> reads) {
    for (Entry read : reads) {
      int call = Objects.requireNonNull(read.shape).fields().indexOf("offset");
      read.values.set(call, isSpoilt() ? 0 : request);
    }
    mark(addOutcome(request, 0), Mark.ANSWERED, 1);
  }

  /** Adds the record in which a library's thread says what became of a write. */
  private Entry addOutcome(Entry write, long delay) {
    var outcome = new Entry(RecordKind.STRAND, producers.get(nodeOf(write)), 0, true, null);
    outcome.cause = idOf(write);
    recording.nodes.get(nodeOf(write)).add(outcome);
    put(outcome, write, Math.min(endOf(write), write.clock + delay));
    return outcome;
  }

  private void toKafka(Entry send) {
    String topic = dice.pick(List.of("paid", "booked"));
    // A topic that is made anew has its positions again.
    long position = dice.percent(20) ? Math.max(1, positions) : ++positions;
    long proof = idOf(send);
    List<Entry> reads = readsOf(send);
    WriteOutcome outcome =
        goesAwry()
            ? dice.pick(List.of(WriteOutcome.UNKNOWN, WriteOutcome.AT_LEAST_ONCE))
            : reads.isEmpty() && dice.percent(50) ? WriteOutcome.NEVER : WriteOutcome.ONCE;
    for (Entry read : reads) {
      boolean isCopy = outcome == WriteOutcome.AT_LEAST_ONCE && dice.percent(60);
      long at = isSpoilt() ? 0 : isCopy ? position << 32 : position;
      markRead(read, at, isSpoilt() ? ~proof : proof, Transport.KAFKA, topic, 0);
    }
    mark(send, Mark.WRITE, Transport.KAFKA.ordinal(), topic, 0, 0);
    boolean placed = outcome == WriteOutcome.ONCE || outcome == WriteOutcome.AT_LEAST_ONCE;
    long told = goesAwry() ? 0 : proof;
    Entry placing = addOutcome(send, dice.pick(0, 2, 150, 3_000) * 1_000L);
    mark(placing, Mark.PLACED, placed ? position : 0, told, outcome.ordinal(), send, 0, 0);
    notePosition(
        send,
        position,
        outcome == WriteOutcome.ONCE && told == proof && areTrue(reads, position, proof));
  }

  private static boolean areTrue(List<Entry> reads, long position, long proof) {
    return reads.stream()
        .allMatch(
            read ->
                Objects.requireNonNull(read.shape).mark() == Mark.READ
                    && read.values.subList(0, 2).equals(List.of(position, proof)));
  }

  private void notePosition(Entry write, long position, boolean isSure) {
    positionOf.put(new Verifier.Write(nodeOf(write), write.clock), position);
    if (!isSure) {
      unsure.add(position);
    }
  }

  /** The send's own record becomes the write. A {@code persists} that a rule names follows it. */
  private void toJournal(Entry send) {
    long id = idOf(send);
    // Another journal has the same persistence id and number, from another writer.
    long position = dice.percent(20) ? Math.max(1, positions) : ++positions;
    List<Entry> reads = readsOf(send);
    for (Entry read : reads) {
      long writer = goesAwry() ? 0 : isSpoilt() ? ~id : id;
      markRead(read, ~position, writer, Transport.JOURNAL, "E|1", 0);
    }
    notePosition(send, ~position, areTrue(reads, ~position, id));
    boolean named = !Objects.requireNonNull(send.shape).types().isEmpty();
    if (named) {
      var event = new Entry(RecordKind.SEND, send.who, send.step, false, send.shape);
      event.values.addAll(send.values);
      var confirmation = new Entry(RecordKind.ASIDE, send.who, send.step, false, null);
      mark(confirmation, Mark.CONFIRMED, ~position, id, WriteOutcome.ONCE.ordinal(), send);
      follow(send, event, dice.between(0, longestConfirmation));
      follow(event, confirmation, 0);
      confirmation.cause = idOf(event);
      recording.confirmations.put(new Verifier.Write(nodeOf(send), send.clock), event.clock);
    }
    mark(send, Mark.AWAITED_WRITING, ~position, id, 0);
    send.kind = RecordKind.ASIDE;
    send.shape = named ? send.shape : writing;
  }

  /** Adds a record to an actor's order, as late as what comes next allows. */
  private void follow(Entry last, Entry added, long delay) {
    long id = idOf(last);
    List<Entry> later = all().stream().filter(it -> it.previous == id || it.cause == id).toList();
    recording.nodes.get(nodeOf(last)).add(added);
    long clock = Math.min(endOf(last), last.clock + delay);
    // A key's events must stay before the end of its history.
    for (Entry entry : all()) {
      if (entry.shape != null && entry.shape.name().equals("Close") && entry.clock > last.clock) {
        clock = Math.min(clock, entry.clock - 1);
      }
    }
    for (Entry entry : later) {
      // A send with no record may have followed at once.
      clock = Math.min(clock, entry.cause == id ? last.clock : entry.clock);
      entry.previous = entry.previous == id ? idOf(added) : entry.previous;
      entry.cause = entry.cause == id ? idOf(added) : entry.cause;
    }
    added.previous = id;
    added.cause = last.cause;
    added.causeIndex = last.causeIndex;
    put(added, last, clock);
  }

  private void put(Entry entry, Entry after, long clock) {
    entry.clock = clock;
    List<Entry> entries = inOrder.get(nodeOf(after));
    int at = entries.indexOf(after) + 1;
    while (at < entries.size() && entries.get(at).clock < clock) {
      at++;
    }
    entries.add(at, entry);
  }

  /** A node that is removed records nothing after its last event. */
  private long endOf(Entry entry) {
    List<Entry> entries = inOrder.get(nodeOf(entry));
    return twists.contains(Twist.REMOVED_NODE)
        ? entries.get(entries.size() - 1).clock
        : Long.MAX_VALUE;
  }

  private void markRead(
      Entry read,
      long position,
      long proof,
      Transport transport,
      @Nullable String place,
      long requested) {
    Mark mark = goesAwry() ? Mark.READ_UNTRACED : Mark.READ;
    mark(read, mark, position, proof, transport.ordinal(), place, 0, position, 0, requested, 0, 0);
    read.cause = Stamp.NONE;
  }

  private void mark(Entry entry, Mark mark, @Nullable Object... values) {
    entry.shape = shapes.computeIfAbsent(mark, Mark::newShape);
    entry.values.clear();
    entry.values.addAll(Arrays.asList(values));
  }

  private int nodeOf(Entry entry) {
    int node = 0;
    while (!recording.nodes.get(node).contains(entry)) {
      node++;
    }
    return node;
  }

  private long idOf(Entry entry) {
    return Stamp.record(nodeOf(entry) + 1, recording.nodes.get(nodeOf(entry)).indexOf(entry));
  }
}
