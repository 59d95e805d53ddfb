package io.causeline.recorder;

import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.ring.Payload;
import io.causeline.recorder.ring.Ring;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * How an {@link EventWriter} makes its records: the code, and all that one plan fixes for one role
 * and one class of message.
 *
 * <p>The compiler trusts a record's fields, and those marked as stable. So where the recipe is a
 * constant, each method below becomes straight code with the header, the ring's addresses and the
 * fields' offsets in it. Keep what they call free of loops over the plan.
 *
 * @param kind its place in {@link RecordKind}, as a slot's header has it
 */
@SuppressWarnings("ReferenceEquality") // Each plan has one recording.
record Recipe(
    RecordWriter recordWriter,
    Recording recording,
    Reading reading,
    int kind,
    boolean watched,
    boolean stepsCount,
    boolean noRules) {
  private static final int STEP = RecordKind.STEP.ordinal();
  private static final int ASIDE = RecordKind.ASIDE.ordinal();

  @SuppressWarnings("EnumOrdinal")
  static Recipe of(RecordWriter writer, Recording recording, Reading reading, RecordKind kind) {
    return new Recipe(
        writer,
        recording,
        reading,
        kind.ordinal(),
        reading.watched(),
        kind == RecordKind.STEP && reading.role.stepsCount,
        recording.appliedPlan().noRules);
  }

  @ForceInline
  boolean begin(
      OpenStep step, ActorState actor, Object message, long id, long bits, boolean tentative) {
    if (!enter(step, actor, id, bits)) {
      return false;
    }
    long previous = actor.latest;
    Payload packed = pack(step, actor, reading, message, tentative ? OpenStep.UNDECIDED : 0);
    long news = stepsCount ? actor.newsAfter(previous) : 0;
    if (news != 0) {
      packed.endWithDate(-news);
    }
    long header = reading.headerBits() | kind | (news == 0 ? 0 : Ring.DATED);
    long heard = kind == STEP ? Stamp.clock(bits) : ActorState.HEARD_NOW;
    if (!put(step, actor, reading, header, watched, id, bits, heard)) {
      return false;
    }
    step.beforeStep = previous;
    step.heldWord = tentative ? packed.words[0] : 0;
    step.head = actor.latest;
    return true;
  }

  @ForceInline
  boolean goOnInStep(OpenStep step, ActorState actor, long id, long bits) {
    if (!watched || !actor.isStillAtWriteOf(id) || !enter(step, actor, id, bits)) {
      return false;
    }
    step.heldWord = 0;
    step.head = id;
    // If the send has no record after all, it must not show the time of the write.
    step.sends = Stamp.INDEX_MAX;
    return true;
  }

  @ForceInline
  boolean send(OpenStep step, ActorState actor, Object message, int site) {
    if (!isCurrent(step)) {
      return false;
    } else if (watched) {
      Reading located = recordWriter.located(recording.registration(), reading, site);
      pack(step, actor, located, message, 0);
      return putWithin(step, actor, located, kind, true, ActorState.HEARD_NOTHING);
    } else if (step.sends == Stamp.INDEX_MAX) {
      return false;
    }
    Reading line = recordWriter.asideBefore(recording.registration(), reading, site);
    if (line != null && !putLine(step, actor, line, site)) {
      return false;
    }
    step.sends++;
    return true;
  }

  @DontInline
  private boolean putLine(OpenStep step, ActorState actor, Reading line, int site) {
    pack(step, actor, line, null, 0);
    boolean done = putWithin(step, actor, line, ASIDE, false, ActorState.HEARD_NOTHING);
    if (!done) {
      reading.sources().refund(site);
    }
    return done;
  }

  @ForceInline
  boolean markWriting(OpenStep step, ActorState actor, JournalState state) {
    if (!isCurrent(step)) {
      return false;
    }
    recordWriter.ties.hostEntity();
    if (!noRules) {
      Reading.packJournalState(state, pack(step, actor, reading, null, 0));
      if (!putWithin(step, actor, reading, kind, watched, ActorState.HEARD_NOW)) {
        return false;
      }
    }
    actor.noteWriting(step.head);
    return true;
  }

  @ForceInline
  private boolean isCurrent(OpenStep step) {
    return recordWriter.recording() == recording && step.recording == recording;
  }

  /** Whether the actor can go on from this stamp, with nothing more to record about it. */
  @ForceInline
  private boolean enter(OpenStep step, ActorState actor, long id, long bits) {
    Registration node = recording.registration();
    long sentAt = Stamp.clock(bits);
    if (recordWriter.recording() != recording
        || actor.generation != node.generation()
        || !Stamp.isRecord(id)
        || !RecordWriter.isBelieved(node, id, sentAt, actor.clock)
        || RecordWriter.isOldElsewhere(node, id, sentAt)) {
      return false;
    }
    if (step.recording != recording) {
      step.use(recording);
    }
    step.own = true;
    return true;
  }

  /**
   * Packs the part of a record whose length varies.
   *
   * @param named the reading, or one of the same role that has a source line
   * @param message null if the record has none of its fields
   */
  @ForceInline
  private Payload pack(
      OpenStep step, ActorState actor, Reading named, @Nullable Object message, int holding) {
    Payload packed = step.payload;
    packed.holding = holding;
    named.packDefinition(packed);
    reading.packActor(actor, packed);
    if (message != null) {
      reading.packFields(message, packed);
    }
    return packed;
  }

  /** For a record that the step's head causes. */
  @ForceInline
  private boolean putWithin(
      OpenStep step, ActorState actor, Reading named, int as, boolean isNamed, long heard) {
    long bits = Stamp.tick(0, Stamp.OWN);
    return put(step, actor, named, named.headerBits() | as, isNamed, step.head, bits, heard);
  }

  /**
   * As {@link Slots#write}, for what has been packed, in the actor's own order.
   *
   * @param heard as for {@link ActorState#hear}
   */
  @ForceInline
  private boolean put(
      OpenStep step,
      ActorState actor,
      Reading named,
      long header,
      boolean isNamed,
      long cause,
      long causeBits,
      long heard) {
    Registration node = recording.registration();
    Ring ring = node.ring();
    Payload packed = step.payload;
    // A class loader may have run, and its hooks have taken the step over.
    long position = step.own ? ring.claim(packed, isNamed) : Ring.FULL;
    if (position == Ring.FULL) {
      return false;
    }
    long number = actor.step + (kind == STEP ? 1 : 0);
    long clock;
    long record;
    try {
      actor.hear(actor.latest, heard);
      long filled = Slots.fill(ring, position, actor, number, cause, actor.latest, packed);
      record = Stamp.record(node.node(), ring.seqOf(position));
      clock = node.clock().notBefore(Math.max(actor.clock, Stamp.clock(causeBits)));
      ring.publish(position, Stamp.tick(clock, Stamp.index(causeBits)), header | filled);
    } catch (StackOverflowError e) {
      synchronized (ring.unfilled) {
        ring.unfilled.positions[ring.unfilled.count] = position;
        ring.unfilled.words[ring.unfilled.count++] = packed.at;
      }
      ring.abandonUnfilled();
      throw e;
    }
    if (packed.defines) {
      named.noteKnownToSender();
    }
    recordWriter.holdIfExited();
    if (kind == STEP) {
      step.heldAt = position;
      actor.step = number;
    }
    step.sends = 0;
    actor.latest = record;
    actor.clock = clock;
    return true;
  }
}
