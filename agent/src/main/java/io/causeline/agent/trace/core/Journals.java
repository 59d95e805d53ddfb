package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Reflect;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.wire.Keys;
import io.causeline.wire.Mark;
import io.causeline.wire.Stamp;
import io.causeline.wire.Texts;
import io.causeline.wire.WriteOutcome;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Names the actors that are spawned under one persistence id and journal alike, and follows each
 * persistent actor's reads and writes.
 */
public final class Journals {
  private static final long THIS_JVM = ThreadLocalRandom.current().nextLong();

  /** The persistent actors that are running, by identity and home. */
  private static final Map<Long, TracedActor> LIVING = new ConcurrentHashMap<>();

  /** By a hash, the identities under which two actors have run at once. A clash costs a gap. */
  private static final boolean[] DOUBLED = new boolean[1 << 16];

  private record End(long identity, long clock) {}

  /** By a hash of the identity, the latest end of a persistent actor. */
  private static final AtomicReferenceArray<@Nullable End> ENDS =
      new AtomicReferenceArray<>(1 << 12);

  /** A request to save a snapshot, with the stamp of the step that made it. */
  private record Save(TracedActor traced, JournalPlace place, OwnCarrier asked) {}

  private Journals() {}

  /** Notes that the running actor is about to recover from this journal, which is an actor. */
  public static void recoverEvents(Object system, Object journal, String persistenceId) {
    Class<?> type = (Class<?>) Reflect.call(journal, "props", "actorClass");
    recover(system, Reflect.call(journal, "path", "name"), type, journal, persistenceId, false);
  }

  /** Notes that the running actor is about to recover from this store of durable state. */
  public static void recoverState(Object system, Object plugin, Object store, String id) {
    recover(system, plugin, store.getClass(), store, id, true);
  }

  /** Notes that the running actor is about to write these events, a Scala sequence. */
  public static void writing(Object events) {
    TracedActor traced = Lane.runningActor();
    JournalPlace place = traced == null ? null : traced.journal;
    if (place != null && traced != null) {
      List<Object> all = Reflect.elements(events);
      boolean anyNamed = traced.typed && HandlerEvents.isWritingNamed(traced);
      for (int at = 0; at < all.size() && !traced.typed; at++) {
        anyNamed |= isNamed(traced, all.get(at));
      }
      Object last = all.size() > 1 ? all.get(all.size() - 1) : null;
      for (Object event : all) {
        place.write(event, anyNamed, last);
      }
    }
  }

  private static boolean isNamed(TracedActor traced, Object event) {
    return Node.recorder()
        .watchesWrite(traced, HandlerEvents.untagged(Reflect.call(event, "payload")));
  }

  /** Notes that the running actor hears that the journal has rejected this event, or has failed. */
  public static void notWritten(Object event, WriteOutcome outcome) {
    Frame frame = Frames.current().top();
    JournalPlace place = placeOf(frame);
    if (place != null && place.isWriterOf(event)) {
      place.settleThrough(frame, JournalPlace.numberOf(event), outcome);
    }
  }

  /** Notes that the running actor makes this request to save a snapshot. */
  public static void askToSave(Holder request) {
    Frame frame = Frames.current().top();
    JournalPlace place = placeOf(frame);
    if (place != null && frame.traced != null) {
      OwnCarrier asked = new OwnCarrier();
      frame.sendBuiltIn(BuiltIn.CALLBACK, asked);
      request.causelineHold(new Save(frame.traced, place, asked));
    }
  }

  /**
   * Takes a snapshot's new metadata. If a store has made it for a request, it has the time by which
   * a recovery will know that snapshot. The actor may have gone on, so a continuation marks it.
   */
  public static void dated(Object metadata) {
    if (Frames.current().top().wrapped instanceof Holder request
        && request.causelineHeld() instanceof Save save) {
      request.causelineHold(null);
      Context context = new Context();
      Recorder recorder = Node.recorder();
      recorder.strand(context, save.traced, BuiltIn.CALLBACK, save.asked.record, save.asked.tick);
      recorder.journal(context, Mark.WRITING, save.place.save(metadata));
    }
  }

  /** Notes that the running actor has read this revision of its durable state. */
  public static void readRevision(long revision) {
    Frame frame = Frames.current().top();
    JournalPlace place = placeOf(frame);
    if (place != null && place.moveTo(revision, 0)) {
      frame.activation.markJournal(Mark.RECOVERED);
    }
  }

  /** Notes that it has made a state of this revision, which it will write if that is a new one. */
  public static void writingRevision(long revision) {
    Frame frame = Frames.current().top();
    JournalPlace place = placeOf(frame);
    if (place != null && place.reviseTo(revision)) {
      frame.activation.markJournal(Mark.WRITING);
      if (frame.traced != null && HandlerEvents.isWritingNamed(frame.traced)) {
        OpenWrites.begin(frame.traced);
      }
    }
  }

  private static @Nullable JournalPlace placeOf(Frame frame) {
    return frame.activation() == null || frame.traced == null ? null : frame.traced.journal;
  }

  /** Notes that an actor has stopped. */
  public static void end(TracedActor traced) {
    if (traced.identity != 0) {
      ENDS.set(slotOfEnd(traced.identity), new End(traced.identity, traced.clock));
      LIVING.remove(traced.identity ^ traced.home(), traced);
    }
  }

  /** False if no earlier incarnation of this persistent actor has stopped in this JVM. */
  public static boolean mayHavePredecessor(TracedActor traced) {
    return ENDS.get(slotOfEnd(traced.identity)) != null;
  }

  /**
   * Whether an actor of this identity has stopped since this one, which is in its set-up, began.
   */
  public static boolean hasOverlapped(TracedActor traced, long identity) {
    End end = ENDS.get(slotOfEnd(identity));
    return end != null && end.identity == identity && end.clock > Stamp.clock(traced.tick);
  }

  private static int slotOfEnd(long identity) {
    return (int) (identity >>> 32) & (ENDS.length() - 1);
  }

  private static void recover(
      Object system,
      Object plugin,
      Class<?> type,
      Object store,
      String persistenceId,
      boolean ofState) {
    Frame frame = Frames.current().top();
    Activation activation = frame.activation();
    TracedActor traced = frame.traced;
    if (activation == null || traced == null || traced.role != TracedActor.Role.APPLICATION) {
      return;
    }
    long journal = Keys.code(Reflect.call(system, "name") + "/" + plugin + "/" + type.getName());
    if (isInMemory(type)) {
      journal = Keys.combine(THIS_JVM, System.identityHashCode(store));
    }
    if (traced.journal != null) {
      traced.journal.leaveWrites(frame);
    }
    traced.journal = new JournalPlace(persistenceId, ofState, journal);
    if (traced.isEntity()) {
      return;
    }
    traced.findHome();
    ByteBuffer digest = ByteBuffer.wrap(Texts.sha256(persistenceId));
    long identity = Keys.combine(journal, digest.getLong()) | 1;
    int slot = (int) (identity >>> 48);
    // Steps are counted, and incarnations ordered, only if each has the identity for all its life.
    if (traced.identity == 0 && !traced.hasStepped()) {
      if (LIVING.putIfAbsent(identity ^ traced.home(), traced) == null) {
        activation.becomePersistent(identity, digest.getLong());
      } else {
        DOUBLED[slot] = true;
      }
    }
    if (traced.identity != identity || DOUBLED[slot]) {
      // It may recover what some actor wrote that the monitors do not take for the same one.
      activation.follow(Stamp.NONE, 0);
    }
  }

  private static boolean isInMemory(Class<?> store) {
    String name = store.getName().toLowerCase(Locale.ROOT);
    return name.contains("inmem") || name.contains("testkit");
  }
}
