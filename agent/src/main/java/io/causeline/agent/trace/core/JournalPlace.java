package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Address;
import io.causeline.agent.trace.ConfirmedWrites;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.recorder.JournalState;
import io.causeline.wire.JournalAge;
import io.causeline.wire.Keys;
import io.causeline.wire.Mark;
import io.causeline.wire.WriteOutcome;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * How far one persistent actor has come in its journal. By its marks the monitors put a recovery
 * after the write that it read, and tell one journal from another.
 */
public final class JournalPlace {
  /** A store that gives an earlier timestamp does not count milliseconds since 1970. */
  private static final long DATES_BEGIN = 1_000_000_000_000L;

  /** A snapshot names no writer, so the time that its store gave it stands for one. */
  private record Snapshot(long number, JournalState state, long savedAt) {}

  private static final String SNAPSHOT_LOADED = "persistence.SnapshotProtocol$LoadSnapshotResult";

  final boolean ofState;
  private final long id;

  /** Stands for its store and persistence id in this JVM. */
  private final long store;

  /** Durable state has no writers of its own. */
  private final long ownWriter = ThreadLocalRandom.current().nextLong() | 1;

  private long number;
  private long writer;
  private @Nullable String lastUuid;
  private long lastUuidsCode;

  /** When the event that it has recovered was written, by a wall clock; 0 if that is unknown. */
  private long writtenAt;

  private boolean recovering = true;
  private @Nullable AwaitedWrites awaited;

  /** The last that it loaded or saved. The store's thread sets it too. */
  private volatile @Nullable Snapshot snapshot;

  /** Whether it has come to its number by that snapshot, and has read or written no event since. */
  private boolean isAtSnapshot;

  /**
   * Events and durable state never share a store. Two plugins may, so the marks leave the plugin
   * out, and it only says whose writer a recovery may borrow.
   */
  public JournalPlace(String persistenceId, boolean ofState, long store) {
    this.ofState = ofState;
    id = idCode(persistenceId, ofState);
    this.store = Keys.combine(store, Address.LOCAL_CODES.of(persistenceId));
  }

  /** The code by which a query names the event that it reads, as the writer's mark does. */
  public static long positionOfEvent(String persistenceId, long sequenceNumber) {
    return Keys.combine(idCode(persistenceId, false), Keys.code(sequenceNumber));
  }

  private static long idCode(String persistenceId, boolean ofState) {
    return Keys.combine(Keys.code(ofState ? "state" : "events"), Keys.code(persistenceId));
  }

  /** Takes a journal's or snapshot store's reply. Returns whether it has recovered more by it. */
  public boolean read(Object reply) {
    if (!recovering) {
      return false;
    }
    return switch (Framework.nameOf(reply.getClass())) {
      case "persistence.JournalProtocol$ReplayBatchResponse" ->
          read(Reflect.call(reply, "response"));
      case "persistence.JournalProtocol$ReplayedMessage" ->
          recover(Reflect.call(reply, "persistent"));
      case SNAPSHOT_LOADED -> {
        Object selected = Reflect.orNull(Reflect.call(reply, "snapshot"));
        if (selected != null) {
          snapshot = snapshotOf(Reflect.call(selected, "metadata"));
          number = numberOf(Reflect.call(selected, "metadata"));
          isAtSnapshot = true;
        }
        yield selected != null;
      }
      case "persistence.JournalProtocol$RecoverySuccess" -> {
        recovering = false;
        moveTo((Long) Reflect.call(reply, "highestSequenceNr"), 0);
        yield number > 0 && !isAtSnapshot;
      }
      default -> false;
    };
  }

  /** Whether a later mark will stand for what it has read so far. None does for a snapshot. */
  public boolean readsOn() {
    return recovering && !isAtSnapshot;
  }

  /** Returns false if it had come so far already. */
  boolean moveTo(long sequenceNumber, long by) {
    boolean moves = sequenceNumber > number;
    if (moves) {
      number = sequenceNumber;
      writer = by;
      writtenAt = 0;
      isAtSnapshot = false;
    }
    return moves;
  }

  private boolean recover(Object event) {
    boolean moves = moveTo(numberOf(event), writerOf(event));
    writtenAt = moves ? (Long) Reflect.call(event, "timestamp") : writtenAt;
    return moves;
  }

  /** The same for a revision of durable state that it writes itself. */
  boolean reviseTo(long revision) {
    return moveTo(revision, ownWriter);
  }

  /**
   * Records an event that it is about to write. A number is used again after a rejection.
   *
   * @param named whether a rule names a {@code persists} of its atomic write
   * @param last the last event of that write, if it has several
   */
  void write(Object event, boolean named, @Nullable Object last) {
    number = numberOf(event);
    writer = writerOf(event);
    isAtSnapshot = false;
    if (named && awaited == null) {
      awaited = new AwaitedWrites();
    }
    if (awaited != null) {
      awaited.add(
          Frames.current().top(), number, state(), last == null ? 0 : stateAt(numberOf(last)));
    } else if (number > 0) {
      PersistenceLane.markWriting(state());
    } else {
      Frames.current().top().activation.open();
    }
  }

  boolean awaitsWrites() {
    return awaited != null;
  }

  /** How many awaited events follow this one in its atomic write. */
  int awaitedAfter(long sequenceNumber) {
    return awaited == null ? 0 : awaited.countAfter(sequenceNumber);
  }

  public boolean isRecovering() {
    return recovering;
  }

  boolean isWriterOf(Object event) {
    return writer == writerOf(event);
  }

  long lastNumber() {
    return number;
  }

  /** Records what became of the awaited events up to this number. */
  void settleThrough(Frame frame, long sequenceNumber, WriteOutcome outcome) {
    if (awaited != null) {
      awaited.settleThrough(frame, sequenceNumber, outcome);
      awaited = awaited.isEmpty() ? null : awaited;
    }
  }

  /** Records that it will hear of none of its writes any more. */
  void leaveWrites(Frame frame) {
    settleThrough(frame, Long.MAX_VALUE, WriteOutcome.UNKNOWN);
  }

  /** Notes, on the store's thread, that it is about to save a snapshot. Returns that state. */
  JournalState save(Object metadata) {
    Snapshot before = snapshot;
    Snapshot saved = snapshotOf(metadata);
    snapshot = saved;
    // Of two in one millisecond, a recovery may have read only the first.
    return saved.equals(before) ? new JournalState(saved.state.state(), 0) : saved.state;
  }

  private Snapshot snapshotOf(Object metadata) {
    long at = numberOf(metadata);
    long savedAt = (Long) Reflect.call(metadata, "timestamp");
    long state = Keys.combine(stateAt(at), Keys.code(savedAt));
    return new Snapshot(at, new JournalState(state, state | 1), savedAt);
  }

  void confirm() {
    JournalState state = state();
    ConfirmedWrites.add(store, state.state(), state.writer());
  }

  /** Records a mark of where it is, unless the journal has nothing of it. */
  public void mark(Frame frame, Mark mark) {
    if (mark == Mark.LEAVING) {
      leaveWrites(frame);
    }
    Snapshot last = snapshot;
    if (last != null && (mark == Mark.LEAVING ? last.number == number : isAtSnapshot)) {
      mark(frame, mark, last.state, last.savedAt);
    }
    if (number > 0 && !isAtSnapshot) {
      mark(frame, mark, state(), writtenAt);
    }
  }

  private static void mark(Frame frame, Mark mark, JournalState at, long writtenAt) {
    long age = mark == Mark.RECOVERED ? ageOf(writtenAt) : 0;
    Node.recorder().journal(frame.context, mark, new JournalState(at.state(), at.writer(), age));
  }

  private long stateAt(long sequenceNumber) {
    return Keys.combine(id, Keys.code(sequenceNumber));
  }

  private JournalState state() {
    long state = stateAt(number);
    return new JournalState(state, writer != 0 ? writer : ConfirmedWrites.writerOf(store, state));
  }

  static long numberOf(Object eventOrSnapshot) {
    return Reflect.callLong(eventOrSnapshot, "sequenceNr");
  }

  @SuppressWarnings("ReferenceEquality") // An actor gives one string to all that it writes.
  private long writerOf(Object event) {
    String uuid = (String) Reflect.call(event, "writerUuid");
    if (uuid != lastUuid) {
      lastUuidsCode = writerCode(uuid);
      lastUuid = uuid;
    }
    return lastUuidsCode;
  }

  public static long writerCode(String uuid) {
    return uuid.isEmpty() ? 0 : Keys.code(uuid) | 1;
  }

  /** The {@link JournalAge} of a store's timestamp, or 0 if it is none. */
  public static long ageOf(long timestamp) {
    return timestamp > DATES_BEGIN
        ? JournalAge.of(timestamp, System.currentTimeMillis(), Node.recorder().now() / 1_000)
        : 0;
  }
}
