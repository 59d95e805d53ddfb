package io.causeline.agent.trace.streams;

import static io.causeline.recorder.ElementCauses.UNKNOWN;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.agent.trace.core.Waits.RunsStream;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.ElementCauses;
import io.causeline.recorder.ElementRecorder;
import io.causeline.wire.Stamp;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The actor that runs a stream and its substreams. Its stages run one at a time, and each has at
 * most one element in hand, which causes whatever the actor does meanwhile.
 */
public final class StreamActor extends ElementRecorder implements RunsStream {
  public final TracedActor traced;

  /** Null unless it serves a handler's connection, or is one {@link #body} of that. */
  public volatile @Nullable ServedConnection connection;

  public @Nullable ResponseBody body;

  /** Its start, if it accepts connections. */
  public @Nullable Completion binding;

  /** The connection's message during which it was last entered with no step, and its turn then. */
  private long enteredIn = -1;

  private long enteredTurn;

  /** Null while no stage can run. */
  private @Nullable Frame frame;

  /** Null too while a stage runs whose elements are not followed. */
  @Nullable StreamStage stage;

  /** What has caused the callback, or the start of a substream, that comes next. */
  private ElementCauses arriving = UNKNOWN;

  /** Each element has a {@linkplain Frame#turn turn} of its own, and so has the rest of a step. */
  private long stepsTurn;

  private @Nullable ElementCauses latest;
  private long latestsTurn;

  /** How many of its stages may have dropped an element whose causes the others lack. */
  volatile int dropping;

  private StreamActor(TracedActor traced) {
    super(Node.recorder());
    this.traced = traced;
  }

  /** Null unless the thread runs a recorded stream. Artery's are not. */
  public static @Nullable StreamActor running() {
    Frame top = Frames.current().top();
    TracedActor traced = top.traced;
    if (top.mode != Frame.Mode.ACTOR || traced == null || traced.role != TracedActor.Role.OPAQUE) {
      return null;
    } else if (traced.elements == null) {
      traced.elements = new StreamActor(traced);
    }
    return (StreamActor) traced.elements;
  }

  public static StreamActor ofBody(
      TracedActor traced, ServedConnection connection, ResponseBody body) {
    StreamActor actor = new StreamActor(traced);
    traced.elements = actor;
    actor.connection = connection;
    actor.body = body;
    return actor;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Other streams only read it.
  void noteDropping() {
    dropping++;
  }

  public synchronized ServedConnection serve() {
    if (connection == null) {
      connection = new ServedConnection(this);
    }
    return connection;
  }

  /** Enters a body, for a step that receives the stamp which its actor carries. */
  public Frame enterFirstStep() {
    Frame own = pushFrame();
    Node.recorder().step(own.context, traced, BuiltIn.COMPLETION, traced.record, traced.tick);
    own.activation.reached();
    return own;
  }

  /** Enters one part of a connection while another has a message. Only sends cost records. */
  public Frame enterWithNoStep(long message) {
    Frame own = pushFrame();
    own.activation.returnTo(traced, BuiltIn.FOR_ELEMENT);
    own.context.current().head = Stamp.NONE;
    own.swapTurn(enteredIn == message ? enteredTurn : 0);
    enteredIn = message;
    enteredTurn = own.turn();
    // This names the step that it has reached, for whatever is recorded before its stages run.
    beginStages();
    endStages();
    return own;
  }

  private Frame pushFrame() {
    Frame own = Frames.current().next();
    own.traced = traced;
    own.causelineCarry(Stamp.NONE, Stamps.NO_PAST, null);
    own.push(Frame.Mode.ACTOR, Frame.Relays.NOTHING).saveContext();
    return own;
  }

  /** The stage that runs in a frame, if its elements are followed. */
  public static @Nullable StreamStage stageIn(Frame frame) {
    return frame.mode == Frame.Mode.ACTOR
            && frame.traced != null
            && frame.traced.elements instanceof StreamActor actor
        ? actor.stage
        : null;
  }

  @Override
  public TracedActor takerOf(Parcel envelope) {
    ServedConnection served = connection;
    return served == null ? traced : served.take(envelope).traced;
  }

  @Override
  public void noteRead(Object future, boolean made) {
    if (stage != null && stage.result != null) {
      stage.result.read(future, made);
    }
  }

  /** Notes that stages are about to run. */
  public void beginStages() {
    Frame top = Frames.current().top();
    if (frame == null && top.mode == Frame.Mode.ACTOR && top.traced == traced) {
      top.open();
      begin(top.context, traced.record, traced.tick);
      frame = top;
    }
  }

  public void endStages() {
    leaveStage();
    end();
    frame = null;
    latest = null;
  }

  /** Says whether the stage can follow its elements. */
  boolean enter(StreamStage next) {
    take(null);
    stage = frame == null ? null : next;
    return stage != null;
  }

  public void leaveStage() {
    if (stage != null) {
      stage.leave(inHand());
    }
    take(null);
    stage = null;
  }

  /** Takes an element in hand, or with null, none. */
  public void take(@Nullable ElementCauses causes) {
    ElementCauses before = inHand();
    if (frame == null || causes == before) {
      return;
    }
    long turn = frame.swapTurn(causes == null ? stepsTurn : causes == latest ? latestsTurn : 0);
    if (before == null) {
      stepsTurn = turn;
    } else if (!before.isUnknown()) {
      latest = before;
      latestsTurn = turn;
    }
    actFor(causes);
  }

  /** Takes in hand an element that was {@linkplain HandOvers handed over}. */
  public static void takeGiven(Carrier given) {
    StreamActor actor = running();
    if (actor != null) {
      actor.take(causesOf(given));
    }
  }

  public ElementCauses inHandOrUnknown() {
    return Objects.requireNonNullElse(inHand(), UNKNOWN);
  }

  /** The causes in hand, and a future's completion. */
  ElementCauses inHandAnd(@Nullable Completion sends) {
    ElementCauses all = inHandOrUnknown();
    for (Completion send = sends; send != null; send = send.also) {
      all = both(all, ElementCauses.of(send.record, send.tick));
    }
    return all;
  }

  /** Gives the element in hand, if there is one, a further cause. */
  public void addCause(Completion send) {
    if (inHand() != null) {
      take(inHandAnd(send));
    }
  }

  /** Notes that a callback or a new substream is queued for this very thread, with no message. */
  public static void queue(StreamPart event) {
    StreamActor actor = running();
    event.causelineFollowed(
        actor != null
            ? actor.inHandOrUnknown()
            : event instanceof Carrier given ? causesOf(given) : UNKNOWN);
  }

  /**
   * Notes that a callback or a stream's start comes next. If it was not queued, a step brings it.
   */
  public static void expect(StreamPart event) {
    StreamActor actor = running();
    if (actor != null) {
      actor.arriving =
          event.causelineFollowed() instanceof ElementCauses queued ? queued : actor.ofStep();
    }
  }

  ElementCauses takeArriving() {
    ElementCauses taken = arriving;
    arriving = UNKNOWN;
    return taken;
  }

  /** The causes of what the running step's message, or the actor's start, has brought. */
  ElementCauses ofStep() {
    Frame top = Frames.current().top();
    top.open();
    boolean begun = top.traced == traced && (top.activation.isInStep() || !traced.hasStepped());
    return begun ? causesOf(traced) : UNKNOWN;
  }

  public static ElementCauses causesOf(Carrier stamp) {
    return ElementCauses.of(stamp.causelineRecord(), stamp.causelineTick());
  }

  /** Takes out the causes that were left on a part of the stream. */
  static ElementCauses takeFrom(StreamPart part) {
    Object left = part.causelineFollowed();
    part.causelineFollowed(null);
    return left instanceof ElementCauses causes ? causes : UNKNOWN;
  }
}
