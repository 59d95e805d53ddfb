package io.causeline.agent.hooks;

import io.causeline.agent.trace.core.Lane;
import io.causeline.agent.trace.core.Omissions;
import io.causeline.agent.trace.core.OwnMessages;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Hook;
import org.jspecify.annotations.Nullable;

/** What the framework tells an actor by no mailbox. None of it is a step. */
public final class SignalHooks {
  private SignalHooks() {}

  @Hook(in = "actor.typed.Behavior$", method = "interpretSignal")
  public static final class Lifecycle {
    @OnMethodEnter
    public static void enter(@Argument(2) @Nullable Object signal) {
      if (signal != null) {
        Omissions.told(signal);
      }
    }
  }

  @Hook(
      in = {
        "persistence.typed.internal.BehaviorSetup",
        "persistence.typed.state.internal.BehaviorSetup"
      },
      method = "onSignal")
  public static final class TypedPersistence {
    @OnMethodEnter
    public static void enter(@Argument(1) @Nullable Object signal) {
      Lifecycle.enter(signal);
    }
  }

  /** A classic actor's recovery hands this function {@code SnapshotOffer} and its like. */
  @Hook(in = "persistence.Eventsourced$$anon$2$$anonfun$1", method = "applyOrElse")
  public static final class ClassicRecovery {
    @OnMethodEnter
    public static void enter(@Argument(0) @Nullable Object message) {
      Lifecycle.enter(message);
    }
  }

  @Hook(in = "actor.ActorCell", method = "watchWith")
  public static final class WatchWith {
    @OnMethodEnter
    public static void enter(
        @Argument(0) @Nullable Object watched, @Argument(1) @Nullable Object message) {
      if (watched != null && message != null) {
        OwnMessages.watchWith(watched, message);
      }
    }
  }

  @Hook(in = "actor.ActorCell", method = "unwatch")
  public static final class Unwatch {
    @OnMethodEnter
    public static void enter(@Argument(0) Object watched) {
      var unused = OwnMessages.endWatch(Lane.runningActor(), watched);
    }
  }

  @Hook(in = "actor.ActorCell", method = "setReceiveTimeout")
  public static final class SetReceiveTimeout {
    @OnMethodEnter
    public static void enter() {
      OwnMessages.setReceiveTimeout();
    }
  }
}
