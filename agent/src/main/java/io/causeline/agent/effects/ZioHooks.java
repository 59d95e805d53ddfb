package io.causeline.agent.effects;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Loaders;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Folds;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.recorder.fields.StoredField;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** ZIO 2. Only the thread that has a fiber's flag reads its inbox, and runs it. */
public final class ZioHooks {
  private static final String FIBER = "zio.internal.FiberRuntime";
  private static final String RESUME = "zio.internal.FiberMessage$Resume";
  private static final String INTERRUPT = "zio.internal.FiberMessage$InterruptSignal";
  private static final String DONE = "zio.Promise$internal$Done";
  private static final String TRACKER = "zio.Supervisor$unsafe$$anon$2";
  private static final String SCOPE = "zio.Scope$ReleaseMap";
  private static final String OLD_STATE = "zio.Scope$Running";
  private static final String ONE_SHOT = "zio.internal.OneShot";

  private static final String FLAGS = "_runtimeFlags";

  /** The bit of those flags that says that the fiber can be interrupted. */
  private static final int INTERRUPTIBLE = 1;

  private static final ClassFacts<StoredField> FLAGS_FIELDS = Reflect.fieldNamed(FLAGS);

  private ZioHooks() {}

  @Hook(in = FIBER, method = Hook.CONSTRUCTOR)
  public static final class MakeZioFiber {
    @OnMethodExit
    public static void exit(@This Holder fiber, @FieldValue(FLAGS) int mustBeThere) {
      StoredField flags = FLAGS_FIELDS.get(fiber.getClass());
      Fiber.make(fiber, new Deeds(() -> (flags.wholeIn(fiber) & INTERRUPTIBLE) != 0));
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
    public static void enter(@This Holder result, @MethodName String method) {
      Fiber fiber = Fiber.running();
      if (fiber != null && method.equals("cause")) {
        Completion by = result.causelineHeld() instanceof Completion past ? past : null;
        fiber.cancelledBy = Folds.shorten(Completion.both(by, fiber.cancelledBy), null);
        fiber.isInterrupted = true;
        fiber.deeds.isFinalizing = true;
      }
      if (Fiber.hasLost()) {
        Results.loseTo(result);
      } else if (fiber == null || !method.equals("effect")) {
        Results.takeFrom(result);
      } else if (fiber.awaitedSide != null) {
        Completion end = result.causelineHeld() instanceof Completion past ? past : null;
        Deeds.takePart(fiber.awaitedSide.deeds, end);
        fiber.awaitedSide = null;
      } else if (fiber.quickChild == null) {
        Results.takeFrom(result);
      }
    }
  }

  /** Its constant message is every fiber's, whichever first needs it. */
  @Hook(in = "zio.internal.FiberMessage$", method = "<clinit>")
  public static final class MakeConstants extends RunsForNobody {}

  @Hook(in = "zio.internal.ZScheduler", method = "submit", at = "offer")
  public static final class GiveToScheduler {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Runnable enter(@Argument(1) @Nullable Object task) {
      return Fiber.wrapPlain(task);
    }
  }

  @Hook(in = FIBER, method = "setExitValue")
  public static final class EndZioFiber {
    @OnMethodEnter
    public static void enter(@This Holder held, @Argument(0) Object exit) {
      Fiber fiber = Fiber.of(held);
      if (fiber.isInterrupted && Reflect.call(exit, "isInterruptedOnly").equals(true)) {
        fiber.endAsInterrupted();
      }
      fiber.finish();
    }
  }

  @Hook(in = FIBER, method = "addChild")
  public static final class AdoptChild extends AdoptChildren {}

  /** A parent asks this of each new child, and of itself. */
  @Hook(in = FIBER, method = "addChildren?", at = "isAlive")
  public static class AdoptChildren {
    @OnMethodEnter
    public static void enter(@Argument(0) Object child, @This Holder parent) {
      if (child != parent && child instanceof Holder held) {
        Fiber.of(parent).adopt(Fiber.of(held));
      }
    }
  }

  /** Before 2.1, it waits even for the children that have ended. */
  @Hook(in = FIBER, method = "interruptAllChildren")
  public static final class EndChildren {
    @OnMethodEnter
    public static void enter(@This Holder parent) {
      Fiber.of(parent).isEnding = true;
    }
  }

  /**
   * This is the finalizer that {@code forkIn} adds to its child's own scope. If the child has
   * closed that already, the forker runs it at once, and waits as it would not have for a slower
   * child.
   */
  @Hook(
      in = "zio.ZIO",
      method = "$anonfun$forkIn$*|interrupt$*$$anonfun*",
      at = "Runtime.interrupt|Runtime.interruptAs")
  public static final class InterruptScoped {
    @OnMethodExit(replacesResult = true)
    public static @Nullable Object exit(@Argument(0) Holder held, @Return Object interrupt)
        throws ReflectiveOperationException {
      Fiber forker = Fiber.running();
      Fiber child = Fiber.of(held);
      if (forker == null || forker.lastScope == null || !forker.lastScope.isClosedBy(child)) {
        return null;
      }
      Class<?> function = Loaders.classBeside(held.getClass(), "scala.Function1");
      InvocationHandler goOn =
          (proxy, method, arguments) -> {
            forker.quickChild = null;
            return arguments[0];
          };
      Object last =
          Proxy.newProxyInstance(function.getClassLoader(), new Class<?>[] {function}, goOn);
      Object watched =
          Loaders.classBeside(held.getClass(), "zio.ZIO")
              .getMethod("map", function, Object.class)
              .invoke(interrupt, last, "");
      forker.quickChild = child;
      Group.cancelJoin();
      return watched;
    }
  }

  /** {@code awaitAllChildren} and its like take the children from a supervisor. */
  @Hook(in = TRACKER, method = "*", at = "Set.remove")
  public static final class LeaveTracker {
    @OnMethodEnter
    public static void enter(@Argument(0) Object fibers) {
      Group.of(fibers).leave();
    }
  }

  @Hook(in = TRACKER, method = "*", at = "Set.toArray")
  public static final class ListTracked {
    @OnMethodExit
    public static void exit(@Argument(0) Object fibers) {
      Group.of(fibers).join();
    }
  }

  /**
   * A scope's end follows all who have added a finalizer, or have run one and taken it out. A fiber
   * of {@code forkScoped} does the latter as it ends.
   */
  @Hook(in = SCOPE, method = "*modify*", at = "compareAndSet", neededWith = "!" + OLD_STATE)
  public static final class ChangeScope {
    @OnMethodEnter
    public static void enter(
        @Argument(0) Object scope, @Argument(1) Object state, @Argument(2) Object next) {
      boolean isClosed = next.getClass().getName().endsWith("$Exited");
      Group.of(scope).touch(isClosed && next != state);
      if (isClosed && next == state) {
        Group.of(scope).joinBeforeNextRecord();
      } else if (isClosed) {
        Group.of(scope).join();
      } else if (Reflect.callLong(next, "nextKey") != Reflect.callLong(state, "nextKey")) {
        Group.of(scope).leave();
        return;
      }
      if (next != state) {
        Group.of(scope).leaveDeeds();
      }
    }
  }

  /** Earlier releases keep that state in a {@code Ref}. They make each effect just as it is run. */
  @Hook(
      in = {SCOPE + "$unsafe$$anon$3", SCOPE + "$unsafe$$anon$7"},
      method = {"addIfOpen", "release", "releaseAll"})
  public static final class ChangeOldScope {
    @OnMethodEnter
    public static void enter(@This Object scope, @MethodName String method) {
      Group.of(scope).touch(method.equals("releaseAll"));
      if (method.equals("addIfOpen")) {
        Group.of(scope).leave();
      } else {
        Group.of(scope).leaveDeeds();
      }
      if (Group.of(scope).isClosed() || method.equals("releaseAll")) {
        Group.of(scope).joinBeforeNextRecord();
      }
    }
  }

  /**
   * It asks the promise's state, or its unsafe view. That view's {@code poll} changes nothing, and
   * reads the result. Only the application's looks come this way.
   */
  @Hook(
      in = "zio.Promise",
      method = "$anonfun$isDone*|isDone$$anonfun*",
      at = "AtomicReference.get|isDone")
  public static final class LookAtPromise {
    @OnMethodExit
    public static void exit(@Argument(0) Object asked, @Return Object answer)
        throws ReflectiveOperationException {
      if (answer instanceof Holder done) {
        Results.takeFrom(done);
      } else if (answer.equals(true)) {
        poll(asked);
      }
    }
  }

  private static void poll(Object promise) throws ReflectiveOperationException {
    Class<?> permit = Loaders.classBeside(promise.getClass(), "zio.Unsafe");
    promise.getClass().getMethod("poll", permit).invoke(promise, (Object) null);
  }

  /** From 2.1 on, the effects that complete a promise ask its unsafe view. */
  @Hook(
      in = "zio.Promise",
      method = "*anonfun*?",
      at =
          "API.completeWith|API.succeed|API.succeedUnit|API.fail|API.failCause|API.refailCause"
              + "|API.die|API.interruptAs")
  public static final class LosePromise {
    @OnMethodExit
    public static void exit(@Argument(0) Object view, @Return boolean hasWon)
        throws ReflectiveOperationException {
      if (!hasWon) {
        Fiber.noteLost(true);
        try {
          poll(view);
        } finally {
          Fiber.noteLost(false);
        }
      }
    }
  }

  /** Before that, they read its state. */
  @Hook(
      in = "zio.Promise",
      method = "$anonfun$completeWith*|completeWith$$anonfun*?",
      at = "AtomicReference.get")
  public static final class LoseOldPromise {
    @OnMethodExit
    public static void exit(@Return Object state) {
      if (state instanceof Holder done) {
        Results.loseTo(done);
      }
    }
  }

  /** It counts the failures in a {@code Ref}, and the last ends the race for them all. */
  @Hook(in = "zio.ZIO", method = "*raceAll*|arbiter*", at = "Promise.failCause")
  public static final class FailRace {
    @OnMethodEnter
    public static void enter() {
      Results.take(Completion.UNKNOWN);
    }
  }

  /** Those that are left out keep lists of fibers short. A {@link Group} stands in for them. */
  @Hook(
      in = FIBER,
      method = {"*", "!_exitValue", "!isAlive", "!isDone", "!removeObserver"},
      at = "_exitValue")
  public static class ReadExit {
    @OnMethodExit
    public static void exit(@Argument(0) Holder held, @Return @Nullable Object exit) {
      Fiber fiber = Fiber.of(held);
      Fiber reader = Fiber.running();
      if (fiber.isSide && reader != null && reader != fiber) {
        reader.awaitedSide = exit == null ? fiber : null;
      }
      if (exit == null || reader == fiber || (reader != null && reader.overlooks(fiber))) {
        return;
      } else if (fiber.isSide) {
        Deeds.takePart(fiber.deeds, fiber.end);
      } else {
        Results.take(fiber.end);
      }
    }
  }

  /** Its {@code poll} calls the fiber's own getter, unless the compiler has inlined that. */
  @Hook(
      in = FIBER + "$$anon$1",
      method = {"addObserver", "poll?"},
      at = "_exitValue",
      neededWith = "zio.Queue$QueueImpl")
  public static final class ReadExitUnsafely extends ReadExit {}

  /** It returns the exit of a fiber that was never suspended. */
  @Hook(in = FIBER, method = "start")
  public static final class RunAtOnce {
    @OnMethodExit
    public static void exit(@This Holder fiber, @Return @Nullable Object exit) {
      if (exit != null && Fiber.running() != null && isRunByRuntime()) {
        Results.take(Fiber.of(fiber).end, Deeds.Waiter.BLOCKED);
      }
      ReadExit.exit(fiber, exit);
    }

    private static boolean isRunByRuntime() {
      return Callers.first(
              type -> type.getName().startsWith("zio.") && !type.getName().equals(FIBER))
          .filter(type -> type.getName().startsWith("zio.Runtime"))
          .isPresent();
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
      Fiber part = Objects.requireNonNull(Fiber.running());
      var unused = part.deeds.inAll();
      part.counted = Results.ownPast();
    }
  }

  /** The loop then calls this on each part. */
  @Hook(in = FIBER, method = "inheritAll")
  public static final class TakeLoopsPart {
    @OnMethodEnter
    public static void enter(@This Holder part) {
      Deeds.takePart(Fiber.of(part).deeds, Fiber.of(part).counted);
    }
  }

  @Hook(in = "zio.ZIO", method = "*zipWithPar*", at = "Fiber.join")
  public static final class JoinSide {
    @OnMethodEnter
    public static void enter(@Argument(0) Holder side) {
      Fiber.of(side).isSide = true;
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
        Results.takeFrom(answer, Deeds.Waiter.BLOCKED);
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
