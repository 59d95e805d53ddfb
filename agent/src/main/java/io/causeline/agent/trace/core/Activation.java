package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.MessageClasses.Kind;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.Stashed;
import io.causeline.agent.trace.Systems;
import io.causeline.agent.trace.core.Frame.Mode;
import io.causeline.agent.trace.core.Frame.Relays;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.HeldRecord;
import io.causeline.recorder.base.Sites;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.EventKind;
import io.causeline.wire.Mark;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * An actor's turn on a thread, and what has been recorded of it so far.
 *
 * <p>A step may yet turn out to be none: its message may be stashed, or be a timer's that is stale.
 * It is certain at its first send or its end. {@link Opening} has its record until then.
 */
public final class Activation {
  /** The thread that a root names when the framework made the message. */
  public static final String FRAMEWORK_THREAD = "(framework)";

  /** Bounds the memory of a handler that reads on and on, and never sends. */
  private static final int POSTPONED_MAX = 100_000;

  private enum Owed {
    NOTHING,
    START,
    STEP,
    /** A step, if the framework goes on to hand the actor a message. */
    STEP_IF_DELIVERED,
    /** How far the actor has recovered, if it sends before it has recovered all. */
    RECOVERY
  }

  private final Frame frame;
  private final Opening opening;
  private Owed owed = Owed.NOTHING;
  private boolean inStep;
  private boolean failed;

  /** Whether the step has left its message unhandled. Several hooks may say so. */
  private boolean leftUnhandled;

  /** Whether persistence has a command that it has yet to hand to the handler. */
  private boolean awaitsHandler;

  /** The object that the handler was given, which an adapter may have made from the payload. */
  private @Nullable Object delivered;

  /** The latest message that an interceptor has made from that one. It may make several. */
  private @Nullable Object intercepted;

  /** Where the current message waits, if it has been stashed. */
  private @Nullable Carrier stashed;

  /** What waits there in its place, if an interceptor made it. */
  private @Nullable Object stashedAs;

  /**
   * The place from which the current message was unstashed. For {@link #afterUnstash}, it is left
   * with the step's mark and no payload, or else with the message's next place as its payload.
   */
  private @Nullable Carrier resumed;

  private boolean stoppedByUnstashed;

  /** Whether a function of the application's sees what the handler unstashes. */
  public boolean wrapsUnstashed;

  /** The line of the {@code pipeToSelf} whose result is being made into a message. */
  private int pipedAt;

  /** See {@link #postpone}. */
  private @Nullable List<Runnable> postponed;

  public Activation(Frame frame) {
    this.frame = frame;
    opening = new Opening(frame);
  }

  /** Notes the message that the handler is about to get. */
  public void deliver(Object message) {
    if (message != delivered) {
      deliverOther(message);
    }
  }

  @DontInline
  private void deliverOther(Object message) {
    Kind kind = MessageClasses.kindOf(message);
    if (kind == Kind.INTERNAL && (mayBeNoStep() || owed == Owed.STEP_IF_DELIVERED)) {
      // A durable state's store replies through an adapter.
      enterForMessage();
    } else if (owed != Owed.STEP_IF_DELIVERED) {
      delivered = message;
    } else if (kind != Kind.TIMER) {
      beginStepInPlaceOfSent(message);
    }
  }

  /** Notes what a behavior gets, which an interceptor may have made from the message in hand. */
  public void interpret(Object message) {
    if (message != delivered && inStep) {
      intercepted = message;
    }
  }

  /** Notes that persistence has taken the message as a command, or has now handed it on. */
  public void awaitHandler(boolean awaits) {
    awaitsHandler = awaits;
    if (owed == Owed.STEP && stashed == null) {
      opening.presumeHandled(!awaits);
    }
  }

  /** Notes that the handler puts a message in a stash, where {@code place} will hold it. */
  public void stash(Object message, Carrier place) {
    Object content = MessageClasses.unwrap(message);
    Kind kind = kindOf(content);
    if (kind == Kind.INTERNAL) {
      // What is no step may still have been sent by an actor, as a replicated event is.
      boolean inHand = content == frame.payload;
      place.causelineCarry(
          inHand ? frame.record : Stamp.NONE, inHand ? frame.tick : Stamps.NO_PAST, content);
    } else if (standsForCurrent(content)) {
      stashCurrent(place);
      stashedAs = stashed == null ? null : content;
    } else if (!(awaitsHandler && inStep)
        && !isCurrent(content)
        && (kind == Kind.APPLICATION || !inStep)) {
      frame.send(content, place);
    } else {
      stashCurrent(place);
    }
  }

  private boolean standsForCurrent(Object content) {
    return intercepted != null
        && content == MessageClasses.unwrap(intercepted)
        && !isCurrent(content)
        && owed == Owed.STEP
        && stashed == null;
  }

  /** Notes that the handler puts the message that it was given in a stash. */
  public void stashCurrent(Carrier place) {
    if (owed != Owed.STEP || stashed != null) {
      if (inStep) {
        frame.send(Objects.requireNonNull(frame.payload), place);
      }
    } else {
      opening.presumeHandled(false);
      Stamps.copy(frame, place);
      stashed = place;
      stashedAs = null;
      leaveFormerPlace(place);
    }
  }

  private void leaveFormerPlace(@Nullable Carrier next) {
    if (resumed != null) {
      resumed.causelineCarry(traced().record, traced().tick, next);
      resumed = null;
    }
  }

  /** Notes that no case fits the step's message. That is no event if it is then stashed. */
  public void leaveUnhandled() {
    if (!leftUnhandled) {
      leftUnhandled = true;
      if (owed != Owed.STEP || awaitsHandler) {
        HandlerEvents.note(frame, EventKind.UNHANDLED, Objects.requireNonNull(frame.payload));
      }
    }
  }

  /** Withdraws the step if its message is dropped unhandled, and says whether it did. */
  public boolean drop(Object message) {
    Object content = MessageClasses.unwrap(message);
    boolean dropped = mayBeNoStep() && (isCurrent(content) || standsForCurrent(content));
    if (dropped) {
      enterBetweenSteps();
    }
    return dropped;
  }

  /**
   * Withdraws the step if a supervisor has kept its message from the behavior. That is a child's
   * death notice, which the restart has waited for, so the actor stays after it.
   */
  public void leaveToSupervisor() {
    if (owesStep()) {
      enterForMessage();
      Node.recorder().mark(frame.context);
    }
  }

  /** Notes that the set-up runs again. The failure causes it, whatever it has waited for since. */
  public void restart() {
    if (owesStep()) {
      leaveToSupervisor();
      Node.recorder().join(frame.context, BuiltIn.SIGNAL, traced().record, traced().tick);
    }
    failed = false;
  }

  private boolean mayBeNoStep() {
    return owed == Owed.STEP && traced().mayStash;
  }

  /** Puts a stamp on {@code place} that names what the actor is doing, to come back to later. */
  public void mark(Carrier place) {
    open();
    Node.recorder().mark(frame.context);
    place.causelineCarry(frame.context.stampId(), frame.context.stampBits(), null);
  }

  public boolean isInStep() {
    return inStep;
  }

  /** Whether a record now would make a step of a message that may yet be stashed. */
  public boolean isUnsettled() {
    return owed == Owed.STEP;
  }

  /** Puts off a record until the step is confirmed or withdrawn, and says whether it did. */
  public boolean postpone(Runnable record) {
    if (!isUnsettled()) {
      return false;
    } else if (postponed == null) {
      postponed = new ArrayList<>();
    }
    return postponed.size() < POSTPONED_MAX && postponed.add(record);
  }

  private void recordPostponed() {
    List<Runnable> records = postponed;
    if (records != null) {
      postponed = null;
      records.forEach(Runnable::run);
    }
  }

  /** Whether the step in hand is stashed, and so has left nothing to come back to. */
  public boolean isPutAside() {
    return stashed != null;
  }

  /** Where to come back to after an unstashing. A step that is stashed has only its place there. */
  public Carrier beforeUnstash() {
    if (stashed != null) {
      return stashed;
    }
    OwnCarrier mark = new OwnCarrier();
    mark(mark);
    return mark;
  }

  /**
   * Comes back to the handler that has unstashed.
   *
   * @param stops whether the last message to be handled has asked for the actor's stop
   */
  public void afterUnstash(Carrier before, boolean stops) {
    settle();
    if (stops && !stoppedByUnstashed) {
      reached();
      stoppedByUnstashed = true;
    }
    Carrier own = before;
    while (own.causelinePayload() instanceof Stashed moved) {
      own = moved;
    }
    if (own instanceof Stashed waiting && waiting.causelinePayload() != null) {
      // Its message is still stashed, so it is a step only if it goes on to send.
      resume(waiting);
      resumed = null;
      stashCurrent(waiting);
    } else {
      returnTo(own, BuiltIn.SIGNAL);
    }
  }

  /** A handler that only stashes its message and stops has not handled it. */
  public void stopSelf() {
    if (stashed != null) {
      enterForMessage();
    }
  }

  /** If the actor stops itself, as for a poison pill, its end belongs to what it is doing now. */
  public void askToStop() {
    if (!stoppedByUnstashed) {
      reached();
    }
  }

  /** Comes back to what {@link #mark} named: it causes whatever is sent from here on. */
  public void returnTo(Carrier mark, BuiltIn why) {
    settle();
    inStep = false;
    goOnFrom(mark, why);
  }

  /** The same within the step that left the mark. */
  public void goOnFrom(Carrier mark, BuiltIn why) {
    Node.recorder()
        .enter(frame.context, traced(), why, mark.causelineRecord(), mark.causelineTick());
  }

  /** Puts the actor after a send, which is no cause of what it goes on to do. */
  public void follow(long sent, long tick) {
    if (!Stamps.hasNoPast(sent, tick)) {
      if (owed == Owed.START || owed == Owed.STEP) {
        open();
      }
      Context context = frame.context;
      long record = sent == Stamp.NONE ? Stamp.UNKNOWN : sent;
      context.push();
      try {
        Node.recorder().enter(context, traced(), BuiltIn.SIGNAL, record, tick);
        Node.recorder().mark(context);
      } finally {
        context.pop();
      }
    }
  }

  /**
   * Puts the actor after the signal in hand, which is about a failure. If it is restarted for
   * another's, as a sibling or a child is, that causes what it does in the restart.
   */
  public void takeDecision(boolean restarts) {
    if (restarts && !traced().awaitsDecision && traced().started && Stamp.isRecord(frame.record)) {
      Node.recorder().join(frame.context, BuiltIn.SIGNAL, frame.record, frame.tick);
      reached();
    } else {
      follow(frame.record, frame.tick);
    }
  }

  /** Makes the actor an incarnation of the persistent actor with this identity. */
  public void becomePersistent(long identity, long rest) {
    if (Journals.hasOverlapped(traced(), identity)) {
      giveUpOnIdentity();
    }
    traced().makePersistent(identity, rest);
    if (traced().started) {
      opening.closeStart();
    }
  }

  /** Lets the records so far go as those of an actor that is not persistent. */
  private void giveUpOnIdentity() {
    if (traced().started && traced().awaitsIdentity()) {
      opening.closeStart();
    }
  }

  /** Records where the actor is in its journal, if it has one. */
  public void markJournal(Mark mark) {
    JournalPlace journal = traced().journal;
    if (journal != null) {
      open();
      journal.mark(frame, mark);
    }
  }

  /** Notes that a typed persistent actor begins a write. It has one at a time. */
  public void beginWrite() {
    mark(traced().placeOfWrite());
  }

  /**
   * Comes back to the step that began that write, unless the message has its own cause: it is a
   * step, or {@link StoreRequests} has stamped it.
   */
  public void returnToWrite() {
    OwnCarrier write = traced().write;
    if (write != null && !inStep && frame.payload != BuiltIn.PERSISTED) {
      returnTo(write, BuiltIn.PERSISTED);
    }
  }

  /** Records a failure, once however many supervisors see it. */
  public void fail(Throwable failure) {
    traced().setUpFailed = traced().isTypePending();
    if (!failed) {
      open();
      failed = true;
      Node.recorder().fail(frame.context, traced(), failure);
      if (!inStep) {
        // The restart that follows belongs to this, as to a failure that it has escalated.
        reached();
      }
    }
  }

  /** Says whether a throw would be one that is recorded already, and returns whether it would. */
  public boolean setFailed(boolean recorded) {
    boolean before = failed;
    failed = recorded;
    return before;
  }

  /** Notes that a typed actor will not hear the end of its write, if it has one. */
  public void leaveWrite() {
    LateWrites.leaveTyped(traced());
  }

  /** Records the actor's end. */
  public void stop() {
    if (!traced().stopped) {
      open();
      leaveWrite();
      traced().stopped = true;
      markJournal(Mark.LEAVING);
      Node.recorder().stop(frame.context, traced());
      Journals.end(traced());
      if (traced().entityType != null) {
        Systems.moveOut(traced());
      }
    }
  }

  /** Ends the actor's turn. It may have run its set-up, which decides its kind. */
  public void end() {
    if (traced().isTypePending() && !waitsForSetUp()) {
      traced().endSetUp();
    }
    settle();
    giveUpOnIdentity();
    if (traced().isTypePending()) {
      Node.recorder().releaseEarly(traced());
    }
  }

  /** Ends the handling of the current message: records its step, or leaves it to its stash. */
  @DontInline
  public void settle() {
    if (stashed != null || owed == Owed.STEP_IF_DELIVERED) {
      enterBetweenSteps();
    } else if (owed == Owed.STEP || (owed == Owed.START && !waitsForSetUp())) {
      open();
    }
  }

  /** Records whatever is owed, because something is about to be sent. */
  public void open() {
    if (owed != Owed.NOTHING) {
      recordOwed();
    }
  }

  @DontInline
  private void recordOwed() {
    if (owed == Owed.START) {
      start();
    } else if (owed == Owed.RECOVERY) {
      owed = Owed.NOTHING;
      markJournal(Mark.RECOVERED);
    } else if (owed == Owed.STEP && awaitsHandler && stashed == null) {
      // Persistence has discarded the command, which causes its reply or failure.
      enterForMessage();
    } else if (owed == Owed.STEP) {
      recordStep();
    } else {
      // An adapter has failed or sends by itself, before the actor has been handed anything.
      enterForMessage();
      owed = Owed.STEP_IF_DELIVERED;
    }
  }

  public void resume(Parcel node) {
    settle();
    Stamps.copy(node, frame);
    Object message = node.causelineMessage();
    if (frame.payload == null) {
      enterBetweenSteps();
    } else if (kindOf(frame.payload) == Kind.INTERNAL) {
      enterForMessage();
    } else {
      beginStep(frame.payload, message);
      resumed = node;
    }
  }

  public void clear() {
    opening.forget();
    oweNothing();
    inStep = false;
    failed = false;
    leftUnhandled = false;
    awaitsHandler = false;
    delivered = null;
    intercepted = null;
    stashed = null;
    stashedAs = null;
    resumed = null;
    stoppedByUnstashed = false;
    wrapsUnstashed = false;
    postponed = null;
    pipedAt = Sites.NONE;
  }

  public void begin(Object actorCell, Object message) {
    if (MessageClasses.isApplications(message)) {
      beginStep(message, message);
    } else {
      beginOther(actorCell, message, kindOf(message));
    }
  }

  /** A published event is a step for a subscriber. An event-sourced behavior takes it itself. */
  private Kind kindOf(Object message) {
    Kind kind = MessageClasses.kindOf(message);
    JournalPlace journal = traced().journal;
    boolean replicated =
        kind == Kind.FRAMEWORK
            && journal != null
            && traced().typed
            && !journal.ofState
            && MessageClasses.isPublishedEvent(message);
    return replicated ? Kind.INTERNAL : kind;
  }

  @DontInline
  private void beginOther(Object actorCell, Object message, Kind kind) {
    Object payload = frame.payload;
    if (kind == Kind.INTERNAL) {
      beginInternal(actorCell, message);
    } else if (kind == Kind.SELECTION) {
      frame.push(Mode.FRAMEWORK, Relays.ANY);
    } else if (kind == Kind.TERMINATED) {
      beginTerminated(actorCell, message);
    } else if (kind == Kind.TIMER
        || (kind == Kind.ADAPTER && payload == null)
        || (kind == Kind.RECEIVE_TIMEOUT && traced().typed)) {
      owed = Owed.STEP_IF_DELIVERED;
      pipedAt =
          message instanceof CallSites.Sited piped
              ? piped.causelineSite()
              : kind == Kind.RECEIVE_TIMEOUT ? traced().timeoutSite : Sites.NONE;
    } else {
      Omissions.note(frame, EventKind.RECEIVE, message);
      beginStep(payload == null ? MessageClasses.unwrap(message) : payload, message);
    }
  }

  /** A classic actor forgets a failed write's callback before it tells the application. */
  @DontInline
  private void beginInternal(Object actorCell, Object message) {
    enterForMessage();
    Omissions.told(message);
    LateWrites.arrive(message);
    JournalPlace journal = traced().journal;
    if (journal != null && owed == Owed.NOTHING && journal.read(message)) {
      owed = Owed.RECOVERY;
      if (!journal.readsOn()) {
        open();
      }
    } else if (!traced().typed && MessageClasses.isFailedWrite(message)) {
      Object actor = Reflect.call(actorCell, "actor");
      if (Framework.isA(actor.getClass(), "persistence.Eventsourced")
          && ((Queue<?>) Reflect.call(actor, "pendingInvocations")).peek()
              instanceof Carrier callback) {
        returnTo(callback, BuiltIn.PERSISTED);
      }
    }
  }

  /** The watcher may have asked for a message of its own instead, or have stopped watching. */
  @DontInline
  private void beginTerminated(Object actorCell, Object terminated) {
    Object expected = Reflect.call(actorCell, "terminatedQueued");
    Object dead = Reflect.call(terminated, "actor");
    Object watch = Reflect.orNull(Reflect.lookUp(expected, dead));
    if (watch == null) {
      enterBetweenSteps();
    } else {
      Object own = Reflect.orNull(watch);
      if (own == null) {
        beginStep(terminated, terminated);
      } else {
        pipedAt = OwnMessages.endWatch(traced(), dead);
        beginStepInPlaceOfSent(own);
      }
    }
  }

  /**
   * Begins the step for a message that the actor has looked up or made. If something else was sent,
   * the actor sends it to itself. With no past, {@link Opening} records the framework's send.
   */
  private void beginStepInPlaceOfSent(Object message) {
    Object payload = MessageClasses.unwrap(message);
    int site = pipedAt;
    pipedAt = Sites.NONE;
    if (payload != frame.payload
        && !Stamps.hasNoPast(frame.record, frame.tick)
        && Node.recorder().watchesSend(traced(), payload)) {
      if (!traced().started) {
        start();
      }
      enterForMessage();
      frame.context.site = site;
      Node.recorder().send(frame.context, payload);
      frame.causelineCarry(frame.context.stampId(), frame.context.stampBits(), payload);
    }
    beginStep(payload, message);
  }

  private void beginStep(Object payload, Object message) {
    TracedActor traced = traced();
    if (!traced.started) {
      start();
    }
    giveUpOnIdentity();
    if (frame.payload != payload) {
      frame.payload = payload;
    }
    delivered = message;
    intercepted = null;
    inStep = true;
    failed = false;
    leftUnhandled = false;
    awaitsHandler = false;
    if (traced.mayStash || traced.typed) {
      owed = Owed.STEP;
      opening.beginStep();
    } else {
      recordStep();
    }
  }

  /** Goes on with a step that the {@link Lane} has begun. Returns the hold for that to fill. */
  HeldRecord adoptStep(Object message, boolean tentative, boolean awaits) {
    awaitsHandler = awaits;
    delivered = message;
    inStep = true;
    if (tentative) {
      owed = Owed.STEP;
    }
    return opening.adopt(tentative);
  }

  private void recordStep() {
    Object payload = Objects.requireNonNull(frame.payload);
    opening.confirmStep();
    owed = Owed.NOTHING;
    reached();
    recordPostponed();
    if (leftUnhandled && stashed == null) {
      HandlerEvents.note(frame, EventKind.UNHANDLED, payload);
    }
    leaveFormerPlace(null);
    Carrier place = stashed;
    if (place != null) {
      // The handler both stashes and sends: an ordinary step, which sends the message to itself.
      stashed = null;
      frame.send(Objects.requireNonNullElse(stashedAs, payload), place);
    }
  }

  @DontInline
  private void start() {
    opening.confirmStart();
    owed = Owed.NOTHING;
    reached();
  }

  boolean owesStart() {
    return owed == Owed.START;
  }

  /** Whether it owes a step whose message is with the handler. */
  boolean owesStep() {
    return owed == Owed.STEP && stashed == null && !awaitsHandler;
  }

  /** Takes back a step that is owed. */
  private void withdraw() {
    if (owed == Owed.STEP) {
      opening.withdrawStep();
      owed = Owed.NOTHING;
    }
  }

  /**
   * Notes the step that the actor has reached, to which whatever it sends between steps belongs.
   */
  public void reached() {
    Node.recorder().mark(frame.context);
    traced().noteReached(frame.context.stampId(), frame.context.stampBits());
  }

  boolean waitsForSetUp() {
    return frame.payload == null && traced().startsLate();
  }

  /** Enters the actor for a message that is no step, and that orders only if an actor sent it. */
  @DontInline
  public void enterForMessage() {
    enter(Stamps.hasNoPast(frame.record, frame.tick) ? traced() : frame);
  }

  public void enterBetweenSteps() {
    enter(traced());
  }

  private void enter(Carrier cause) {
    withdraw();
    stashed = null;
    inStep = false;
    if (traced().started) {
      oweNothing();
      long record = cause.causelineRecord() == Stamp.NONE ? Stamp.UNKNOWN : cause.causelineRecord();
      Node.recorder().enter(frame.context, traced(), BuiltIn.SIGNAL, record, cause.causelineTick());
      recordPostponed();
    } else {
      oweStart();
    }
  }

  public void oweStart() {
    if (owed != Owed.START) {
      owed = Owed.START;
      opening.beginStart(!waitsForSetUp());
    }
  }

  private void oweNothing() {
    if (owed != Owed.NOTHING) {
      owed = Owed.NOTHING;
    }
  }

  private boolean isCurrent(Object content) {
    return inStep && delivered != null && content == MessageClasses.unwrap(delivered);
  }

  private TracedActor traced() {
    return Objects.requireNonNull(frame.traced);
  }
}
