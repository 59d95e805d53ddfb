package io.causeline.agent.effects;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** ZIO 2. Only the thread that has a fiber's flag reads its inbox, and runs it. */
public final class ZioHooks {
  private static final String FIBER = "zio.internal.FiberRuntime";
  private static final String RESUME = "zio.internal.FiberMessage$Resume";
  private static final String INTERRUPT = "zio.internal.FiberMessage$InterruptSignal";
  private static final String DONE = "zio.Promise$internal$Done";
  private static final String ONE_SHOT = "zio.internal.OneShot";

  private ZioHooks() {}

  @Hook(in = FIBER, method = Hook.CONSTRUCTOR)
  public static final class MakeZioFiber {
    @OnMethodExit
    public static void exit(@This Holder fiber) {
      Fiber.make(fiber);
    }
  }

  /** The first calls the second, unless the fiber is started on its maker's thread. */
  @Hook(
      in = FIBER,
      method = {"evaluateMessageWhileSuspended", "evaluateEffect"})
  public static final class RunZioFiber extends RunsFiber {
    @OnMethodEnter
    public static Fiber.@Nullable Run enter(@This Holder held) {
      Fiber fiber = Fiber.of(held);
      return Fiber.running() == fiber ? null : fiber.enter();
    }
  }

  @Hook(
      in = {RESUME, INTERRUPT, DONE},
      method = Hook.CONSTRUCTOR)
  public static final class LeaveResult {
    @OnMethodExit
    public static void exit(@This Holder result) {
      Results.leaveIn(result);
    }
  }

  @Hook(
      in = {RESUME, INTERRUPT, DONE},
      method = {"Resume#effect", "Signal#cause", "Done#value"})
  public static final class ReadResult {
    @OnMethodEnter
    public static void enter(@This Holder result) {
      Results.takeFrom(result);
    }
  }

  /** Its constant message is every fiber's, whichever first needs it. */
  @Hook(in = "zio.internal.FiberMessage$", method = "<clinit>")
  public static final class MakeConstants extends RunsForNobody {}

  @Hook(in = FIBER, method = "setExitValue")
  public static final class EndZioFiber {
    @OnMethodEnter
    public static void enter(@This Holder fiber) {
      Fiber.of(fiber).end = Results.ownPast();
    }
  }

  /** Those that are left out only keep the library's lists short. */
  @Hook(
      in = FIBER,
      method = {"*", "!_exitValue", "!isAlive", "!isDone", "!removeObserver"},
      at = "_exitValue")
  public static class ReadExit {
    @OnMethodExit
    public static void exit(@Argument(0) Holder held, @Return @Nullable Object exit) {
      Fiber fiber = Fiber.of(held);
      if (exit != null && Fiber.running() != fiber) {
        Results.take(fiber.end);
      }
    }
  }

  @Hook(
      in = FIBER + "$$anon$1",
      method = {"addObserver", "poll"},
      at = "_exitValue",
      neededWith = "zio.Queue$QueueImpl")
  public static final class ReadExitUnsafely extends ReadExit {}

  /** It returns the exit of a fiber that was never suspended. */
  @Hook(in = FIBER, method = "start")
  public static final class RunAtOnce {
    @OnMethodExit
    public static void exit(@This Holder fiber, @Return @Nullable Object exit) {
      ReadExit.exit(fiber, exit);
    }
  }

  /** Only the part that counts last completes the promise for which the loop waits. */
  @Hook(
      in = "zio.ZIO$",
      method = "*foreachParUnboundedDiscard*",
      at = "incrementAndGet|decrementAndGet")
  public static final class CountLoopsPart {
    @OnMethodEnter
    public static void enter() {
      Objects.requireNonNull(Fiber.running()).counted = Results.ownPast();
    }
  }

  /** The loop then calls this on each part. */
  @Hook(in = FIBER, method = "inheritAll")
  public static final class TakeLoopsPart {
    @OnMethodEnter
    public static void enter(@This Holder part) {
      Results.take(Fiber.of(part).counted);
    }
  }

  @Hook(in = ONE_SHOT, method = "set")
  public static final class AnswerCaller {
    @OnMethodEnter
    public static void enter(@This Holder answer) {
      Results.leaveIn(answer);
    }
  }

  @Hook(
      in = ONE_SHOT,
      method = {"get", "tryGet?"})
  public static final class AwaitAnswer {
    @OnMethodExit
    public static void exit(@This Holder answer, @Return @Nullable Object value) {
      if (value != null) {
        Results.takeFrom(answer);
      }
    }
  }

  /** The bodies of the effects that take from a queue or a hub, as Scala 2 and 3 name them. */
  @Hook(
      in = {"zio.Queue$$anon$1", "zio.Queue$QueueImpl", "zio.Hub$$anon$2"},
      method = "$anonfun$take*|take*$$anonfun*|$anonfun$poll*|poll$$anonfun*")
  public static final class TakeFromHubOrQueue {
    @OnMethodEnter
    public static void enter() {
      Fiber.takeUnseen();
    }
  }
}
