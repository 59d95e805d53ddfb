package io.causeline.agent.hooks;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.actors.Redeliveries;
import io.causeline.agent.trace.core.Activation;
import io.causeline.agent.trace.core.CallSites;
import io.causeline.agent.trace.core.CallSites.Sited;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.HandlerEvents;
import io.causeline.agent.trace.core.Journals;
import io.causeline.agent.trace.core.LateWrites;
import io.causeline.agent.trace.core.PersistenceLane;
import io.causeline.agent.trace.core.StoreRequests;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Advice.Thrown;
import io.causeline.agent.weave.Hook;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.base.Sites;
import org.jspecify.annotations.Nullable;

/**
 * Persistent actors: which commands are steps, and which of them a write's callback belongs to.
 * These hooks are not probed, so each is on what Scala cannot inline: a constructor, the getter of
 * a private field, or a method that is called through its supertype.
 */
public final class PersistenceHooks {
  private static final String ASYNC_CALLBACK = "persistence.Eventsourced$AsyncHandlerInvocation";
  private static final String CALLBACK = "persistence.Eventsourced$StashingHandlerInvocation";
  private static final String EVENTS = "persistence.typed.internal.";
  private static final String STATE = "persistence.typed.state.internal.";
  private static final String WRITING_EVENTS = EVENTS + "Running$PersistingEvents";
  private static final String WRITING_STATE = STATE + "Running$PersistingState";

  private static final String DELIVERY = "persistence.AtLeastOnceDelivery$Internal$Delivery";

  private PersistenceHooks() {}

  /** This is the actor's first send, unless its constructor has made one. No release inlines it. */
  @Hook(in = "persistence.Eventsourced", method = "requestRecoveryPermit")
  public static final class Recover {
    @OnMethodEnter
    public static void enter(@This Object actor) {
      Journals.recoverEvents(
          Reflect.call(actor, "context", "system"),
          Reflect.call(actor, "journal"),
          (String) Reflect.call(actor, "persistenceId"));
    }
  }

  @Hook(in = EVENTS + "BehaviorSetup", method = Hook.CONSTRUCTOR)
  public static final class TypedRecover {
    @OnMethodExit
    public static void exit(@This Object setUp) {
      Journals.recoverEvents(
          Reflect.call(setUp, "context", "system"),
          Reflect.call(setUp, "journal"),
          (String) Reflect.call(setUp, "persistenceId", "id"));
    }
  }

  @Hook(in = STATE + "BehaviorSetup", method = Hook.CONSTRUCTOR)
  public static final class RecoverState {
    @OnMethodExit
    public static void exit(@This Object setUp) {
      Journals.recoverState(
          Reflect.call(setUp, "context", "system"),
          Reflect.call(setUp, "settings", "durableStateStorePluginId"),
          Reflect.call(setUp, "durableStateStore"),
          (String) Reflect.call(setUp, "persistenceId", "id"));
    }
  }

  @Hook(in = "persistence.AtomicWrite", method = Hook.CONSTRUCTOR)
  public static final class WriteEvents {
    @OnMethodExit
    public static void exit(@Argument(0) Object events) {
      HandlerEvents.writeBegun();
      Journals.writing(events);
    }
  }

  @Hook(in = "persistence.SnapshotProtocol$SaveSnapshot", method = Hook.CONSTRUCTOR)
  public static final class AskToSave {
    @OnMethodExit
    public static void exit(@This Holder request) {
      Journals.askToSave(request);
    }
  }

  @Hook(
      in = {
        "persistence.SnapshotProtocol$SaveSnapshot",
        "persistence.SnapshotProtocol$DeleteSnapshot",
        "persistence.SnapshotProtocol$DeleteSnapshots",
        "persistence.JournalProtocol$DeleteMessagesTo"
      },
      method = Hook.CONSTRUCTOR)
  public static final class AskStore {
    @OnMethodExit
    public static void exit(@This Object request) {
      StoreRequests.ask(request);
    }
  }

  @Hook(in = "persistence.SnapshotMetadata", method = Hook.CONSTRUCTOR)
  public static final class SnapshotDated {
    @OnMethodExit
    public static void exit(@This Object metadata) {
      Journals.dated(metadata);
    }
  }

  @Hook(in = STATE + "Recovering$RecoveryState", method = Hook.CONSTRUCTOR)
  public static final class StateRead {
    @OnMethodExit
    public static void exit(@Argument(0) long revision) {
      Journals.readRevision(revision);
    }
  }

  /** The next revision's state is made just before the store is called. */
  @Hook(in = STATE + "Running$RunningState", method = Hook.CONSTRUCTOR)
  public static final class StateRevised {
    @OnMethodExit
    public static void exit(@Argument(0) long revision) {
      Journals.writingRevision(revision);
    }
  }

  @Hook(in = DELIVERY, method = Hook.CONSTRUCTOR)
  public static final class DeliverLater {
    @OnMethodExit
    public static void exit(@This Carrier delivery) {
      Redeliveries.keep(delivery);
    }
  }

  /** One timer repeats all of an actor's deliveries, whichever step asked for them. */
  @Hook(in = DELIVERY, method = "message")
  public static final class Redeliver {
    @OnMethodEnter
    public static void enter(@This Carrier delivery) {
      Redeliveries.takeUp(delivery);
    }
  }

  @Hook(in = "persistence.AtLeastOnceDeliveryLike", method = "onReplaySuccess")
  public static final class RedeliverRecovered {
    @OnMethodEnter
    public static @Nullable Frame enter() {
      return Redeliveries.beginAfterRecovery();
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Frame actor) {
      if (actor != null) {
        Redeliveries.endAfterRecovery(actor);
      }
    }
  }

  @Hook(
      in = {CALLBACK, ASYNC_CALLBACK},
      method = Hook.CONSTRUCTOR)
  public static final class Persist {
    @OnMethodExit
    public static void exit(@This Carrier callback) {
      Activation activation = Frames.current().top().activation();
      if (activation != null) {
        activation.mark(callback);
      }
    }
  }

  /** {@code defer} queues its callback, and then gives the journal this in place of an event. */
  @Hook(in = "persistence.NonPersistentRepr", method = Hook.CONSTRUCTOR)
  public static final class Defer {
    @OnMethodExit
    public static void exit() {
      LateWrites.noteDeferred();
    }
  }

  @Hook(
      in = "persistence.Eventsourced",
      method = {"aroundPreRestart", "aroundPostStop"})
  public static final class LeaveWrites {
    @OnMethodEnter
    public static void enter(@This Object actor) {
      LateWrites.leave(actor);
    }
  }

  /** A classic actor may have taken other steps since it asked for the write. */
  @Hook(
      in = {CALLBACK, ASYNC_CALLBACK},
      method = "handler")
  public static final class Persisted {
    @OnMethodEnter
    public static void enter(@This Carrier callback) {
      Activation activation = Frames.current().top().activation();
      if (activation != null) {
        activation.returnTo(callback, BuiltIn.PERSISTED);
        HandlerEvents.callingBack(callback, ((Sited) callback).causelineSite());
      }
    }
  }

  @Hook(
      in = {WRITING_EVENTS, WRITING_STATE},
      method = Hook.CONSTRUCTOR)
  public static final class TypedPersist {
    @OnMethodExit
    public static void exit() {
      HandlerEvents.writeBegun();
      PersistenceLane.beginWrite();
    }
  }

  /** What writes or replies later keeps the line that has asked for it. */
  @Hook(
      in = {
        CALLBACK,
        ASYNC_CALLBACK,
        EVENTS + "Persist",
        EVENTS + "PersistAll",
        EVENTS + "Callback",
        STATE + "Persist",
        STATE + "Callback"
      },
      method = Hook.CONSTRUCTOR)
  public static final class KeepLine {
    @OnMethodExit
    public static void exit(@This Sited later) {
      later.causelineSite(CallSites.ofLater());
    }
  }

  /** The function that sends a reply is about to run. */
  @Hook(
      in = {EVENTS + "Callback", STATE + "Callback"},
      method = "sideEffect")
  public static final class Reply {
    @OnMethodExit
    public static void exit(@This Sited reply) {
      CallSites.at(reply.causelineSite());
    }
  }

  /** The effect has the event as the application made it, before any adapter. */
  @Hook(
      in = {EVENTS + "Persist", STATE + "Persist"},
      method = "event|newState")
  public static final class Writing {
    @OnMethodExit
    public static void exit(@This Sited effect, @Return @Nullable Object value) {
      HandlerEvents.writing(value, false, effect.causelineSite());
    }
  }

  @Hook(in = EVENTS + "PersistAll", method = "events")
  public static final class WritingAll {
    @OnMethodExit
    public static void exit(@This Sited effect, @Return @Nullable Object events) {
      HandlerEvents.writing(events, true, effect.causelineSite());
    }
  }

  /**
   * A replica writes another's event with no effect. Early releases of Akka 2.6 have no replicas.
   */
  @Hook(
      in = EVENTS + "Running$HandlingCommands",
      method = "handleExternalReplicatedEventPersist",
      neededWith = "persistence.typed.ReplicaId")
  public static final class WritingReplicated {
    @OnMethodEnter
    public static void enter(@Argument(1) Object replicated) {
      HandlerEvents.writing(Reflect.call(replicated, "event"), false, Sites.NONE);
    }
  }

  /** A typed actor stashes commands during a write, but takes a step for a death notice. */
  @Hook(
      in = {WRITING_EVENTS, WRITING_STATE, EVENTS + "Running$StoringSnapshot"},
      method = "onMessage")
  public static final class TypedPersisted {
    @OnMethodEnter
    public static void enter(@Argument(0) Object message) {
      PersistenceLane.returnToWrite();
      HandlerEvents.duringWrite(message);
    }
  }

  /** Persistence only logs what this handler throws as the actor stops or restarts. */
  @Hook(
      in = {EVENTS + "BehaviorSetup", STATE + "BehaviorSetup"},
      method = "onSignal",
      at = "applyOrElse")
  public static final class SignalHandler {
    @OnMethodExit(onThrow = true)
    public static void exit(@Thrown @Nullable Throwable failure) {
      if (failure != null) {
        LifecycleHooks.fail(failure);
      }
    }
  }

  /** A command may be discarded from here on: the stash is full, or the actor is about to stop. */
  @Hook(
      in = {
        EVENTS + "InternalProtocol$IncomingCommand",
        STATE + "InternalProtocol$IncomingCommand"
      },
      method = Hook.CONSTRUCTOR)
  public static final class Command {
    @OnMethodExit
    public static void exit() {
      PersistenceLane.awaitHandler(true);
    }
  }

  @Hook(
      in = {EVENTS + "BehaviorSetup", STATE + "BehaviorSetup"},
      method = "commandHandler")
  public static final class CommandHandled {
    @OnMethodEnter
    public static void enter() {
      PersistenceLane.awaitHandler(false);
    }
  }
}
