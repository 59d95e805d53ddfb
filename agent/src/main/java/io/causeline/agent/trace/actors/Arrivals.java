package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.ActorHolder;
import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Answers;
import io.causeline.agent.trace.core.Ending;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frame.Mode;
import io.causeline.agent.trace.core.Frame.Relays;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Lane;
import io.causeline.agent.trace.core.StoreRequests;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.agent.trace.core.TracedActor.Role;
import io.causeline.agent.trace.core.Waits.RunsStream;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.Stamp;
import java.util.Objects;

/** Opens the frame in which an actor, the application's or the framework's, takes a message. */
public final class Arrivals {
  private Arrivals() {}

  /** Enters an actor to handle an envelope. {@link Lane#leaveActor} ends that. */
  @DontInline
  public static Object receive(ActorHolder actorCell, Parcel envelope) {
    Lane lane = Lane.tryReceive(actorCell, envelope);
    return lane != null ? lane : receiveInFrame(actorCell, envelope);
  }

  /** The same by the general path. {@code actorCell} is the framework's own object. */
  @DontInline
  public static Frame receiveInFrame(ActorHolder actorCell, Parcel envelope) {
    TracedActor held = (TracedActor) Objects.requireNonNull(actorCell.causelineHeld());
    TracedActor part = held.elements instanceof RunsStream stream ? stream.takerOf(envelope) : held;
    TracedActor traced = Routing.takerOf(part, envelope.causelineMessage());
    StoreRequests.stampAnswer(traced, envelope);
    Frames stack = Frames.current();
    Frame outer = stack.top();
    Frame frame = stack.next();
    Object message = envelope.causelineMessage();
    frame.traced = traced;
    frame.causelineCarry(
        envelope.causelineRecord(), envelope.causelineTick(), envelope.causelinePayload());
    if (frame.payload == null && outer.traced == traced) {
      // A selection's last hop calls the actor again, with a new envelope.
      Stamps.copy(outer, frame);
    }
    if (!traced.recorded) {
      Answers.relay(frame, traced, envelope);
      if (traced.quiet) {
        actorCell.causelineQuiet(true);
      }
      return frame;
    }
    frame.push(Mode.ACTOR, Relays.NOTHING).saveContext();
    frame.activation.begin(actorCell, message);
    return frame;
  }

  /** Enters an actor to handle a system message. */
  @DontInline
  public static Frame signal(Object actorCell, TracedActor traced, Object message) {
    Frame frame = Frames.current().next();
    frame.traced = traced;
    frame.causelineCarry(Stamp.NONE, Stamps.NO_PAST, null);
    if (message instanceof Carrier stamped && stamped.causelinePayload() != traced) {
      Stamps.copy(stamped, frame);
    }
    if (traced.role == Role.UNIDENTIFIED) {
      frame.push(Mode.LOST, Relays.NOTHING);
      traced.expect((Class<?>) Reflect.call(actorCell, "props", "actorClass"));
      if (traced.recorded) {
        identified(frame, traced);
      }
      return frame;
    } else if (!traced.recorded) {
      if (frame.payload == BuiltIn.DEATH_NOTICE) {
        Deaths.keepNotice(frame, traced, actorCell, message);
      } else if (MessageClasses.isStopRequest(message)) {
        Carrier request = (Carrier) message;
        frame.causelineCarry(request.causelineRecord(), request.causelineTick(), BuiltIn.SIGNAL);
        Ending.noteRequest(traced, request);
      }
      Answers.receive(frame.push(Mode.FRAMEWORK, Relays.SAME), traced, message);
      return frame;
    }
    frame.push(Mode.ACTOR, Relays.NOTHING).saveContext();
    if (frame.payload == BuiltIn.DEATH_NOTICE) {
      // The notice is received later, as the message that this frame makes of it.
      frame.activation.enterBetweenSteps();
      if (!(Boolean) Reflect.call(actorCell, "childrenRefs", "isNormal")) {
        // A parent that is stopping or restarting goes on only when its children have ended.
        frame.activation.follow(frame.record, frame.tick);
      } else {
        Deaths.keepNotice(frame, traced, actorCell, message);
      }
    } else if (MessageClasses.isSupervision(message)) {
      frame.activation.enterBetweenSteps();
      frame.activation.takeDecision(MessageClasses.isRestart(message));
      traced.awaitsDecision &= MessageClasses.isChildsFailure(message);
    } else {
      frame.activation.enterForMessage();
    }
    return frame;
  }

  /** Makes a child's failure the cause of what its parent, the running actor, does about it. */
  public static void supervise(Carrier failure) {
    Frame frame = Frames.current().top();
    if (frame.mode == Mode.ACTOR) {
      Stamps.copy(failure, frame);
      frame.activation.enterForMessage();
    }
  }

  /** Enters an actor whose {@code Props} have thrown, if nothing has shown its class yet. */
  public static void failedToBeMade(Frame frame) {
    TracedActor traced = frame.traced;
    if (traced != null && traced.role == Role.UNIDENTIFIED) {
      traced.expectAny();
      if (traced.recorded) {
        identified(frame, traced);
      }
    }
  }

  /** Goes on with an actor's creation, now that its class is known. */
  @DontInline
  public static void identified(Frame frame, TracedActor traced) {
    if (!traced.recorded) {
      // A router's or a supervisor's children were spawned by whoever spawned it. A restart
      // keeps the signal that asked for it.
      if (frame.mode != Mode.FRAMEWORK || frame.payload == null) {
        Stamps.copy(traced, frame);
        HandOffs.setUp(frame, traced);
        Answers.setUp(frame.push(Mode.FRAMEWORK, Relays.SAME), traced);
      }
    } else if (!traced.started) {
      frame.push(Mode.ACTOR, Relays.NOTHING).saveContext();
      frame.activation.oweStart();
    }
  }
}
