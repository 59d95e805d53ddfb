package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.FrameworkRole;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.MessageClasses.Kind;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Frame.Mode;
import io.causeline.agent.trace.core.Frame.Relays;
import io.causeline.agent.trace.core.TracedActor.Role;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Gives a past to what the framework's own actors send, besides the messages that they pass on.
 *
 * <p>A relay's answer comes from a strand that receives the request, so two requests stay
 * unordered. A service is recorded as an actor, from the first message that has a past. Until then,
 * nothing of the application's has reached it, and its gossip and its ticks leave no record.
 */
public final class Answers {
  private Answers() {}

  /** Enters a relay, to pass this envelope's message on. */
  public static void relay(Frame frame, TracedActor traced, Parcel envelope) {
    frame.wrapped = envelope.causelineMessage();
    if (frame.payload == null) {
      frame.payload = MessageClasses.unwrap(frame.wrapped);
    }
    // A shard hands on what the application's own extractor takes out of the message.
    boolean extracts =
        traced.role == Role.SHARD && MessageClasses.kindOf(frame.payload) == Kind.APPLICATION;
    frame.push(Mode.FRAMEWORK, extracts ? Relays.ANY : Relays.SAME);
    if (traced.doesIo && !traced.started && registersStream(envelope)) {
      traced.quiet = true;
    }
    receive(frame, traced, envelope);
  }

  /** Notes that the frame's actor has been handed a message. A service may need it much later. */
  public static void receive(Frame frame, TracedActor traced, Object envelope) {
    if (traced.frameworkRole == FrameworkRole.SILENT || !hasPast(frame)) {
      return;
    }
    if (traced.doesIo && isFromStream(envelope)) {
      // A stream's connection is the edge of the process: what comes in over it is a root.
      frame.causelineCarry(Stamp.NONE, Stamps.NO_PAST, frame.payload);
    } else if (traced.frameworkRole.keepsState()) {
      open(frame, traced);
    }
  }

  /** Notes that the frame's actor is being set up. */
  public static void setUp(Frame frame, TracedActor traced) {
    if (traced.frameworkRole == FrameworkRole.ERRAND && hasPast(frame)) {
      open(frame, traced);
    }
  }

  /** Begins anew on a relay's answers to what the frame holds, which also come after these. */
  static void answerAfter(Frame frame, TracedActor relay, @Nullable Completion sends) {
    frame.answering = false;
    if (sends == null) {
      return;
    }
    Context context = frame.context;
    frame.saveContext();
    if (!hasPast(frame)) {
      Node.recorder().root(context, Activation.FRAMEWORK_THREAD, BuiltIn.REQUEST);
      frame.causelineCarry(context.stampId(), context.stampBits(), frame.payload);
    }
    open(frame, relay);
    Ending.follow(context, sends, true);
  }

  /** Stamps a message that the framework has made. */
  @DontInline
  public static void send(Frame frame, Object message, OwnCarrier out) {
    TracedActor traced = frame.traced;
    if (traced != null && traced.controller != null) {
      traced.controller.send(frame, message, out);
    } else if (traced == null
        ? endsRelaying(frame, message)
        : completesInStore(frame, traced, message)) {
      out.causelineCarry(frame.record, frame.tick, message);
    } else if (traced == null || !answers(frame, traced, message)) {
      sendWithNoPast(frame, message, out);
    } else if (!traced.frameworkRole.keepsState() && !Stamp.isRecord(frame.record)) {
      out.causelineCarry(Stamp.NONE, 0, message);
    } else {
      open(frame, traced);
      frame.recordDeferred();
      Node.recorder().send(frame.context, message);
      out.causelineCarry(frame.context.stampId(), frame.context.stampBits(), message);
    }
  }

  /**
   * Such a send becomes a root when it is received. But sharding sends the application's own stop
   * messages, and a killed container's ring must have those.
   */
  private static void sendWithNoPast(Frame frame, Object message, OwnCarrier out) {
    if (frame.traced != null
        && frame.traced.doesSharding
        && MessageClasses.isApplications(message)
        && Node.recorder().watchesFrameworksSend(message)) {
      Node.recorder().root(frame.context, Activation.FRAMEWORK_THREAD, message);
      out.causelineCarry(frame.context.stampId(), frame.context.stampBits(), message);
    } else {
      out.causelineCarry(Stamp.NONE, Stamps.NO_PAST, message);
    }
  }

  /** A router that waits for its routees answers later, as when they have taken too long. */
  private static boolean endsRelaying(Frame frame, Object message) {
    return frame.continuation.servesRelayed()
        && (message == BuiltIn.COMPLETION || MessageClasses.isFailedStatus(message));
  }

  private static boolean completesInStore(Frame frame, TracedActor traced, Object message) {
    return traced.isStore && message == BuiltIn.COMPLETION && frame.relays != Frame.Relays.NOTHING;
  }

  private static boolean answers(Frame frame, TracedActor traced, Object message) {
    if (frame.relays == Frame.Relays.NOTHING) {
      return false;
    } else if (traced.frameworkRole == FrameworkRole.SILENT) {
      return traced.isStore
          && hasPast(frame)
          && (MessageClasses.isApplications(message) || MessageClasses.isCommon(message));
    } else if (message == BuiltIn.TIMER
        && traced.role != Role.BACKOFF
        && !managesPool(frame)
        && !traced.isStopper()) {
      // A timer that is armed again at each tick would keep one request's past alive for ever.
      return false;
    } else if (traced.frameworkRole.keepsState()) {
      return traced.started;
    }
    Object request = frame.payload;
    return hasPast(frame)
        && request != BuiltIn.SPAWN
        && !(traced.doesSharding
            && request != null
            && MessageClasses.kindOf(request) == Kind.APPLICATION);
  }

  /** A pool stops a routee that it has removed by a timer, which fires once. */
  private static boolean managesPool(Frame frame) {
    return frame.payload != null
        && Framework.isA(frame.payload.getClass(), "routing.RouterManagementMesssage");
  }

  /** Records the receive from which the frame's answers come, unless that is done. */
  @DontInline
  private static void open(Frame frame, TracedActor traced) {
    if (frame.answering) {
      return;
    }
    frame.answering = true;
    frame.saveContext();
    traced.describeAsFrameworks();
    Recorder recorder = Node.recorder();
    Context context = frame.context;
    if (!traced.frameworkRole.keepsState()) {
      recorder.strand(context, traced, BuiltIn.REQUEST, frame.record, frame.tick);
      if (showsSpawn(frame, traced)) {
        recorder.waited(context, BuiltIn.SPAWN, traced.record, traced.tick);
      }
      // All that a backoff supervisor says depends on whether its child has ended.
      if (traced.role == Role.BACKOFF || FrameworkRole.asksForChildren(frame.payload)) {
        Ending.follow(context, Ending.children(traced), true);
      } else if (FrameworkRole.asksForRecipients(frame.payload) && Ending.hasHeardOfEnd(traced)) {
        recorder.waited(context, BuiltIn.COMPLETIONS, Ending.heardOf(traced), 0);
      }
      return;
    }
    traced.started = true;
    Object request = frame.payload == null ? BuiltIn.REQUEST : frame.payload;
    if (request == BuiltIn.SPAWN || FrameworkRole.answersOnly(traced.frameworkClass, request)) {
      // An task's time-out belongs to the request for which it was spawned.
      Carrier cause =
          hasPast(frame) || traced.frameworkRole != FrameworkRole.ERRAND ? frame : traced;
      long record = Stamps.isBlank(cause) ? Stamp.UNKNOWN : cause.causelineRecord();
      recorder.enter(context, traced, BuiltIn.REQUEST, record, cause.causelineTick());
      recorder.mark(context);
    } else if (hasPast(frame)) {
      recorder.step(context, traced, BuiltIn.REQUEST, frame.record, frame.tick);
    } else {
      recorder.root(context, Activation.FRAMEWORK_THREAD, BuiltIn.REQUEST);
      recorder.step(context, traced, BuiltIn.REQUEST, context.stampId(), context.stampBits());
    }
  }

  /** Whether the relay's answer says that it exists, which it does only after its spawn. */
  private static boolean showsSpawn(Frame frame, TracedActor relay) {
    return Stamp.isRecord(relay.record)
        && frame.payload != null
        && Framework.isA(frame.payload.getClass(), "actor.Identify");
  }

  private static boolean hasPast(Frame frame) {
    return !Stamps.hasNoPast(frame.record, frame.tick);
  }

  /** Whether this tells a connection that it will talk to a stream from now on. */
  static boolean registersStream(Parcel envelope) {
    return Framework.nameOf(envelope.causelineMessage().getClass()).equals("io.Tcp$Register")
        && isFromStream(envelope);
  }

  private static boolean isFromStream(Object message) {
    return message instanceof Parcel envelope
        && Framework.nameOf(Reflect.call(envelope, "sender").getClass())
            .equals("actor.FunctionRef");
  }
}
