package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.base.Sites;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.WriteOutcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Records what an actor has persisted, and what it has left unhandled. */
public final class HandlerEvents {
  /** The payload of a callback whose event has been recorded: the named ones that cause it. */
  private record Recorded(List<Long> causes) {}

  private HandlerEvents() {}

  /**
   * Notes what a typed actor is about to write: an event, a state, or a Scala sequence of events.
   */
  public static void writing(@Nullable Object value, boolean several, int site) {
    TracedActor traced = Lane.runningActor();
    if (traced != null) {
      traced.writing = value;
      traced.writingSeveral = several;
      traced.writingSite = site;
      traced.writeBegun = false;
    }
  }

  /** Notes that the running actor hands that to its journal or its store. */
  public static void writeBegun() {
    TracedActor traced = Lane.runningActor();
    if (traced != null) {
      traced.writeBegun = true;
    }
  }

  /** Notes a message to a typed actor that waits for a write. All of a write succeeds or fails. */
  public static void duringWrite(Object message) {
    TracedActor traced = Lane.runningActor();
    Object written = traced == null ? null : traced.writing;
    if (traced == null || written == null) {
      return;
    }
    if (MessageClasses.isJournalResponse(message)) {
      Object reply = Reflect.call(message, "msg");
      if (!MessageClasses.isConfirmation(reply)) {
        traced.writing = MessageClasses.isFailedWrite(reply) ? null : written;
        return;
      }
    } else if (!MessageClasses.isUpserted(message)) {
      return;
    }
    traced.writing = null;
    List<Object> events = traced.writingSeveral ? Reflect.elements(written) : List.of(written);
    long number = traced.journal == null ? 0 : traced.journal.lastNumber() - events.size();
    List<Long> records = null;
    for (Object event : events) {
      number++;
      if (traced.journal != null && leavesNoRecord(traced, traced.journal, event)) {
        traced.journal.confirm();
        continue;
      }
      long record =
          persisted(Frames.current().top(), event, number, events.size() == 1, traced.writingSite);
      if (record != Stamp.NONE) {
        records = records == null ? new ArrayList<>(events.size()) : records;
        records.add(record);
      }
    }
    OpenWrites.end(traced);
    if (records != null) {
      causeCallback(traced, events.size() == 1 ? List.of() : records);
    }
  }

  /**
   * The callback runs only when the journal has confirmed every event, and a snapshot may be stored
   * first. The events of one write are joined, since none of them causes another.
   */
  private static void causeCallback(TracedActor traced, List<Long> toJoin) {
    Frame frame = Frames.current().top();
    toJoin.forEach(record -> Node.recorder().joinPersists(frame.context, record));
    frame.activation.mark(traced.placeOfWrite());
  }

  private static boolean leavesNoRecord(TracedActor traced, JournalPlace journal, Object event) {
    return PersistenceLane.isBackAtWrite()
        && !journal.awaitsWrites()
        && MessageClasses.isApplications(event)
        && !Node.recorder().watchesWrite(traced, event);
  }

  /** Whether a rule names any of what a typed actor is writing. */
  static boolean isWritingNamed(TracedActor traced) {
    Object written = traced.writing;
    if (written == null) {
      return false;
    }
    return traced.writingSeveral
        ? Reflect.elements(written).stream()
            .anyMatch(it -> Node.recorder().watchesWrite(traced, it))
        : Node.recorder().watchesWrite(traced, written);
  }

  /** Notes that a classic actor's callback is about to run. One that only defers wrote nothing. */
  public static void callingBack(Carrier callback, int site) {
    Frame frame = Frames.current().top();
    if (frame.payload == null || !MessageClasses.isConfirmation(frame.payload)) {
      return;
    }
    if (callback.causelinePayload() instanceof Recorded earlier) {
      returnToPersists(frame, earlier.causes);
      return;
    }
    Object event = Reflect.call(frame.payload, "persistent");
    long number = JournalPlace.numberOf(event);
    JournalPlace journal = frame.traced == null ? null : frame.traced.journal;
    int more = journal == null ? 0 : journal.awaitedAfter(number);
    long record = persisted(frame, Reflect.call(event, "payload"), number, more == 0, site);
    if (more > 0) {
      recordRestOfWrite(frame, number, named(record), more, site);
      returnToPersists(frame, named(record));
    }
  }

  /**
   * A send with no record takes the causes of the actor's latest one. So a {@code persists} that
   * other records have followed can only cause it by way of a new record.
   */
  private static void returnToPersists(Frame frame, List<Long> records) {
    if (!records.isEmpty()) {
      TracedActor traced = Objects.requireNonNull(frame.traced);
      long tick = Stamp.tick(traced.clock, Stamp.OWN);
      Node.recorder().enter(frame.context, traced, BuiltIn.PERSISTED, records.get(0), tick);
      records.stream().skip(1).forEach(it -> Node.recorder().joinPersists(frame.context, it));
    }
  }

  private static List<Long> named(long record) {
    return record == Stamp.NONE ? List.of() : List.of(record);
  }

  /** The first confirmation of an atomic write proves all its events, before any callback runs. */
  private static void recordRestOfWrite(
      Frame frame, long first, List<Long> ofFirst, int count, int site) {
    Object actor = Objects.requireNonNull(frame.traced).instance();
    Iterator<?> callbacks = ((Collection<?>) Reflect.call(actor, "pendingInvocations")).iterator();
    callbacks.next();
    // A state machine waits for its last callback, and then does what the application has asked.
    boolean actsOnAll = Framework.isA(actor.getClass(), "persistence.fsm.PersistentFSM");
    List<Long> all = new ArrayList<>(ofFirst);
    for (int at = 1; at <= count; at++) {
      Carrier later = (Carrier) callbacks.next();
      long record = persisted(frame, Reflect.call(later, "evt"), first + at, false, site);
      all.addAll(named(record));
      Recorded recorded = new Recorded(actsOnAll && at == count ? all : named(record));
      later.causelineCarry(later.causelineRecord(), later.causelineTick(), recorded);
    }
  }

  /** Notes that the framework says so of the message in hand, which is named as it was sent. */
  public static void unhandled(@Nullable Object message) {
    Frame frame = Frames.current().top();
    Activation activation = frame.activation();
    if (activation != null && message != null) {
      Omissions.note(frame, EventKind.UNHANDLED, message);
    }
    if (activation != null
        && activation.isInStep()
        && frame.payload != null
        && message != null
        && MessageClasses.kindOf(MessageClasses.unwrap(message)) != MessageClasses.Kind.INTERNAL) {
      activation.leaveUnhandled();
    }
  }

  /** Returns the event's record, or {@link Stamp#NONE} if no rule names it. */
  private static long persisted(
      Frame frame, Object event, long number, boolean callsBackNext, int site) {
    long record = note(frame, EventKind.PERSIST, event, site);
    if (record != Stamp.NONE && callsBackNext) {
      Node.recorder().followPersists(frame.context, record);
    }
    if (frame.traced != null && frame.traced.journal != null) {
      frame.traced.journal.confirm();
      frame.traced.journal.settleThrough(frame, number, WriteOutcome.ONCE);
    }
    return record;
  }

  public static long note(Frame frame, EventKind event, Object message) {
    return note(frame, event, message, Sites.NONE);
  }

  private static long note(Frame frame, EventKind event, Object message, int site) {
    Omissions.note(frame, event, message);
    frame.open();
    return Node.recorder().note(frame.context, event, untagged(message), site);
  }

  static Object untagged(Object event) {
    boolean tagged =
        !MessageClasses.isApplications(event)
            && Framework.nameOf(event.getClass()).equals("persistence.journal.Tagged");
    return tagged ? Reflect.call(event, "payload") : event;
  }
}
