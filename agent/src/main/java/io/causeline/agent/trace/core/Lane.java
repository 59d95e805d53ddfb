package io.causeline.agent.trace.core;

import static java.util.Objects.requireNonNull;

import io.causeline.agent.trace.ActorHolder;
import io.causeline.agent.trace.FrameworkRole;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.MessageClasses.Kind;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Frame.Mode;
import io.causeline.agent.trace.core.Frame.Relays;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.EventWriter;
import io.causeline.recorder.HeldRecord;
import io.causeline.recorder.OpenStep;
import io.causeline.recorder.base.Direct;
import io.causeline.recorder.base.Privileged;
import io.causeline.recorder.base.Sites;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.Stamp;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A few fields that stand for a thread's commonest frames: an actor's step or a relay, and one
 * message's transport. An {@link EventWriter} makes their records.
 *
 * <p>Only the hooks that call this class know of it. {@link Frames#current} first {@linkplain
 * #buildFrames builds} the real frames, and those then go on to their end. So every case that is
 * not handled here takes the general path. See journal/decisions/the-generated-core.md.
 *
 * <p>A hook's entry returns the lane itself, or else a real frame, and its exit is given that.
 */
public abstract class Lane extends OpenStep {
  /**
   * For tests: 0 takes the general path always, and 70 leaves the lane at 30% of the hooks. Both
   * are slower, and record the same. See journal/decisions/short-path-in-the-agent.md.
   */
  private static final int PERCENT =
      Privileged.get(() -> Integer.getInteger("causeline.test.lane-percent", 100));

  // The bits of the state. It has at most one beside TRANSPORT, FORWARDS or ORIGINATES.
  private static final int TRANSPORT = 1;
  private static final int RELAY = 2;
  static final int STEP = 4;

  /** A step whose message persistence has yet to hand to the handler. */
  static final int COMMAND = 8;

  /** A persistent actor has a journal's reply, which is no step. */
  static final int REPLY = 16;

  /** With that reply it has come back to the step that began the write. No record says so yet. */
  static final int BACK_AT_WRITE = 32;

  /** A record does. */
  private static final int AFTER_WRITE = 64;

  /** A relay does work of its own, as a shard does when it looks for an entity. */
  private static final int ORIGINATES = 128;

  /** The transport is that of the very message that the relay was given. */
  private static final int FORWARDS = 256;

  private static final int IN_STEP = STEP | COMMAND;
  private static final int IN_ACTOR = IN_STEP | REPLY | BACK_AT_WRITE | AFTER_WRITE;

  public final Context context = new Context();

  /** Lies beside the state, since each hook reads both. */
  final long threadId = Direct.threadId();

  /** The same, or 0 while a {@link Standstill} holds. So a hook needs no test for one. */
  long idUnlessStill = threadId;

  /** See {@link CallSites#at}. */
  int outerSite;

  /** How many real frames there are. It is 0 unless the state is. */
  public int depth;

  /** Which frames this stands for. */
  public int state;

  // The step's or the relay's.
  private @Nullable TracedActor traced;
  private @Nullable Parcel envelope;

  /** Whether any of the next three is set, which few steps need. */
  private boolean hasExtras;

  /** What an adapter has made of the step's message. */
  private @Nullable Object adapted;

  // As in a Frame.
  private @Nullable Object timerMessage;
  private long turn;

  // The transport's.
  private long record;
  private long tick;

  /** A new message that is on its way out, in its wrapper. */
  private @Nullable Object outgoing;

  /** The frame that has this place on the stack, or would have. */
  public abstract Frame frameAt(int place);

  public abstract long newTurn(boolean threads);

  abstract boolean isIdle();

  /** Enters an actor to handle an envelope, or returns null if that takes a real frame. */
  @ForceInline
  public static @Nullable Lane tryReceive(ActorHolder actorCell, Parcel in) {
    Lane lane = forHook();
    TracedActor actor = (TracedActor) requireNonNull(actorCell.causelineHeld());
    int as =
        lane.isFree() && actor.onlyRelays && in.causelinePayload() != null
            ? RELAY
            : lane.beginTurn(actor, in);
    if (as == 0) {
      return null;
    }
    lane.traced = actor;
    lane.envelope = in;
    lane.state = as;
    return lane;
  }

  /** Returns the state for an application's actor, or else 0. */
  @DontInline
  private int beginTurn(TracedActor actor, Parcel in) {
    // A call that threw has left its line.
    context.site = Sites.NONE;
    if (!isFree()
        || !actor.recorded
        || !actor.started
        || actor.router != null
        || actor.isTypePending()) {
      return 0;
    }
    Object message = in.causelineMessage();
    return Stamp.isRecord(in.causelineRecord()) && steps(actor, message, in)
        ? STEP
        : stateForOther(actor, in);
  }

  @ForceInline
  private boolean steps(TracedActor actor, Object message, Parcel in) {
    boolean held = Opening.isAlwaysHeld(actor) || (actor.mayStash && isHeldByRule(actor, message));
    if ((!held && actor.mayStash)
        || !beginStep(
            Node.recorder(), actor, message, in.causelineRecord(), in.causelineTick(), held)) {
      return false;
    }
    if (!held) {
      actor.noteReached(stepId(), stepBits(actor));
    }
    return true;
  }

  @DontInline
  private boolean isHeldByRule(TracedActor actor, Object message) {
    return isOrdinary(message) && Opening.isHeld(actor, message);
  }

  /** Begins on a message of the framework's, and returns the state for it, or else 0. */
  @DontInline
  private int stateForOther(TracedActor actor, Parcel in) {
    Object message = in.causelineMessage();
    Object payload = in.causelinePayload();
    if (payload == null) {
      return 0;
    } else if (Stamps.hasNoPast(in.causelineRecord(), in.causelineTick())) {
      return PersistenceLane.isPlainReply(actor, message) ? REPLY : 0;
    }
    boolean adapts =
        MessageClasses.kindOf(message) == Kind.ADAPTER && !Node.recorder().mayWatchOmitted(message);
    return adapts && steps(actor, payload, in) ? STEP : 0;
  }

  @Override
  public final boolean isOrdinary(Object message) {
    return MessageClasses.isApplications(message);
  }

  @DontInline
  public static void leaveActor(Object entered) {
    if (entered instanceof Frames frames && ((Lane) frames).mayStay().settles()) {
      ((Lane) frames).clear();
    } else {
      leaveFrame(entered, 1);
    }
  }

  /** Ends a real frame, which has this place if the lane has built it. */
  @DontInline
  private static void leaveFrame(@Nullable Object entered, int place) {
    Frame.leave(entered instanceof Frames built ? built.frameAt(place) : (Frame) entered);
  }

  /** The actor that is running, whether the application's or the framework's. */
  @DontInline
  public static @Nullable TracedActor runningTraced() {
    Lane lane = forHook();
    return lane.state == 0
        ? lane.frameAt(lane.depth).traced
        : (lane.state & TRANSPORT) == 0 ? lane.traced : null;
  }

  /** For code that only an actor runs. Once it has started, a quiet one runs in no frame. */
  public static boolean isInQuietActor() {
    TracedActor running = runningTraced();
    return running != null ? running.quiet : Frames.current().depth == 0;
  }

  /** The message that a running relay has in hand, in its wrappers. */
  @DontInline
  public static @Nullable Object relayed() {
    Lane lane = forHook();
    return lane.state == RELAY
        ? requireNonNull(lane.envelope).causelineMessage()
        : Frames.current().top().wrapped;
  }

  /** If so, a relay is running that gives no past to what it makes, and follows nothing. */
  @DontInline
  public static boolean isInSilentRelay() {
    Lane lane = forHook();
    return lane.state == RELAY && lane.actor().frameworkRole == FrameworkRole.SILENT;
  }

  /** In such a relay, the request in hand if it is a journal or a snapshot store. */
  @DontInline
  public static @Nullable Parcel storesRequest() {
    Lane lane = Frames.withLane();
    return lane.actor().isStore ? lane.envelope : null;
  }

  /** The running actor if it is the application's; otherwise null. */
  @DontInline
  public static @Nullable TracedActor runningActor() {
    Lane lane = forHook();
    if (lane.state != 0) {
      return (lane.state & ~IN_ACTOR) == 0 ? lane.traced : null;
    }
    Frame top = lane.frameAt(lane.depth);
    return top.mode == Mode.ACTOR ? top.traced : null;
  }

  /**
   * As {@link Activation#interpret} or else {@link Activation#deliver}, if an application actor is
   * running.
   */
  @DontInline
  public static void deliver(Object message, boolean toBehavior) {
    Lane lane = forHook();
    if (lane.state == 0 || (lane.isInStep() && message != lane.delivered())) {
      if (toBehavior) {
        lane.interpretOther(message);
      } else {
        lane.deliverOther(message);
      }
    }
  }

  @DontInline
  private void deliverOther(Object message) {
    if (state == STEP && MessageClasses.isApplications(message)) {
      adapted = message;
      hasExtras = true;
      return;
    }
    Activation activation = Frames.current().top().activation();
    if (activation != null) {
      activation.deliver(message);
    }
  }

  @DontInline
  private void interpretOther(Object message) {
    if (state == 0 || MessageClasses.applicationsIn(message) != delivered()) {
      Frame frame = Frames.current().top();
      Activation activation = frame.activation();
      if (activation != null) {
        activation.interpret(message);
      } else {
        Controller.noteMessage(frame, message);
      }
    }
  }

  @ForceInline
  private boolean isInStep() {
    return state == STEP || state == COMMAND;
  }

  @ForceInline
  private Object delivered() {
    return adapted != null ? adapted : requireNonNull(envelope).causelineMessage();
  }

  @ForceInline
  final TracedActor actor() {
    return requireNonNull(traced);
  }

  /** As {@link Frame#maker}, of whatever the thread is doing. */
  @DontInline
  public static long currentMaker() {
    Lane lane = forHook();
    return lane.state == STEP || lane.state == RELAY ? lane.turn() : Frames.current().top().maker();
  }

  private long turn() {
    if (turn == 0) {
      turn = newTurn(false);
      hasExtras = true;
    }
    return turn;
  }

  /** Notes the message of the timer that is being started, or with null that this is over. */
  @DontInline
  public static void startingTimer(@Nullable Object message) {
    Lane lane = forHook();
    if (lane.state == STEP) {
      lane.timerMessage = message;
      lane.hasExtras = true;
    } else {
      Frames.current().top().timerMessage = message;
    }
  }

  /**
   * Sets up a callback, a timer or a task. If it returns null, the caller must do so in a frame.
   */
  @ForceInline
  public static @Nullable SetUp setUp(BuiltIn kind) {
    Lane lane = forHook();
    return lane.state == 0 ? null : lane.setUpInActor(kind);
  }

  @DontInline
  private @Nullable SetUp setUpInActor(BuiltIn kind) {
    return sendsBuiltIn()
        ? new SetUp(
            kind,
            actor().latest,
            sentBits(actor()),
            turn(),
            actor(),
            timerMessage,
            CallSites.ofLater(context.site))
        : null;
  }

  /** As {@link Activation#settle}, if an application actor is running. */
  @DontInline
  public static void settle() {
    Lane lane = forHook();
    Activation activation = lane.settles() ? null : lane.frameAt(lane.depth).activation();
    if (activation != null) {
      activation.settle();
    }
  }

  /** Confirms the step in hand, if there is one. If it returns false, there are real frames. */
  @ForceInline
  private boolean settles() {
    return state != 0 && (!isInStep() || !isTentative() || confirms());
  }

  /** Whether the lane has an actor that can send now. It records what must come before that. */
  @ForceInline
  final boolean opens() {
    return state == STEP ? settles() : opensBetweenSteps();
  }

  @ForceInline
  private boolean opensFor(EventWriter writer) {
    return (state == BACK_AT_WRITE && goesOnInStep(writer)) || opens();
  }

  @DontInline
  private boolean goesOnInStep(EventWriter writer) {
    OwnCarrier write = requireNonNull(actor().write);
    boolean goesOn = writer.goOnInStep(this, actor(), write.record, write.tick);
    state = goesOn ? AFTER_WRITE : state;
    return goesOn;
  }

  @DontInline
  private boolean opensBetweenSteps() {
    if (state == BACK_AT_WRITE) {
      OwnCarrier write = requireNonNull(actor().write);
      if (beginAfterWrite(Node.recorder(), actor(), write.record, write.tick)) {
        state = AFTER_WRITE;
      }
    }
    return state == AFTER_WRITE;
  }

  @DontInline
  private boolean confirms() {
    if (state == COMMAND || !confirmStep()) {
      buildFrames();
      return false;
    }
    actor().noteReached(stepId(), stepBits(actor()));
    return true;
  }

  /** Stamps an envelope on its way to a mailbox, unless it has a stamp. */
  @DontInline
  public static void stamp(Parcel out) {
    if (out.causelinePayload() != null || !Stamps.isBlank(out)) {
      return;
    }
    Lane lane = forHook();
    Object sent = lane.send(out.causelineMessage());
    if (sent != null) {
      out.causelineCarry(lane.record, lane.tick, sent);
    } else {
      stampInFrame(out);
    }
  }

  @DontInline
  private static void stampInFrame(Parcel out) {
    Frames.current().top().send(out.causelineMessage(), out);
  }

  /**
   * Sends a message, leaves its stamp in {@link #record} and {@link #tick}, and returns its
   * payload. If it returns null, it has done nothing.
   */
  @ForceInline
  private @Nullable Object send(Object message) {
    if (state == RELAY) {
      Parcel in = requireNonNull(envelope);
      Object payload = in.causelinePayload();
      record = in.causelineRecord();
      tick = in.causelineTick();
      return message == in.causelineMessage() || MessageClasses.applicationsIn(message) == payload
          ? payload
          : relayFrameworks(message, payload);
    } else if (state == TRANSPORT) {
      return MessageClasses.applicationsIn(message);
    }
    return state == 0
        ? sendFromNowhere(message)
        : (state & ~IN_ACTOR) != 0 ? null : sendInActor(message);
  }

  /** A quiet actor runs in no frame, and a journal's sends its replies so. */
  @DontInline
  private @Nullable Object sendFromNowhere(Object message) {
    if (!isIdle() || PERCENT == 0 || !MessageClasses.isPastlessReply(message)) {
      return null;
    }
    context.site = Math.min(Sites.NONE, context.site);
    record = Stamp.NONE;
    tick = Stamps.NO_PAST;
    return message;
  }

  @DontInline
  private @Nullable Object relayFrameworks(Object message, @Nullable Object inHand) {
    if (!MessageClasses.isBareFrameworks(message)) {
      return null;
    } else if (message != inHand) {
      if (actor().frameworkRole != FrameworkRole.SILENT || actor().role == TracedActor.Role.SHARD) {
        return null;
      }
      record = Stamp.NONE;
      tick = Stamps.NO_PAST;
    }
    return message;
  }

  @DontInline
  private @Nullable Object sendInActor(Object message) {
    TracedActor actor = actor();
    Object payload = MessageClasses.outOfPlainWrapper(message);
    if (payload != message && mayNameLayers(message, payload)) {
      return null;
    } else if (MessageClasses.isApplications(payload)) {
      EventWriter writer = writerOfSend(Node.recorder(), actor, payload);
      int site = Math.max(Sites.NONE, context.site);
      if (writer == null || !opensFor(writer) || !writer.send(this, actor, payload, site)) {
        return null;
      }
    } else if (!sendsOwnTraffic(payload)) {
      return null;
    }
    context.site = Math.min(Sites.NONE, context.site);
    record = actor.latest;
    tick = sentBits(actor);
    return payload;
  }

  @DontInline
  private boolean sendsOwnTraffic(Object message) {
    return MessageClasses.isBareFrameworks(message)
        && MessageClasses.asRecorded(message) instanceof BuiltIn
        && sendsBuiltIn();
  }

  @ForceInline
  private boolean sendsBuiltIn() {
    return opens() && sendBuiltIn(Node.recorder());
  }

  @DontInline
  private static boolean mayNameLayers(Object wrapper, Object content) {
    return Node.recorder().mayWatchOmitted(wrapper)
        || (!MessageClasses.isApplications(content) && Node.recorder().mayWatchOmitted(content));
  }

  /** Sends a message to another node or an event stream, and starts on its transport. */
  @DontInline
  public static Object sendAway(Object message) {
    Lane lane = forHook();
    if ((lane.state & ~TRANSPORT) == 0 || lane.send(message) == null) {
      return Frame.sendAndRelay(message);
    } else if (lane.state == RELAY && message == requireNonNull(lane.envelope).causelineMessage()) {
      lane.state = RELAY | TRANSPORT | FORWARDS;
    } else {
      lane.beginTransport(message);
    }
    return lane;
  }

  @DontInline
  private void beginTransport(Object message) {
    outgoing = message;
    state |= TRANSPORT;
  }

  /** The message that is on its way out, if one is. */
  @ForceInline
  private @Nullable Object leaving() {
    return (state & FORWARDS) != 0 ? requireNonNull(envelope).causelineMessage() : outgoing;
  }

  /** Stamps one of Artery's envelopes. They are pooled, so none may keep the message alive. */
  @DontInline
  public static void stampOutbound(Parcel out) {
    Lane lane = forHook();
    Object leaving = lane.leaving();
    if (leaving != null && leaving == out.causelineMessage()) {
      out.causelineCarry(lane.record, lane.tick, null);
    } else {
      stampOutboundInFrame(out);
    }
  }

  @DontInline
  private static void stampOutboundInFrame(Parcel out) {
    out.causelineCarry(Stamp.NONE, 0, null);
    stampInFrame(out);
    out.causelineCarry(out.causelineRecord(), out.causelineTick(), null);
  }

  /** Starts on the transport of a message from another node. {@link #leaveArrival} ends that. */
  @ForceInline
  public static Object arrive(Parcel in) {
    Lane lane = forHook();
    if (!lane.isFree() || in.causelinePayload() != null) {
      return Frame.relay(in);
    }
    lane.record = in.causelineRecord();
    lane.tick = in.causelineTick();
    lane.state = TRANSPORT;
    return lane;
  }

  /** As {@link Frame#originateInActor}. */
  @DontInline
  public static Object originateInActor() {
    Lane lane = forHook();
    if (lane.state != RELAY) {
      return Frame.originateInActor();
    }
    lane.state |= ORIGINATES;
    return lane;
  }

  @ForceInline
  public static void leaveArrival(@Nullable Object entered) {
    leaveTransport(entered, 1);
  }

  /** Ends what {@link #sendAway} or {@link #originateInActor} began. */
  @ForceInline
  public static void leaveTransport(@Nullable Object entered) {
    leaveTransport(entered, 2);
  }

  @DontInline
  private static void leaveTransport(@Nullable Object entered, int place) {
    if (entered instanceof Frames frames && ((Lane) frames).mayStay().state != 0) {
      frames.state &= ~(TRANSPORT | FORWARDS | ORIGINATES);
      ((Lane) frames).forgetOutgoing();
    } else {
      leaveFrame(entered, place);
    }
  }

  /** Replaces the lane by the frames that it stands for. After an error it can begin again. */
  @DontInline
  public final void buildFrames() {
    depth = 0;
    if ((state & ~TRANSPORT) != 0) {
      Parcel in = requireNonNull(envelope);
      Frame frame = frameAt(1);
      frame.traced = traced;
      frame.causelineCarry(in.causelineRecord(), in.causelineTick(), in.causelinePayload());
      if ((state & RELAY) != 0) {
        frame.swapTurn(turn);
        Answers.relay(frame, actor(), in);
      } else {
        buildActorsFrame(frame, in.causelineMessage());
      }
    }
    if ((state & TRANSPORT) != 0) {
      Frame frame = frameAt(depth + 1);
      Object leaving = leaving();
      frame.causelineCarry(record, tick, leaving == null ? null : payloadOf(leaving));
      frame.wrapped = leaving;
      frame.push(Mode.FRAMEWORK, Relays.ANY);
    } else if ((state & ORIGINATES) != 0) {
      frameAt(2).push(Mode.FRAMEWORK, Relays.NOTHING).traced = traced;
    }
    clear();
  }

  private @Nullable Object payloadOf(Object leaving) {
    return (state & FORWARDS) != 0
        ? requireNonNull(envelope).causelinePayload()
        : MessageClasses.outOfPlainWrapper(leaving);
  }

  private void buildActorsFrame(Frame frame, Object message) {
    Activation activation = frame.activation;
    frame.swapTurn(turn);
    frame.timerMessage = timerMessage;
    if ((state & (REPLY | BACK_AT_WRITE)) != 0) {
      giveUp();
      frame.push(Mode.ACTOR, Relays.NOTHING).saveContext();
      activation.enterForMessage();
      if ((state & BACK_AT_WRITE) != 0) {
        activation.returnToWrite();
      }
      return;
    }
    HeldRecord hold = null;
    if ((state & IN_STEP) != 0) {
      frame.payload = isOrdinary(message) ? message : frame.payload;
      hold = activation.adoptStep(delivered(), isTentative(), (state & COMMAND) != 0);
    }
    handOver(context, actor(), hold);
    frame.push(Mode.ACTOR, Relays.NOTHING).adoptContext();
  }

  @ForceInline
  private void clear() {
    state = 0;
    traced = null;
    envelope = null;
    if (hasExtras) {
      hasExtras = false;
      adapted = null;
      timerMessage = null;
      turn = 0;
    }
    forgetOutgoing();
  }

  @ForceInline
  private void forgetOutgoing() {
    if (outgoing != null) {
      outgoing = null;
    }
  }

  @ForceInline
  private boolean isFree() {
    return (state | depth) == 0 && PERCENT > 0;
  }

  @ForceInline
  static Frames forHook() {
    Frames own = Frames.withLane();
    ((Lane) own).mayStay();
    return own;
  }

  /** In tests it leaves the lane at random. */
  @ForceInline
  private Lane mayStay() {
    if (PERCENT != 100 && state != 0 && ThreadLocalRandom.current().nextInt(100) >= PERCENT) {
      buildFrames();
    }
    return this;
  }
}
