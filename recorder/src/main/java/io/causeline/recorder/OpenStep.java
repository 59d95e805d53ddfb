package io.causeline.recorder;

import static java.util.Objects.requireNonNull;

import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.ring.Hold;
import io.causeline.recorder.ring.Payload;
import io.causeline.recorder.ring.Ring;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The step that a thread is in, while {@link EventWriter}s make its records.
 *
 * <p>A call that returns false has recorded nothing. The caller then makes the same call of the
 * {@link Recorder}, after {@link #handOver} if a step has begun. {@code OpenStepTest} demands the
 * same bytes of both paths.
 */
public abstract class OpenStep {
  static final int UNDECIDED = Hold.OPEN | Hold.TENTATIVE;

  // As in an Activity. The latest record and the clock are the actor's own.
  long head;
  int sends;

  // As in a HeldRecord. The word is 0 unless the step is tentative.
  long heldWord;
  long heldAt;
  long beforeStep;

  /** False once the step is handed over. */
  boolean own;

  @Nullable Recording recording;
  Payload payload = new Payload();
  private @Nullable Ring ring;

  /** Whether the runtime lets an {@link EventWriter} take messages of this one's class. */
  public abstract boolean isOrdinary(Object message);

  /** As {@link Recorder#step} or {@link Recorder#holdStep}. */
  @ForceInline
  public final boolean beginStep(
      Recorder recorder, ActorState actor, Object message, long id, long bits, boolean tentative) {
    EventWriter writer = writerOf(recorder, actor, message, RecordKind.STEP);
    return writer != null && writer.begin(this, actor, message, id, bits, tentative);
  }

  /** As {@link Recorder#enter} after a write, with the record that the first send would make. */
  protected final boolean beginAfterWrite(Recorder recorder, ActorState actor, long id, long bits) {
    EventWriter writer = writerOf(recorder, actor, BuiltIn.PERSISTED, RecordKind.ASIDE);
    return writer != null && writer.begin(this, actor, BuiltIn.PERSISTED, id, bits, false);
  }

  /** As {@link Recorder#journal} for {@link Mark#WRITING}, in a step that is not tentative. */
  protected final boolean markWriting(Recorder recorder, ActorState actor, JournalState state) {
    EventWriter writer = writerOf(recorder, actor, state, RecordKind.ASIDE);
    return writer != null && writer.markWriting(this, actor, state);
  }

  /** Null unless a writer takes the actor's sends of this class. It records nothing. */
  @ForceInline
  protected final @Nullable EventWriter writerOfSend(
      Recorder recorder, ActorState actor, Object message) {
    return writerOf(recorder, actor, message, RecordKind.SEND);
  }

  /** As {@link Recorder#send} of any {@link BuiltIn} message. No rule names one. */
  @ForceInline
  @SuppressWarnings("ReferenceEquality") // Each plan has one.
  protected final boolean sendBuiltIn(Recorder recorder) {
    if (recorder.recordWriter.recording() != recording || sends == Stamp.INDEX_MAX) {
      return false;
    }
    sends++;
    return true;
  }

  protected final boolean isTentative() {
    return heldWord != 0;
  }

  /** As {@link Recorder#settleStep}, for a tentative step whose message was handled. */
  @ForceInline
  public final boolean confirmStep() {
    if (!changeHeld(heldWord & ~UNDECIDED)) {
      return false;
    }
    heldWord = 0;
    return true;
  }

  /** As {@link HeldRecord#presumeHandled}. A step must be presumed handled when it is confirmed. */
  public final boolean presumeHandled(boolean handled) {
    long next = Hold.withdrawnUnless(handled, heldWord);
    if (!isTentative() || !changeHeld(next)) {
      return false;
    }
    heldWord = next;
    return true;
  }

  @DontInline
  private boolean changeHeld(long next) {
    Ring in = requireNonNull(ring);
    return !in.isTaken(heldAt) && in.replace(heldAt, heldWord, next);
  }

  /** With the actor's latest record, the stamp of its latest send. */
  protected final long sentBits(ActorState actor) {
    return Stamp.tick(actor.clock, sends);
  }

  /** With {@link #stepBits}, the stamp that {@link Recorder#mark} would leave. */
  protected final long stepId() {
    return head;
  }

  protected static long stepBits(ActorState actor) {
    return Stamp.tick(actor.clock, Stamp.OWN);
  }

  /** Makes a call that is under way record nothing, where there is no step to hand over. */
  protected final void giveUp() {
    own = false;
  }

  /** Saves the context, and leaves it and the hold as the recorder's own calls would have. */
  public final void handOver(Context context, ActorState actor, @Nullable HeldRecord hold) {
    if (own) {
      context.push();
      own = false;
    }
    Registration node = requireNonNull(recording).registration();
    Activity activity = Recorder.enter(context, actor);
    activity.head = head;
    activity.latest = actor.latest;
    activity.clock = actor.clock;
    activity.sends = sends;
    activity.generation = node.generation();
    if (isTentative()) {
      requireNonNull(hold).begin(node, heldAt, heldWord, beforeStep);
    }
  }

  @DontInline
  final void use(Recording current) {
    recording = current;
    ring = current.registration().ring();
    payload = new Payload();
  }

  @ForceInline
  private @Nullable EventWriter writerOf(
      Recorder recorder, ActorState actor, Object message, RecordKind kind) {
    RoleReader role = actor.reader;
    if (role == null) {
      return null;
    }
    EventWriter known = role.knownWriter(message, kind);
    return known != null ? known : admit(recorder.recordWriter, role, message, kind);
  }

  /** A class's first message is admitted too, so that every test reaches the writers. */
  @DontInline
  private @Nullable EventWriter admit(
      RecordWriter recordWriter, RoleReader role, Object message, RecordKind kind) {
    Recording current = recordWriter.recording();
    if ((kind != RecordKind.ASIDE && !isOrdinary(message))
        || current == null
        || role.appliedPlan != current.appliedPlan()
        || role.kindOpen) {
      return null;
    }
    Reading reading =
        switch (kind) {
          case STEP -> role.receive(message);
          case SEND -> role.send(message);
          default ->
              message instanceof BuiltIn ? role.aside(message) : role.mark(Mark.WRITING, true);
        };
    // A full ring would make a rule's method run twice.
    if (reading.callsMethod) {
      return null;
    }
    EventWriter writer = reading.writer;
    if (writer == null) {
      writer = EventWriter.of(Recipe.of(recordWriter, current, reading, kind), message);
      reading.writer = writer;
    }
    role.place(writer, message, kind);
    return writer;
  }
}
