package io.causeline.agent.trace;

import static java.util.Objects.requireNonNull;

import io.causeline.agent.trace.Frame.Mode;
import io.causeline.agent.trace.Frame.Relays;
import io.causeline.agent.trace.Messages.Kind;
import io.causeline.recorder.Context;
import io.causeline.recorder.Hold;
import io.causeline.recorder.Privileged;
import io.causeline.recorder.ShortStep;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.Stamp;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The short path. A few fields stand for a thread's commonest frames: an actor's step or a relay,
 * and one message's transport.
 *
 * <p>Only the hooks that call this class know of it. {@link Frames#current} first {@linkplain
 * #buildFrames builds} the real frames, and those then go on to their end. So every case that is
 * not handled here takes the general path. See journal/short-path-in-the-agent.md.
 */
public abstract class Lane extends ShortStep {
  /** For tests: 0 takes the general path always, and 70 leaves the lane at 30% of the hooks. */
  private static final int PERCENT =
      Privileged.get(() -> Integer.getInteger("causeline.test.lane-percent", 100));

  // The bits of the state.
  private static final int RELAY = 1;
  private static final int STEP = 2;
  private static final int TRANSPORT = 4;

  final Context context = new Context();

  /** How many real frames there are. It is 0 unless the state is. */
  int depth;

  /** Which frames this stands for. */
  int state;

  // The step's or the relay's.
  private @Nullable Cell cell;
  private @Nullable Parcel envelope;

  // The transport's.
  private long record;
  private long tick;

  /** The message that is on its way out, in its wrapper. Null for one that has come in. */
  private @Nullable Object outgoing;

  private @Nullable Object outgoingPayload;

  /** The frame that has this place on the stack, or would have. */
  abstract Frame frameAt(int place);

  /** Enters an actor to handle an envelope. {@link #leaveActor} ends that. */
  @DontInline
  public static Frame receive(ActorHolder actorCell, Parcel in) {
    Lane lane = forHook();
    Cell cell = (Cell) requireNonNull(actorCell.causelineHeld());
    if (lane.isFree() && cell.onlyRelays && in.causelinePayload() != null) {
      return lane.enter(RELAY, cell, in);
    }
    return lane.receiveStep(actorCell, cell, in);
  }

  @DontInline
  private Frame receiveStep(ActorHolder actorCell, Cell actor, Parcel in) {
    if (isFree() && actor.recorded && actor.started && !actor.isTypePending()) {
      Object message = in.causelineMessage();
      boolean held = Opening.isHeld(actor, message);
      if ((held || !actor.mayStash)
          && beginStep(
              Node.recorder(), actor, message, in.causelineRecord(), in.causelineTick(), held)) {
        if (!held) {
          actor.noteReached(stepId(), stepBits());
        }
        return enter(STEP, actor, in);
      }
    }
    return Arrivals.receive(actorCell, in);
  }

  @Override
  protected final boolean isOrdinary(Object message) {
    return Messages.kindOf(message) == Kind.APPLICATION;
  }

  @ForceInline
  private Frame enter(int as, Cell actor, Parcel in) {
    cell = actor;
    envelope = in;
    state = as;
    return frameAt(1);
  }

  @DontInline
  public static void leaveActor(Frame frame) {
    Lane lane = forHook();
    if (lane.settles()) {
      lane.clear();
    } else {
      Frame.leave(frame);
    }
  }

  /** What the running actor is doing, unless none runs or this is just the message of its step. */
  @ForceInline
  public static @Nullable Activation activationUnlessHandling(@Nullable Object message) {
    Lane lane = forHook();
    boolean known =
        lane.state == STEP
            ? requireNonNull(lane.envelope).causelineMessage() == message
            : lane.state != 0;
    return known ? null : Frames.current().top().activation();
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
    return state != 0 && (state != STEP || !isTentative() || confirms());
  }

  @DontInline
  private boolean confirms() {
    if (!confirmStep()) {
      buildFrames();
      return false;
    }
    requireNonNull(cell).noteReached(stepId(), stepBits());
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
      return message == in.causelineMessage() || Messages.applicationsIn(message) == payload
          ? payload
          : null;
    } else if (state == TRANSPORT) {
      return Messages.applicationsIn(message);
    }
    return state == STEP ? sendInStep(message) : null;
  }

  @DontInline
  private @Nullable Object sendInStep(Object message) {
    Cell actor = requireNonNull(cell);
    Object payload = Messages.outOfPlainWrapper(message);
    Object way = wayToSend(actor, payload);
    if (way == null
        || (payload != message && mayNameWrapper(message))
        || !settles()
        || !send(Node.recorder(), actor, payload, way)) {
      return null;
    }
    record = sentId();
    tick = sentBits();
    return payload;
  }

  @DontInline
  private static boolean mayNameWrapper(Object wrapper) {
    return Node.recorder().mayWatchOmitted(wrapper);
  }

  /** Sends a message to another node, and starts on its transport. */
  @DontInline
  public static Frame sendAway(Object message) {
    Lane lane = forHook();
    Object sent = lane.state == TRANSPORT ? null : lane.send(message);
    if (sent == null) {
      return Frame.sendAndRelay(message);
    }
    lane.outgoing = message;
    lane.outgoingPayload = sent;
    lane.state |= TRANSPORT;
    return lane.frameAt(2);
  }

  /** Stamps one of Artery's envelopes. They are pooled, so none may keep the message alive. */
  @DontInline
  public static void stampOutbound(Parcel out) {
    Lane lane = forHook();
    if (lane.outgoing != null && lane.outgoing == out.causelineMessage()) {
      out.causelineCarry(lane.record, lane.tick, null);
    } else {
      out.causelineCarry(Stamp.NONE, 0, null);
      stampInFrame(out);
      out.causelineCarry(out.causelineRecord(), out.causelineTick(), null);
    }
  }

  /** Starts on the transport of a message that has come from another node. */
  @ForceInline
  public static Frame arrive(Parcel in) {
    Lane lane = forHook();
    if (!lane.isFree() || in.causelinePayload() != null) {
      return Frame.relay(in);
    }
    lane.record = in.causelineRecord();
    lane.tick = in.causelineTick();
    lane.state = TRANSPORT;
    return lane.frameAt(1);
  }

  /** Ends what {@link #sendAway} or {@link #arrive} began. */
  @DontInline
  public static void leaveTransport(@Nullable Frame frame) {
    Lane lane = forHook();
    if (lane.state == 0) {
      Frame.leave(frame);
    } else {
      lane.state &= ~TRANSPORT;
      lane.forgetOutgoing();
    }
  }

  /** Replaces the lane by the frames that it stands for. After an error it can begin again. */
  @DontInline
  final void buildFrames() {
    depth = 0;
    if ((state & (RELAY | STEP)) != 0) {
      Parcel in = requireNonNull(envelope);
      Frame frame = frameAt(1);
      frame.cell = cell;
      Stamps.copy(in, frame);
      if ((state & RELAY) != 0) {
        Arrivals.relay(frame, requireNonNull(cell), in);
      } else {
        Hold hold = frame.activation.adoptStep(in.causelineMessage(), isTentative());
        handOver(context, requireNonNull(cell), hold);
        frame.push(Mode.ACTOR, Relays.NOTHING).adoptContext();
      }
    }
    if ((state & TRANSPORT) != 0) {
      Frame frame = frameAt(depth + 1);
      frame.causelineCarry(record, tick, outgoingPayload);
      frame.wrapped = outgoing;
      frame.push(Mode.FRAMEWORK, Relays.ANY);
    }
    clear();
  }

  @ForceInline
  private void clear() {
    state = 0;
    cell = null;
    envelope = null;
    forgetOutgoing();
  }

  @ForceInline
  private void forgetOutgoing() {
    if (outgoing != null) {
      outgoing = null;
      outgoingPayload = null;
    }
  }

  @ForceInline
  private boolean isFree() {
    return (state | depth) == 0 && PERCENT > 0;
  }

  @ForceInline
  private static Lane forHook() {
    return PERCENT == 100 || ThreadLocalRandom.current().nextInt(100) < PERCENT
        ? Frames.withLane()
        : Frames.current();
  }
}
