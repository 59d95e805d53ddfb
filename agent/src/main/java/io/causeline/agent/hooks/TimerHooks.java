package io.causeline.agent.hooks;

import io.causeline.agent.trace.ActorHolder;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Activation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.JournalRoute;
import io.causeline.agent.trace.core.Lane;
import io.causeline.agent.trace.tasks.Firing;
import io.causeline.agent.trace.tasks.Timers;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import org.jspecify.annotations.Nullable;

/** The scheduler, and the actors' timers on top of it. */
public final class TimerHooks {
  public static final String SCHEDULER = "actor.LightArrayRevolverScheduler";
  public static final String MANUAL_SCHEDULER = "testkit.ExplicitlyTriggeredScheduler";
  private static final String TIMER = SCHEDULER + "$TaskHolder";
  private static final String CLASSIC_TIMERS = "actor.TimerSchedulerImpl";
  private static final String TYPED_TIMERS = "actor.typed.internal.TimerSchedulerImpl";

  private TimerHooks() {}

  @Hook(
      in = SCHEDULER,
      method = "scheduleOnce",
      arity = 3,
      first = "FiniteDuration",
      runnableAt = 1,
      probed = Probed.CLASSIC)
  public static final class Once {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Runnable enter(
        @Argument(1) @Nullable Runnable task, @Argument(2) @Nullable Object executor) {
      return task == null || executor == null || JournalRoute.takesTimer()
          ? null
          : Timers.schedule(task, executor);
    }
  }

  /** This scheduler runs its tasks itself. */
  @Hook(
      in = MANUAL_SCHEDULER,
      method = "scheduleOnce",
      arity = 3,
      first = "FiniteDuration",
      runnableAt = 1)
  public static final class OnceManually {
    @OnMethodEnter(replacesArgument = 1)
    public static Runnable enter(@Argument(1) Runnable task) {
      return Firing.wrap(task);
    }
  }

  @Hook(in = TIMER, method = Hook.CONSTRUCTOR, probed = Probed.CLASSIC)
  public static final class Arm {
    @OnMethodExit
    public static void exit(@This Holder timer, @Argument(0) @Nullable Object task) {
      timer.causelineHold(task == null ? null : Timers.setUpOf(task));
    }
  }

  @Hook(in = TIMER, method = "executeTask", probed = Probed.CLASSIC)
  public static final class Fire {
    @OnMethodEnter
    public static Frame enter(@This Holder timer) {
      return Timers.fire(timer);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Frame frame, @Return boolean handedOver) {
      Timers.fired(frame, handedOver);
    }
  }

  @Hook(
      in = {SCHEDULER, MANUAL_SCHEDULER},
      method = {"schedule", "scheduleWithFixedDelay"},
      arity = 4,
      first = "FiniteDuration",
      runnableAt = 2,
      probed = Probed.CLASSIC)
  public static final class Repeatedly {
    @OnMethodEnter(replacesArgument = 2)
    public static Object[] enter(@Argument(2) Runnable task) {
      // The scheduler's own timer for each round is not the application's.
      return new Object[] {Firing.wrapPeriodic(task), Frame.originate()};
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter Object @Nullable [] entered) {
      if (entered != null) {
        Frame.leave((Frame) entered[1]);
      }
    }
  }

  /** The timer fires with only a key, so its message is noted here, to name the send. */
  @Hook(
      in = {CLASSIC_TIMERS, TYPED_TIMERS},
      method = "startTimer",
      probed = Probed.CLASSIC)
  public static final class Start {
    @OnMethodEnter
    public static void enter(@Argument(1) Object message) {
      Lane.startingTimer(message);
    }

    @OnMethodExit(onThrow = true)
    public static void exit() {
      Lane.startingTimer(null);
    }
  }

  @Hook(
      in = {CLASSIC_TIMERS, TYPED_TIMERS},
      method = "interceptTimerMsg",
      probed = Probed.CLASSIC)
  public static final class LookUp {
    @OnMethodExit
    public static void exit(@Return @Nullable Object message) {
      Activation activation = Frames.current().top().activation();
      if (activation != null && message != null) {
        activation.deliver(message);
      }
    }
  }

  /** Arming the receive timeout again must not count as a send by a handler that only stashed. */
  @Hook(
      in = "actor.dungeon.ReceiveTimeout",
      method = "checkReceiveTimeout",
      probed = Probed.CLASSIC)
  public static final class ReceiveTimeout {
    @OnMethodEnter
    public static void enter(@This ActorHolder actorCell) {
      if (!actorCell.causelineQuiet()) {
        Lane.settle();
      }
    }
  }

  /** The same for a state's timeout, which is armed with a new marker after each message. */
  @Hook(
      in = {"actor.FSM$TimeoutMarker", "persistence.fsm.PersistentFSM$TimeoutMarker"},
      method = Hook.CONSTRUCTOR)
  public static final class StateTimeout {
    @OnMethodExit
    public static void exit() {
      Activation activation = Frames.current().top().activation();
      if (activation != null && activation.isPutAside()) {
        activation.settle();
      }
    }
  }
}
