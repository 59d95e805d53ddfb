package io.causeline.recorder;

import static java.util.Objects.requireNonNull;

import io.causeline.recorder.fields.Reading;
import io.causeline.recorder.fields.RoleReader;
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
 * The recorder's short path: one thread's step, and that step's sends, while nothing is unusual.
 *
 * <p>A call that returns false has recorded nothing. The caller then makes the same call of the
 * {@link Recorder}, after {@link #handOver} if a step has begun. {@code ShortStepTest} demands the
 * same bytes of both paths.
 */
public abstract class ShortStep {
  private static final int STEP_FLAGS = RecordKind.STEP.ordinal();
  private static final int SEND_FLAGS = RecordKind.SEND.ordinal();
  private static final int ASIDE_FLAGS = RecordKind.ASIDE.ordinal();
  private static final int UNDECIDED = Hold.OPEN | Hold.TENTATIVE;

  /** Stands for the message of an aside that only gives a send its line. */
  private static final Object NO_MESSAGE = new Object();

  // As in an Activity.
  private long head;
  private long latest;
  private long clock;
  private int sends;
  private long sentAt;

  // As in a Hold. The word is 0 unless the step is tentative.
  private long heldWord;
  private long heldAt;
  private long beforeStep;

  /** False once the step is handed over. */
  private boolean own;

  private @Nullable Registration node;
  private @Nullable Payload payload;

  /** Whether the runtime lets messages of this one's class take the short path. */
  public abstract boolean isOrdinary(Object message);

  /** As {@link Recorder#step} or {@link Recorder#holdStep}. */
  @ForceInline
  public final boolean beginStep(
      Recorder recorder, ActorState actor, Object message, long id, long bits, boolean tentative) {
    Recording current = recorder.recordWriter.recording();
    RoleReader role = actor.reader;
    if (current == null || role == null || role.appliedPlan != current.appliedPlan()) {
      return false;
    }
    Reading reading = admitted(role.knownReceive(message), role, message, false);
    if (reading == null || !enter(current.registration(), actor, id, bits)) {
      return false;
    }
    heldWord = tentative ? UNDECIDED : 0;
    if (!write(recorder.recordWriter, STEP_FLAGS, actor, reading, message, id, Stamp.index(bits))) {
      return false;
    }
    head = latest;
    actor.step++;
    return true;
  }

  /** As {@link Recorder#enter}, with the record that the first send would make. */
  protected final boolean beginAside(
      Recorder recorder, ActorState actor, BuiltIn why, long id, long bits) {
    Recording current = recorder.recordWriter.recording();
    RoleReader role = actor.reader;
    if (current == null
        || role == null
        || role.appliedPlan != current.appliedPlan()
        || role.kindOpen
        || !enter(current.registration(), actor, id, bits)) {
      return false;
    }
    heldWord = 0;
    if (!write(
        recorder.recordWriter, ASIDE_FLAGS, actor, role.aside(why), why, id, Stamp.index(bits))) {
      return false;
    }
    head = latest;
    return true;
  }

  /**
   * In place of {@link #beginAside} after a write, for a send that will have its own record.
   *
   * @param way what {@link #wayToSend} gave
   */
  protected final boolean goOnInStep(
      Recorder recorder, ActorState actor, Object way, long id, long bits) {
    Recording current = recorder.recordWriter.recording();
    if (current == null
        || !((Reading) way).watched()
        || !actor.isStillAtWriteOf(id)
        || !enter(current.registration(), actor, id, bits)) {
      return false;
    }
    heldWord = 0;
    head = id;
    sends = Stamp.INDEX_MAX;
    return true;
  }

  @ForceInline
  private boolean enter(Registration in, ActorState actor, long id, long bits) {
    sentAt = Stamp.clock(bits);
    if (actor.generation != in.generation()
        || !Stamp.isRecord(id)
        || !RecordWriter.isBelieved(in, id, sentAt, actor.clock)
        || RecordWriter.isOldElsewhere(in, id, sentAt)) {
      return false;
    }
    use(in);
    latest = actor.latest;
    beforeStep = latest;
    clock = Math.max(actor.clock, sentAt);
    own = true;
    return true;
  }

  protected final boolean isTentative() {
    return heldWord != 0;
  }

  /** As {@link Recorder#settleStep}, for a tentative step whose message was handled. */
  @ForceInline
  public final boolean confirmStep() {
    Ring ring = requireNonNull(node).ring();
    if (ring.isTaken(heldAt) || !ring.replace(heldAt, heldWord, heldWord & ~UNDECIDED)) {
      return false;
    }
    heldWord = 0;
    return true;
  }

  /** As {@link Hold#presumeHandled}. A step must be presumed handled when it is confirmed. */
  public final boolean presumeHandled(boolean handled) {
    Ring ring = requireNonNull(node).ring();
    long next = Hold.withdrawnUnless(handled, heldWord);
    if (!isTentative() || ring.isTaken(heldAt) || !ring.replace(heldAt, heldWord, next)) {
      return false;
    }
    heldWord = next;
    return true;
  }

  /** As {@link Recorder#journal}, in a step that is not tentative. */
  @SuppressWarnings("ReferenceEquality") // Each plan comes with a new registration.
  protected final boolean mark(Recorder recorder, ActorState actor, Mark mark, JournalState state) {
    RecordWriter recordWriter = recorder.recordWriter;
    Recording current = recordWriter.recording();
    RoleReader role = actor.reader;
    if (current == null
        || current.registration() != node
        || role == null
        || role.appliedPlan != current.appliedPlan()) {
      return false;
    }
    recordWriter.ties.hostEntity();
    boolean done =
        role.appliedPlan.noRules
            || write(
                recordWriter, ASIDE_FLAGS, actor, role.mark(mark, true), state, head, Stamp.OWN);
    if (done && mark.writesJournal()) {
      actor.noteWriting(head);
    }
    return done;
  }

  /** As {@link #wayToSend}, for any {@link BuiltIn} message. No rule names one. */
  protected final @Nullable Object wayToSendBuiltIn(ActorState actor) {
    RoleReader role = actor.reader;
    return role == null ? null : role.bare;
  }

  /** Null unless {@link #send} takes messages of this class. It records nothing. */
  @ForceInline
  protected final @Nullable Object wayToSend(ActorState actor, Object message) {
    RoleReader role = actor.reader;
    return role == null ? null : admitted(role.knownSend(message), role, message, true);
  }

  /**
   * As {@link Recorder#send}, in a step that is not tentative.
   *
   * @param way what {@link #wayToSend} gave
   * @param site what {@link Context#site} would give
   */
  @ForceInline
  @SuppressWarnings("ReferenceEquality") // Each plan comes with a new registration.
  protected final boolean send(
      Recorder recorder, ActorState actor, Object message, Object way, int site) {
    Reading reading = (Reading) way;
    RecordWriter recordWriter = recorder.recordWriter;
    Recording current = recordWriter.recording();
    if (current == null
        || current.registration() != node
        || reading.role.appliedPlan != current.appliedPlan()) {
      return false;
    } else if (reading.watched()) {
      Reading located = recordWriter.located(current.registration(), reading, site);
      return write(recordWriter, SEND_FLAGS, actor, located, message, head, Stamp.OWN);
    } else if (sends == Stamp.INDEX_MAX) {
      return false;
    }
    Reading line = recordWriter.asideBefore(current.registration(), reading, site);
    if (line != null
        && !write(recordWriter, ASIDE_FLAGS, actor, line, NO_MESSAGE, head, Stamp.OWN)) {
      reading.sources().refund(site);
      return false;
    }
    sends++;
    return true;
  }

  /** With {@link #sentBits}, the stamp of the latest send. */
  protected final long sentId() {
    return latest;
  }

  protected final long sentBits() {
    return Stamp.tick(clock, sends);
  }

  /** With {@link #stepBits}, the stamp that {@link Recorder#mark} would leave. */
  protected final long stepId() {
    return head;
  }

  protected final long stepBits() {
    return Stamp.tick(clock, Stamp.OWN);
  }

  /** Makes a call that is under way record nothing, where there is no step to hand over. */
  protected final void giveUp() {
    own = false;
  }

  /** Saves the context, and leaves it and the hold as the recorder's own calls would have. */
  public final void handOver(Context context, ActorState actor, @Nullable Hold hold) {
    if (own) {
      context.push();
      own = false;
    }
    Activity activity = Recorder.enter(context, actor);
    activity.head = head;
    activity.latest = latest;
    activity.clock = clock;
    activity.sends = sends;
    activity.generation = requireNonNull(node).generation();
    if (isTentative()) {
      requireNonNull(hold).begin(node, heldAt, heldWord, beforeStep);
    }
  }

  /** The message's reading, or null if it cannot take the short path. */
  @ForceInline
  private @Nullable Reading admitted(
      @Nullable Reading known, RoleReader role, Object message, boolean sent) {
    return known != null && known.takesShortPath ? known : admit(role, message, sent);
  }

  /** A class's first message is admitted too, so that every test reaches the short path. */
  @DontInline
  private @Nullable Reading admit(RoleReader role, Object message, boolean sent) {
    if (!isOrdinary(message) || role.kindOpen) {
      return null;
    }
    Reading reading = sent ? role.send(message) : role.receive(message);
    if (reading.callsMethod) {
      return null;
    }
    if (!reading.takesShortPath) {
      reading.takesShortPath = true;
    }
    return reading;
  }

  @ForceInline
  @SuppressWarnings("ReferenceEquality") // To store a reference costs more than to compare it.
  private void use(Registration in) {
    if (node != in) {
      node = in;
      payload = new Payload();
    }
  }

  /** As {@link Ring#write}, for a record in the actor's own order. */
  @DontInline
  @SuppressWarnings("ReferenceEquality") // The stand-in for no message is known by its identity.
  private boolean write(
      RecordWriter recordWriter,
      int kind,
      ActorState actor,
      Reading reading,
      Object message,
      long cause,
      int causeIndex) {
    Payload packed = requireNonNull(payload);
    packed.holding = (int) heldWord;
    reading.packActor(actor, packed);
    if (kind == ASIDE_FLAGS) {
      Reading.packJournalState(message, packed);
    } else {
      reading.packFields(message, packed);
    }
    long news = kind == STEP_FLAGS && reading.role.stepsCount ? actor.newsAfter(latest) : 0;
    if (news != 0) {
      packed.endWithDate(-news);
    }
    Registration in = requireNonNull(node);
    Ring ring = in.ring();
    // A class loader may have run, and its hooks have taken the step over.
    long position = own ? ring.claim(packed, reading) : Ring.FULL;
    if (position == Ring.FULL) {
      return false;
    }
    try {
      if (kind == STEP_FLAGS) {
        actor.hear(latest, sentAt);
      } else if (kind == ASIDE_FLAGS && message != NO_MESSAGE) {
        actor.hear(latest, ActorState.HEARD_NOW);
      }
      long step = actor.step + (kind == STEP_FLAGS ? 1 : 0);
      long header = ring.fill(position, actor, step, cause, latest, packed);
      header |= reading.headerBits() | kind | (news == 0 ? 0 : Ring.DATED);
      if (heldWord != 0) {
        heldWord = packed.words[0];
        heldAt = position;
      }
      latest = Stamp.record(in.node(), ring.seqOf(position));
      sends = 0;
      clock = in.clock().notBefore(clock);
      ring.publish(position, Stamp.tick(clock, causeIndex), header);
    } catch (StackOverflowError e) {
      synchronized (ring.unfilled) {
        ring.unfilled.positions[ring.unfilled.count] = position;
        ring.unfilled.words[ring.unfilled.count++] = packed.at;
      }
      ring.abandonUnfilled();
      throw e;
    }
    if (packed.defines) {
      reading.noteKnownToSender();
    }
    recordWriter.holdIfExited();
    actor.latest = latest;
    actor.clock = clock;
    return true;
  }
}
