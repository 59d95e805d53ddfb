package io.causeline.engine.protocol;

import io.causeline.engine.plan.RecordType;
import io.causeline.wire.EventKind;
import io.causeline.wire.JournalAge;
import io.causeline.wire.Keys;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import io.causeline.wire.WriteOutcome;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/** The fields of a crossing's record: a write, a read, or what says where a write went. */
public final class CrossingRecord {
  private static final Transport[] TRANSPORTS = Transport.values();
  private static final WriteOutcome[] OUTCOMES = WriteOutcome.values();

  public final Vertex record;
  public final Mark mark;
  public final Transport transport;

  /** Codes of where the write went, and of what tells it from another there; 0 if unknown. */
  public final long position;

  public final long proof;

  private final @Nullable Object[] values;

  public CrossingRecord(Vertex record) {
    this.record = record;
    values = record.values();
    mark = record.type.mark();
    boolean toJournal = record.type.mark().writesJournal();
    transport =
        mark == Mark.PLACED
            ? Transport.KAFKA
            : TRANSPORTS[Math.floorMod(number("transport"), TRANSPORTS.length)];
    position = code(toJournal ? "state" : "position");
    proof = code(toJournal ? "writer" : "proof");
  }

  public static boolean isWrite(RecordType type) {
    return type.mark() == Mark.WRITE || type.mark().writesJournal();
  }

  /** Whether it is a read that may cause what follows. */
  public static boolean isRead(RecordType type) {
    return isAnyRead(type) && type.kind != RecordKind.WAIT;
  }

  /** Whether it is a look into an element that its node has read before. That is only a wait. */
  public static boolean isRepeatedRead(RecordType type) {
    return isAnyRead(type) && type.kind == RecordKind.WAIT;
  }

  public static boolean isAnyRead(RecordType type) {
    return type.mark() == Mark.READ || type.mark() == Mark.READ_UNTRACED;
  }

  public static boolean isUntracedRead(RecordType type) {
    return type.mark() == Mark.READ_UNTRACED;
  }

  /** A read that came with a stamp names its write, as any receive does. */
  public static boolean isUnstampedRead(Vertex record) {
    return record.cause == Stamp.NONE && isRead(record.type);
  }

  /** Whether a path goes from one record to the next by a crossing, and not along an actor. */
  public static boolean crosses(Vertex earlier, Vertex later) {
    boolean oneActor =
        earlier.namesakes() == later.namesakes()
            && !earlier.onStrand
            && !later.onStrand
            && Vertex.BY_CLOCK.compare(earlier, later) < 0;
    return isAnyRead(later.type)
        && (isWrite(earlier.type) || earlier.type.event() == EventKind.PERSIST)
        && later.previous != earlier.id
        && !oneActor;
  }

  /** Whether a slice must index such records, or announcement on them. */
  public static boolean isIndexed(RecordType type) {
    return switch (type.mark()) {
      case WRITE, PLACED, ANSWERED, AWAITED_WRITING, CONFIRMED, READ, READ_UNTRACED -> true;
      default -> false;
    };
  }

  /** The topic, persistence id or host. */
  public @Nullable Object place() {
    return value("place");
  }

  public int channel() {
    return Channels.of(transport, place());
  }

  public WriteOutcome outcome() {
    return OUTCOMES[Math.floorMod(number("outcome"), OUTCOMES.length)];
  }

  /** Of a placing: whether its write may lie at a position that nobody was told of. */
  public boolean leavesExit() {
    return outcome() != WriteOutcome.NEVER && (outcome() != WriteOutcome.ONCE || position == 0);
  }

  /** Whether it is a read from Kafka with no position, which any write to its topic may fit. */
  public boolean isUnplacedRead() {
    return isAnyRead(record.type) && transport == Transport.KAFKA && position == 0;
  }

  /** A code of the Kafka producer that wrote it; 0 if unknown. */
  public long producer() {
    return number("producer");
  }

  /** Of a linked call's read: the write that the other end's stamp names; 0 if unknown. */
  public long stampedPart() {
    return transport.isRequest() || transport.isResponse() ? producer() : 0;
  }

  /** A code of its Kafka topic's id, which changes if the topic is made anew; 0 if unknown. */
  public long topicId() {
    return number("topicId");
  }

  /**
   * Of a write to a journal: the position of its atomic write's last event, or 0 if it is alone.
   */
  public long lastPosition() {
    return code("last");
  }

  /** Whether both are events of one atomic write, given that no other write lies between them. */
  public boolean isStoredWith(CrossingRecord later) {
    return lastPosition() != 0
        && lastPosition() != position
        && lastPosition() == later.lastPosition();
  }

  public long writeClock() {
    return number("writeClock");
  }

  public long requestClock() {
    return number("requestClock");
  }

  /** Whether both are surely parts of one end of one call. */
  public boolean isOfSameCall(CrossingRecord other) {
    return record.node() == other.record.node() && call() != 0 && call() == other.call();
  }

  public boolean mayBeOfSameCall(CrossingRecord other) {
    return record.node() == other.record.node()
        && (call() == 0 || other.call() == 0 || call() == other.call());
  }

  /**
   * What tells one end of a call from the others of its node; 0 if that is unknown. A server's is
   * the time at which its request came.
   */
  public long call() {
    return mark == Mark.WRITE ? requestClock() : number("offset");
  }

  /** Of a read: whether its age shows that it was written before a time. */
  public boolean wasWrittenBefore(long time) {
    long writtenBy = JournalAge.writtenBy(record.clock, number("age"));
    return writtenBy < record.clock && writtenBy < time;
  }

  /** Adds the keys by which a question may find it. */
  public void addKeys(LongList keys) {
    boolean read = isUnstampedRead(record) || isRepeatedRead(record.type);
    if (position != 0 && (read || mark == Mark.PLACED || mark == Mark.CONFIRMED)) {
      keys.add(positionKey(position));
    }
    if (mark == Mark.CONFIRMED) {
      keys.add(outcomeKey(record.previous));
    } else if (mark == Mark.PLACED || mark == Mark.ANSWERED) {
      keys.add(outcomeKey(record.cause));
    }
    if (read && transport != Transport.JOURNAL) {
      keys.add(readsKey(transport));
    } else if (mark == Mark.PLACED
        ? leavesExit()
        : mark == Mark.WRITE && transport != Transport.KAFKA) {
      keys.add(exitsKey(transport));
    }
  }

  /** Finds the reads of a position, and the placings and confirmations of its writes. */
  public static long positionKey(long position) {
    return Keys.combine(position, 1);
  }

  /** Finds the placing of a write, or the confirmation after a {@code persists}. */
  public static long outcomeKey(long record) {
    return Keys.combine(Keys.code(record), 2);
  }

  /** Finds all reads that a write to this transport may fit. */
  public static long readsKey(Transport transport) {
    return Keys.combine(Keys.code(Channels.of(transport, null)), 3);
  }

  /** Finds all exits that a read may fit. For Kafka, it finds their placings. */
  public static long exitsKey(Transport transport) {
    return Keys.combine(Keys.code(Channels.of(transport, null)), 4);
  }

  public long number(String field) {
    return value(field) instanceof Long number ? number : 0;
  }

  private long code(String field) {
    Object value = value(field);
    long code = Keys.code(value);
    return value == null || code == Keys.code(0) || code == Keys.UNREADABLE ? 0 : code;
  }

  private @Nullable Object value(String field) {
    int at = record.type.fields().indexOf(field);
    return at < 0 ? null : values[at + 1];
  }
}
