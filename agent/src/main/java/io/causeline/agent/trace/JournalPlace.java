package io.causeline.agent.trace;

import io.causeline.recorder.JournalState;
import io.causeline.wire.JournalMark;
import io.causeline.wire.Keys;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * How far one persistent actor has come in its journal. By its marks the monitors put a recovery
 * after the write that it read, and tell one journal from another.
 */
final class JournalPlace {
  /** Some of the writes that this JVM has had confirmed, for recoveries that name no writer. */
  private static final @Nullable Written[] WRITTEN = new Written[1 << 14];

  private record Written(long store, JournalState state) {}

  /** A snapshot names no writer, so the time that its store gave it stands for one. */
  private record Snapshot(long number, JournalState state, long savedAt) {}

  private static final String SNAPSHOT_LOADED = "persistence.SnapshotProtocol$LoadSnapshotResult";

  /** A journal that gives an earlier timestamp does not count milliseconds since 1970. */
  private static final long DATES_BEGIN = 1_000_000_000_000L;

  private final long id;
  private final long store;

  /** Durable state has no writers of its own. */
  private final long ownWriter = ThreadLocalRandom.current().nextLong() | 1;

  private long number;
  private long writer;

  /** When the event that it has recovered was written, by a wall clock; 0 if that is unknown. */
  private long writtenAt;

  private boolean recovering = true;

  /** The last that it loaded or saved. The store's thread sets it too. */
  private volatile @Nullable Snapshot snapshot;

  /** Whether it has come to its number by that snapshot, and has read or written no event since. */
  private boolean isAtSnapshot;

  /**
   * Events and durable state never share a store. Two plugins may, so the marks leave the plugin
   * out, and it only says whose writer a recovery may borrow.
   */
  JournalPlace(String persistenceId, boolean ofState, long store) {
    id = Keys.combine(Keys.code(ofState ? "state" : "events"), Keys.code(persistenceId));
    this.store = store;
  }

  /** Takes a journal's or snapshot store's reply. Returns whether it has recovered more by it. */
  boolean read(Object reply) {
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
  boolean readsOn() {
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

  /** Notes an event that it is about to write. A number is used again after a rejection. */
  void write(Object event) {
    number = numberOf(event);
    writer = writerOf(event);
    isAtSnapshot = false;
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
    WRITTEN[slotOf(state.state())] = new Written(store, state);
  }

  /** Records a mark of where it is, unless the journal has nothing of it. */
  void mark(Frame frame, JournalMark mark) {
    Snapshot last = snapshot;
    if (last != null && (mark == JournalMark.LEAVING ? last.number == number : isAtSnapshot)) {
      mark(frame, mark, last.state, last.savedAt);
    }
    if (number > 0 && !isAtSnapshot) {
      mark(frame, mark, state(), writtenAt);
    }
  }

  private static void mark(Frame frame, JournalMark mark, JournalState at, long writtenAt) {
    boolean isDated = mark == JournalMark.RECOVERED && writtenAt > DATES_BEGIN;
    long age = isDated ? Math.max(1, System.currentTimeMillis() - writtenAt) : 0;
    Node.recorder().journal(frame.context, mark, new JournalState(at.state(), at.writer(), age));
  }

  private long stateAt(long sequenceNumber) {
    return Keys.combine(id, Keys.code(sequenceNumber));
  }

  private JournalState state() {
    long state = stateAt(number);
    Written known = writer == 0 ? WRITTEN[slotOf(state)] : null;
    return known != null && known.store == store && known.state.state() == state
        ? known.state
        : new JournalState(state, writer);
  }

  private int slotOf(long state) {
    return (int) Keys.combine(store, state) & (WRITTEN.length - 1);
  }

  private static long numberOf(Object eventOrSnapshot) {
    return (Long) Reflect.call(eventOrSnapshot, "sequenceNr");
  }

  private static long writerOf(Object event) {
    String uuid = (String) Reflect.call(event, "writerUuid");
    return uuid.isEmpty() ? 0 : Keys.code(uuid) | 1;
  }
}
