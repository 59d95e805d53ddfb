package io.causeline.agent.hooks;

import io.causeline.agent.trace.ActorHolder;
import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Quiet;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.actors.Arrivals;
import io.causeline.agent.trace.actors.DeadLetters;
import io.causeline.agent.trace.actors.Misses;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.HandlerEvents;
import io.causeline.agent.trace.core.Lane;
import io.causeline.agent.trace.core.Omissions;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Advice.Thrown;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import io.causeline.recorder.jit.DontInline;
import org.jspecify.annotations.Nullable;

/** Sends, receives, and the transport between them inside one JVM. */
public final class MessageHooks {
  private MessageHooks() {}

  /**
   * Envelopes are stamped as they reach a cell, not as they are made: one that a mailbox rebuilds
   * must stay blank instead of passing for a new send.
   */
  @Hook(in = "actor.ActorCell", method = "sendMessage", arity = 1, probed = Probed.CLASSIC)
  public static final class Send {
    @OnMethodEnter
    public static void enter(@This ActorHolder target, @Argument(0) Parcel envelope) {
      if (!target.causelineQuiet()) {
        Lane.stamp(envelope);
      }
    }
  }

  @Hook(in = "actor.UnstartedCell", method = "sendMessage", arity = 1)
  public static final class SendEarly {
    @OnMethodEnter
    public static void enter(@Argument(0) Parcel envelope) {
      Lane.stamp(envelope);
    }
  }

  @Hook(in = "dispatch.Envelope", method = "copy", probed = Probed.CLASSIC)
  public static final class Copy {
    @OnMethodExit
    public static void exit(@This Carrier original, @Return Carrier copy) {
      Stamps.copy(original, copy);
    }
  }

  @Hook(in = "actor.ActorCell", method = "invoke", probed = Probed.CLASSIC)
  public static final class Receive {
    @OnMethodEnter
    public static @Nullable Object enter(
        @This ActorHolder actorCell, @Argument(0) Parcel envelope) {
      return actorCell.causelineQuiet() ? null : Arrivals.receive(actorCell, envelope);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Object entered, @Thrown @Nullable Throwable thrown) {
      if (entered != null) {
        try {
          LeavesActor.noteFailure(thrown);
        } finally {
          Lane.leaveActor(entered);
        }
      }
    }
  }

  /** Here a typed actor has adapted the message, and a state machine has checked its timer. */
  @Hook(
      in = {
        "actor.typed.internal.adapter.ActorAdapter",
        "actor.FSM",
        "persistence.fsm.PersistentFSMBase"
      },
      method = "handleMessage|processMsg",
      probed = Probed.TYPED)
  public static final class Deliver {
    @OnMethodEnter
    public static void enter(@Argument(0) @Nullable Object message) {
      if (message != null) {
        Lane.deliver(message, false);
      }
    }
  }

  @Hook(in = "actor.typed.Behavior$", method = "interpretMessage", probed = Probed.TYPED)
  public static final class Interpret {
    @OnMethodEnter
    public static void enter(@Argument(2) @Nullable Object message) {
      if (message != null) {
        Lane.deliver(message, true);
      }
    }
  }

  /** A classic router makes a new envelope for each routee, on the sender's thread. */
  @Hook(in = "routing.RoutedActorCell", method = "sendMessage", arity = 1, probed = Probed.CLASSIC)
  public static final class Route extends Leaves {
    @OnMethodEnter
    public static Frame enter(@This Object pool, @Argument(0) Parcel envelope) {
      Lane.stamp(envelope);
      return Misses.pass(Frame.relay(envelope), pool);
    }
  }

  @Hook(in = "pattern.PromiseActorRef", method = "$bang", probed = Probed.CLASSIC)
  public static final class Reply extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter(@Argument(0) @Nullable Object message) {
      return message == null ? null : Frame.reply(message);
    }
  }

  /** A message adapter or a stream's stage, which has no mailbox. */
  @Hook(in = "actor.FunctionRef", method = "$bang")
  public static final class TellFunction extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter(@This Quiet target, @Argument(0) @Nullable Object message) {
      return target.causelineQuiet() ? null : Tell.enter(target, message);
    }
  }

  /** Nor has a selection of any size. */
  @Hook(
      in = {"actor.IgnoreActorRef", "actor.ActorSelection"},
      method = "$bang|tell",
      probed = Probed.CLASSIC)
  public static final class Tell extends Leaves {
    @OnMethodEnter
    @DontInline
    public static @Nullable Frame enter(
        @This Object target, @Argument(0) @Nullable Object message) {
      return message == null
              || ((Frames.isThreadIdle() || !Frames.current().top().hasPast())
                  && MessageClasses.isSocketTraffic(message))
          ? null
          : Misses.pass(Frame.sendAndRelay(message), target);
    }
  }

  /** A publication is one send, however many subscribers it finds. */
  @Hook(in = "event.EventStream", method = "publish", arity = 1, probed = Probed.CLASSIC)
  public static final class Publish extends LeavesTransport {
    @OnMethodEnter
    public static @Nullable Object enter(@Argument(0) @Nullable Object event) {
      if (event == null) {
        return null;
      }
      Frame letter =
          MessageClasses.kindOf(event) == MessageClasses.Kind.UNDELIVERED
              ? DeadLetters.published(event)
              : null;
      return letter != null ? letter : Lane.sendAway(event);
    }
  }

  /** A closed or a full mailbox gives the envelope's message to dead letters. */
  @Hook(
      in = {
        "dispatch.Mailboxes$$anon$1$$anon$2",
        "dispatch.Mailboxes$$anon$2",
        "dispatch.BoundedNodeMessageQueue",
        "dispatch.BoundedQueueBasedMessageQueue",
        "dispatch.BoundedDequeBasedMessageQueue",
        "dispatch.BoundedControlAwareMailbox$MessageQueue"
      },
      method = {"enqueue", "DequeBasedMessageQueue#enqueueFirst"},
      probed = Probed.CLASSIC)
  public static final class Overflow extends Leaves {
    @OnMethodEnter
    public static Frame enter(@Argument(1) Carrier envelope) {
      return Frame.relay(envelope);
    }
  }

  @Hook(
      in = {"actor.DeadLetterActorRef", "actor.EmptyLocalActorRef"},
      method = "$bang",
      probed = Probed.CLASSIC)
  public static final class DeadLetter extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter(
        @This Object reference, @Argument(0) @Nullable Object message) {
      return message == null ? null : DeadLetters.arrive(message, reference);
    }
  }

  @Hook(in = "actor.Dropped", method = Hook.CONSTRUCTOR)
  public static final class Dropped {
    @OnMethodExit
    public static void exit(@This Object notice) {
      DeadLetters.dropped(notice);
    }
  }

  @Hook(in = "actor.UnhandledMessage", method = Hook.CONSTRUCTOR)
  public static final class Unhandled {
    @OnMethodExit
    public static void exit(@This Object notice, @Argument(0) @Nullable Object message) {
      HandlerEvents.unhandled(message);
      Omissions.published(notice);
    }
  }

  /**
   * No case of a classic actor fits. Its {@code unhandled} may be overridden, and publish nothing.
   * The second name is Scala 3's.
   */
  @Hook(in = "actor.Actor$", method = "$anonfun$notHandledFun$1|anonfun$1", arity = 1)
  public static final class NoCaseFits {
    @OnMethodEnter
    public static void enter(@Argument(0) @Nullable Object message) {
      HandlerEvents.unhandled(message);
    }
  }

  /** A state machine only logs what neither its state nor {@code whenUnhandled} takes. */
  @Hook(
      in = {
        "actor.FSM$$anonfun$org$apache$pekko$actor$FSM$$handleEventDefault$1",
        "actor.FSM$$anonfun$akka$actor$FSM$$handleEventDefault$1",
        "actor.FSM$$anon$1",
        "persistence.fsm.PersistentFSMBase$$anonfun$org$apache$pekko$persistence$fsm$PersistentFSMBase$$handleEventDefault$1",
        "persistence.fsm.PersistentFSMBase$$anonfun$akka$persistence$fsm$PersistentFSMBase$$handleEventDefault$1"
      },
      method = "applyOrElse")
  public static final class NoStateFits {
    @OnMethodEnter
    public static void enter(@Argument(0) Object event) {
      if (event.getClass().getName().endsWith("FSM$Event")) {
        HandlerEvents.unhandled(Reflect.call(event, "event"));
      }
    }
  }

  /** Shard regions, shards, singleton proxies and mediators hold messages back in these. */
  @Hook(in = "util.MessageBuffer$Node", method = Hook.CONSTRUCTOR, probed = Probed.CLASSIC)
  public static final class Buffer {
    @OnMethodExit
    public static void exit(@This Parcel node) {
      Frame frame = Frames.current().top();
      // An application's own buffer is its state, and what it sends from there is a new send.
      if (frame.isFrameworks()) {
        frame.send(node.causelineMessage(), node);
        Omissions.heldBack(frame, node.causelineMessage());
      }
    }
  }

  @Hook(in = "util.MessageBuffer$Node", method = "apply", probed = Probed.CLASSIC)
  public static final class Unbuffer extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter(@This Carrier node) {
      return node.causelinePayload() == null ? null : Frame.relay(node);
    }
  }
}
