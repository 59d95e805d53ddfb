package io.causeline.agent.hooks;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Quiet;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.actors.Absences;
import io.causeline.agent.trace.actors.Arrivals;
import io.causeline.agent.trace.actors.Deaths;
import io.causeline.agent.trace.actors.EntityStarts;
import io.causeline.agent.trace.actors.Routing;
import io.causeline.agent.trace.core.Activation;
import io.causeline.agent.trace.core.Ending;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Lane;
import io.causeline.agent.trace.core.Spawns;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.agent.trace.streams.ServedConnection;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Advice.Thrown;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import io.causeline.recorder.BuiltIn;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Spawning, identity, failure and death. */
public final class LifecycleHooks {
  private LifecycleHooks() {}

  /** Notes that the running code spawns the actor with this reference. */
  private static TracedActor spawn(Object reference) {
    Frame spawning = Frames.current().top();
    Absences.spawn(spawning, reference);
    TracedActor child = new TracedActor(reference, spawning);
    ServedConnection.noteSpawn(spawning.traced, child);
    return child;
  }

  /** A top-level actor's cell is made later by its supervisor, so its spawn is noted here. */
  @Hook(in = "actor.RepointableActorRef", method = Hook.CONSTRUCTOR, probed = Probed.CLASSIC)
  public static final class SpawnLater {
    @OnMethodExit
    public static void exit(@This Holder reference) {
      reference.causelineHold(spawn(reference));
    }
  }

  @Hook(in = "actor.ActorCell", method = Hook.CONSTRUCTOR, probed = Probed.CLASSIC)
  public static final class Spawn {
    @OnMethodExit
    public static void exit(
        @This Holder actorCell, @Argument(1) Object self, @Argument(4) Object parent) {
      TracedActor traced =
          self instanceof Holder spawned
              ? (TracedActor) Objects.requireNonNull(spawned.causelineHeld())
              : spawn(self);
      actorCell.causelineHold(traced);
      traced.setParent(tracedActorOf(parent));
      if (Framework.nameOf(parent.getClass()).equals("remote.RemoteActorRef")) {
        traced.setParentElsewhere();
      }
      Spawns.complete(Frames.current().top(), traced);
    }

    private static @Nullable TracedActor tracedActorOf(Object reference) {
      boolean local = Framework.nameOf(reference.getClass()).equals("actor.LocalActorRef");
      Object holder = local ? Reflect.call(reference, "underlying") : reference;
      return holder instanceof Holder it && it.causelineHeld() instanceof TracedActor traced
          ? traced
          : null;
    }
  }

  /** A guardian makes a top-level pool's routees, here or on other nodes, for the pool's spawn. */
  @Hook(in = "routing.RoutedActorCell", method = "start")
  public static final class SpawnRoutees extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter(@This Holder actorCell) {
      TracedActor pool = (TracedActor) Objects.requireNonNull(actorCell.causelineHeld());
      return Frames.current().top().isFrameworks() ? Frame.relay(pool) : null;
    }
  }

  @Hook(in = "actor.ActorCell", method = "systemInvoke", probed = Probed.CLASSIC)
  public static final class Signal extends LeavesActor {
    @OnMethodEnter
    public static Frame enter(@This Holder actorCell, @Argument(0) Object message) {
      TracedActor traced = (TracedActor) Objects.requireNonNull(actorCell.causelineHeld());
      return Arrivals.signal(actorCell, traced, message);
    }
  }

  /** Runs first in every classic actor's constructor, before the actor can send. */
  @Hook(in = "actor.Actor", method = "$init$", probed = Probed.CLASSIC)
  public static final class ClassicActor {
    @OnMethodEnter
    public static void enter(@Argument(0) Object actor) {
      Frame frame = Frames.current().top();
      TracedActor traced = frame.traced();
      if (traced != null && !Framework.nameOf(actor.getClass()).equals(TypedActor.ADAPTER)) {
        traced.identify(actor.getClass());
        if (traced.quiet && actor instanceof Quiet stream) {
          stream.causelineQuiet(true);
        }
        Arrivals.identified(frame, traced);
      }
    }
  }

  @Hook(in = TypedActor.ADAPTER, method = Hook.CONSTRUCTOR, probed = Probed.TYPED)
  public static final class TypedActor {
    static final String ADAPTER = "actor.typed.internal.adapter.ActorAdapter";

    @OnMethodExit
    public static void exit(@Argument(0) Object behavior) {
      Frame frame = Frames.current().top();
      TracedActor traced = frame.traced();
      if (traced != null) {
        traced.identifyTyped(behavior);
        Arrivals.identified(frame, traced);
      }
    }
  }

  @Hook(
      in = {
        "actor.typed.javadsl.AbstractBehavior",
        "actor.typed.javadsl.AbstractMatchingBehavior",
        "actor.typed.scaladsl.AbstractBehavior"
      },
      method = Hook.CONSTRUCTOR,
      probed = Probed.TYPED)
  public static final class BehaviorMade {
    @OnMethodExit
    public static void exit(@This Object behavior) {
      Routing.made(behavior);
    }
  }

  /** One is made before the behavior inside it starts, and another after. */
  @Hook(
      in = "actor.typed.internal.InterceptorImpl",
      method = Hook.CONSTRUCTOR,
      probed = Probed.TYPED)
  public static final class Intercepted {
    @OnMethodExit
    public static void exit(@Argument(0) Object interceptor) {
      Routing.intercept(interceptor);
    }
  }

  /** These are made before their actor is, so it is their start that shows whose they are. */
  @Hook(
      in = {
        "persistence.typed.javadsl.EventSourcedBehavior",
        "persistence.typed.state.javadsl.DurableStateBehavior"
      },
      method = "apply")
  public static final class PersistentBehaviorStarted {
    @OnMethodEnter
    public static void enter(@This Object behavior) {
      BehaviorMade.exit(behavior);
    }
  }

  @Hook(in = "actor.dungeon.FaultHandling", method = "handleInvokeFailure", probed = Probed.CLASSIC)
  public static final class Failure {
    @OnMethodEnter
    public static void enter(@Argument(1) Throwable failure) {
      Frame frame = Frames.current().top();
      Arrivals.failedToBeMade(frame);
      fail(failure);
      if (frame.traced != null) {
        frame.traced.awaitsDecision = true;
      }
    }
  }

  /** A suspended parent takes a failure up later, within some other signal. */
  @Hook(in = "actor.dungeon.FaultHandling", method = "handleFailure")
  public static final class ChildFailure {
    @OnMethodEnter
    public static void enter(@Argument(0) Carrier failure) {
      Arrivals.supervise(failure);
    }
  }

  /** Persistence only logs these. Any other throw may yet be caught by the actor's own override. */
  @Hook(in = "actor.Actor", method = "aroundReceive")
  public static final class RecoveryFailure {
    @OnMethodExit(onThrow = true)
    public static void exit(@Argument(1) Object message, @Thrown @Nullable Throwable failure) {
      if (failure != null
          && (Framework.isA(message.getClass(), "persistence.PersistentRepr")
              || Framework.isA(message.getClass(), "persistence.SnapshotOffer"))) {
        fail(failure);
      }
    }
  }

  /** The framework only logs what is thrown as an actor stops or is about to restart. */
  @Hook(
      in = {"actor.Actor", TypedActor.ADAPTER},
      method = {"aroundPostStop", "aroundPreRestart"})
  public static final class LastFailure {
    @OnMethodExit(onThrow = true)
    public static void exit(@Thrown @Nullable Throwable failure) {
      if (failure != null) {
        fail(failure);
      }
    }
  }

  /** A typed supervisor deals with a failure inside the step, where the cell never sees it. */
  @Hook(
      in = "actor.typed.internal.AbstractSupervisor",
      method = "isInstanceOfTheThrowableClass",
      probed = Probed.TYPED)
  public static final class SupervisedFailure {
    @OnMethodEnter
    public static void enter(@Argument(0) Throwable failure) {
      fail(failure);
    }
  }

  /** What the new instance throws is a failure of its own. */
  @Hook(
      in = {"actor.typed.internal.RestartSupervisor", "actor.dungeon.FaultHandling"},
      method = "restartCompleted|finishRecreate")
  public static final class SetUpAgain {
    @OnMethodEnter
    public static void enter() {
      TracedActor traced = Frames.current().top().traced();
      if (traced != null) {
        traced.beginSetUp();
      }
      Activation activation = Frames.current().top().activation();
      if (activation != null) {
        activation.restart();
      }
    }
  }

  /**
   * While a typed actor restarts, its supervisor takes the notices of the children that it stops.
   */
  @Hook(in = "actor.typed.internal.RestartSupervisor", method = "aroundSignal")
  public static final class SignalInRestart {
    @OnMethodEnter
    public static @Nullable Activation enter(
        @FieldValue("restartingInProgress") @Nullable Object restart) {
      return restart == null ? null : Frames.current().top().activation();
    }

    @OnMethodExit
    public static void exit(@Enter @Nullable Activation restarting) {
      if (restarting != null) {
        restarting.leaveToSupervisor();
      }
    }
  }

  /** What a signal's handler throws is a failure of its own, which a supervisor may only log. */
  @Hook(in = "actor.typed.Behavior$", method = "interpretSignal")
  public static final class TypedSignal {
    @OnMethodEnter
    public static @Nullable Activation enter(@Argument(2) @Nullable Object signal) {
      Activation activation = Frames.current().top().activation();
      if (activation == null || signal == null) {
        return null;
      } else if (Framework.nameOf(signal.getClass()).equals("actor.typed.PreRestart$")) {
        activation.leaveWrite();
      }
      return activation.setFailed(false) ? activation : null;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @Enter @Nullable Activation hadFailed, @Thrown @Nullable Throwable failure) {
      if (failure != null) {
        fail(failure);
      } else if (hadFailed != null) {
        hadFailed.setFailed(true);
      }
    }
  }

  @Hook(in = "actor.ActorCell", method = "stop", arity = 1)
  public static final class StopSelf {
    @OnMethodEnter
    public static void enter(@Argument(0) @Nullable Object target) {
      Frame frame = Frames.current().top();
      Activation activation = frame.activation();
      if (activation != null
          && target != null
          && Objects.requireNonNull(frame.traced()).is(target)) {
        activation.stopSelf();
      }
    }
  }

  @Hook(in = "dispatch.sysmsg.Terminate", method = Hook.CONSTRUCTOR, probed = Probed.CLASSIC)
  public static final class StopRequest {
    @OnMethodExit
    public static void exit(@This Carrier request) {
      Frame frame = Frames.current().top();
      frame.send(BuiltIn.SIGNAL, request);
      Activation activation = frame.activation();
      if (activation != null) {
        activation.askToStop();
      }
      // Naming the sender lets an actor that stops itself see that this is no message.
      request.causelineCarry(request.causelineRecord(), request.causelineTick(), frame.traced());
    }
  }

  /** A child's failure, and its parent's decision. */
  @Hook(
      in = {"dispatch.sysmsg.Failed", "dispatch.sysmsg.Recreate", "dispatch.sysmsg.Resume"},
      method = Hook.CONSTRUCTOR,
      probed = Probed.CLASSIC)
  public static final class Supervision {
    @OnMethodExit
    public static void exit(@This Carrier signal) {
      Frames.current().top().send(BuiltIn.SIGNAL, signal);
    }
  }

  @Hook(in = "actor.dungeon.FaultHandling", method = "finishTerminate")
  public static final class LastChildGone {
    @OnMethodEnter
    public static void enter() {
      Ending.begin();
    }
  }

  @Hook(in = "dispatch.MessageDispatcher", method = "unregister", probed = Probed.CLASSIC)
  public static final class Death {
    @OnMethodEnter
    public static void enter(@Argument(0) Holder actorCell) {
      Deaths.die((TracedActor) Objects.requireNonNull(actorCell.causelineHeld()));
    }
  }

  @Hook(
      in = "dispatch.sysmsg.DeathWatchNotification",
      method = Hook.CONSTRUCTOR,
      probed = Probed.CLASSIC)
  public static final class DeathNotice {
    @OnMethodExit
    public static void exit(
        @This Carrier notice,
        @Argument(0) Object dead,
        @Argument(1) boolean seenAlive,
        @Argument(2) boolean nodeGone) {
      Deaths.notice(notice, dead, !seenAlive || nodeGone);
    }
  }

  /** A watcher with no mailbox, such as a graceful stop's future, takes a notice at once. */
  @Hook(
      in = {"pattern.PromiseActorRef", "actor.FunctionRef"},
      method = "sendSystemMessage",
      probed = Probed.CLASSIC)
  public static final class DirectNotice extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter(@Argument(0) Object signal) {
      return signal instanceof Carrier notice ? Frame.relay(notice) : null;
    }
  }

  /** A shard may stop other entities while it delivers a message to one. */
  @Hook(in = "cluster.sharding.Shard", method = "passivate", arity = 2)
  public static final class Passivation extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter() {
      Object inHand = Frames.current().top().causelinePayload();
      boolean asked =
          inHand != null
              && Framework.nameOf(inHand.getClass())
                  .equals("cluster.sharding.ShardRegion$Passivate");
      return asked ? null : Frame.originate();
    }
  }

  /** What a shard does to find or start an entity is no transport of the message in hand. */
  @Hook(in = "cluster.sharding.Shard", method = "getOrCreateEntity")
  public static final class FindEntity extends LeavesTransport {
    @OnMethodEnter
    public static Object enter() {
      return Lane.originateInActor();
    }
  }

  @Hook(in = "cluster.sharding.Shard", method = "getOrCreateEntity", at = "Function1.apply")
  public static final class EntityFactory {
    @OnMethodEnter
    public static @Nullable Frame enter(@Argument(1) Object entityId) {
      return EntityStarts.beginFactory((String) entityId);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Frame factory) {
      if (factory != null) {
        EntityStarts.endFactory(factory);
      }
    }
  }

  static void fail(Throwable failure) {
    Activation activation = Frames.current().top().activation();
    if (activation != null) {
      Throwable cause = failure;
      while (Framework.owns(cause.getClass()) && cause.getCause() != null) {
        cause = cause.getCause();
      }
      activation.fail(cause);
    }
  }
}
