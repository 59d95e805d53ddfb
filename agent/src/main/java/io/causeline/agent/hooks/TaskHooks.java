package io.causeline.agent.hooks;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.BareRuns;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.OneThread;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.core.Threads;
import io.causeline.agent.trace.tasks.Parts;
import io.causeline.agent.trace.tasks.Tasks;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import io.causeline.agent.weave.Signs;
import io.causeline.recorder.jit.ForceInline;
import java.util.concurrent.CountedCompleter;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Tasks on their way through the JDK's executors and the framework's dispatchers. */
public final class TaskHooks {
  private static final String INVOCATION = "dispatch.TaskInvocation";
  private static final String AFFINITY = "dispatch.affinity.AffinityPool";
  private static final String POOL = "java.util.concurrent.ThreadPoolExecutor";
  private static final String PER_TASK = "java.util.concurrent.ThreadPerTaskExecutor";
  private static final String FORK_POOL = "java.util.concurrent.ForkJoinPool";
  private static final String FORKED = "java.util.concurrent.ForkJoinTask";
  private static final String COUNTED = "java.util.concurrent.CountedCompleter";

  private TaskHooks() {}

  /** A dispatcher puts each task in one of these, which the application's executor can open. */
  @Hook(in = INVOCATION, method = Hook.CONSTRUCTOR)
  public static final class Dispatch {
    @OnMethodExit
    public static void exit(@This Holder invocation, @Argument(1) @Nullable Object task) {
      invocation.causelineHold(task == null ? null : Tasks.setUp(task));
    }
  }

  @Hook(in = INVOCATION, method = "run", at = "Runnable.run")
  public static final class RunDispatched {
    @OnMethodEnter
    public static @Nullable Frame enter(@Argument(0) Object task, @This Holder invocation) {
      return invocation.causelineHeld() instanceof SetUp setUp
          ? Continuation.beginTask(setUp, task)
          : null;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Frame frame) {
      Continuation.end(frame);
    }
  }

  @Hook(in = AFFINITY, method = Hook.CONSTRUCTOR)
  public static final class NewAffinityPool {
    @OnMethodExit
    public static void exit(@This Object pool, @Argument(1) int threads) {
      if (threads == 1) {
        var unused = OneThread.ofSerial(pool);
      }
    }
  }

  @Hook(in = AFFINITY + "$AffinityPoolWorker", method = "*", at = "Runnable.run")
  public static final class RunOnAffinityPool {
    @OnMethodEnter
    public static void enter(@Argument(0) Object task, @FieldValue("$outer") Object pool) {
      Tasks.beginDispatched(pool, task);
    }

    @OnMethodExit(onThrow = true)
    public static void exit() {
      Frames.withLane().startAfresh();
    }
  }

  /** What {@code execute} was given reaches {@code newThread} only inside a task of the JDK's. */
  @Hook(in = PER_TASK, method = "start", arity = 1, first = "Runnable")
  public static final class StartTask {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Runnable enter(@Argument(0) @Nullable Runnable task) {
      return task == null ? null : Tasks.wrap(task);
    }
  }

  /** The default executor of futures, on JDK 17 with one or two cores. */
  @Hook(in = "java.util.concurrent.CompletableFuture$ThreadPerTaskExecutor", method = "execute")
  public static final class StartDefault {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Runnable enter(@Argument(0) @Nullable Runnable task) {
      return StartTask.enter(task);
    }
  }

  /** The application's factory is given the task, so the set-up lies with the thread. */
  @Hook(in = PER_TASK, method = "newThread")
  public static final class NewThread {
    @OnMethodExit
    public static void exit(@Argument(0) Object task, @Return Thread thread) {
      Threads.give(thread, task, Tasks.setUp(task));
    }
  }

  @Hook(in = POOL, method = "execute")
  public static final class Execute {
    @OnMethodEnter
    public static void enter(@This Object pool, @Argument(0) @Nullable Object task) {
      if (task != null) {
        Tasks.give(pool, task);
      }
    }
  }

  @Hook(in = "java.util.concurrent.ScheduledThreadPoolExecutor", method = "delayedExecute")
  public static final class Schedule {
    @OnMethodEnter
    public static void enter(@This Object pool, @Argument(0) Object task) {
      Tasks.give(pool, task);
    }
  }

  @Hook(in = POOL, method = "reject")
  public static final class Reject {
    @OnMethodEnter
    public static void enter(@This Object pool, @Argument(0) Object task) {
      Tasks.refuse(pool, task);
    }
  }

  @Hook(in = POOL, method = "remove")
  public static final class Remove {
    @OnMethodExit
    public static void exit(
        @This Object pool, @Argument(0) @Nullable Object task, @Return boolean removed) {
      if (removed && task instanceof FutureTask) {
        Tasks.discard(pool, task);
      } else if (removed && task != null) {
        Tasks.takeBack(pool, task);
      }
    }
  }

  @Hook(in = POOL + "$Worker", method = "run")
  public static final class FirstTask {
    @OnMethodEnter
    public static void enter(
        @FieldValue("this$0") Object pool, @FieldValue("firstTask") @Nullable Object task) {
      if (task != null) {
        Tasks.beginPooled(pool, task);
      }
    }
  }

  /** A worker asks for its next task when the last has ended. */
  @Hook(in = POOL, method = "getTask")
  public static final class NextTask {
    @OnMethodEnter
    public static Frames enter() {
      return Tasks.awaitPooled();
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @This Object pool, @Enter @Nullable Frames stack, @Return @Nullable Object task) {
      if (stack != null) {
        stack.accounting--;
      }
      if (task != null) {
        Tasks.beginPooled(pool, task);
      }
    }
  }

  @Hook(
      in = "java.util.concurrent.FutureTask",
      method = {"set", "setException"})
  public static final class SetResult {
    @OnMethodEnter
    public static void enter(@This Object task, @Argument(0) @Nullable Object result) {
      Tasks.complete(task, result);
    }
  }

  @Hook(in = FORKED, method = "fork")
  public static final class Fork {
    @OnMethodEnter
    public static void enter(@This Object task) {
      Tasks.fork(null, task);
    }
  }

  @Hook(
      in = FORK_POOL,
      method = {"externalSubmit", "scheduleDelayedTask?"},
      arity = 1)
  public static final class Submit {
    @OnMethodEnter
    public static void enter(@This Object pool, @Argument(0) @Nullable Object task) {
      if (task != null) {
        Tasks.fork(pool, task);
      }
    }
  }

  /** From JDK 19, most ways to submit a task end here instead. */
  @Hook(in = FORK_POOL, method = "poolSubmit", arity = 2, neededWith = Signs.FROM_JDK + 19)
  public static final class PoolSubmit {
    @OnMethodEnter
    public static void enter(@This Object pool, @Argument(1) @Nullable Object task) {
      Submit.enter(pool, task);
    }
  }

  @Hook(in = FORKED, method = "doExec", probed = Probed.CLASSIC)
  public static final class RunForked {
    @OnMethodEnter
    @ForceInline
    public static @Nullable Object enter(@This Object task) {
      return Tasks.beginForked(task);
    }

    @OnMethodExit(onThrow = true)
    @ForceInline
    public static void exit(@Enter @Nullable Object begun) {
      Tasks.endForked(begun);
    }
  }

  /** In these a pool's thread may run any task of that pool. */
  @Hook(
      in = FORKED,
      method = {"awaitDone", "invoke", "quietlyInvoke", "helpQuiesce"})
  public static final class HelpOwnPool {
    @OnMethodEnter
    public static boolean enter() {
      boolean hinders = Frames.withLane().ofDispatcher;
      if (hinders) {
        BareRuns.hinder();
      }
      return hinders;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter boolean hinders) {
      if (hinders) {
        BareRuns.stopHindering();
      }
    }
  }

  /** And in these any thread may. */
  @Hook(
      in = FORK_POOL,
      method = {"awaitQuiescence", "awaitTermination", "close?"})
  public static final class HelpAnyPool {
    @OnMethodEnter
    public static boolean enter(@This Object pool) {
      boolean hinders = Framework.owns(pool.getClass());
      if (hinders) {
        BareRuns.hinder();
      }
      return hinders;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter boolean hinders) {
      HelpOwnPool.exit(hinders);
    }
  }

  @Hook(
      in = FORKED,
      method = {"setDone", "trySetThrown"})
  public static final class FinishForked {
    @OnMethodEnter
    public static void enter(@This Object task) {
      Tasks.complete(task, null);
    }
  }

  @Hook(in = FORKED, method = "reinitialize")
  public static final class ReuseForked {
    @OnMethodEnter
    public static void enter(@This Object task) {
      Parts.forgetRun(task);
    }
  }

  @Hook(
      in = COUNTED,
      method = {"compareAndSetPendingCount", "weakCompareAndSetPendingCount"})
  public static final class CountDown {
    @OnMethodEnter
    public static void enter(
        @This Object whole, @Argument(0) int expected, @Argument(1) int count) {
      if (count < expected) {
        Parts.end(whole);
      }
    }
  }

  @Hook(
      in = COUNTED,
      method = {"addToPendingCount", "setPendingCount"})
  public static final class ChangeCount {
    @OnMethodEnter
    public static void enter(
        @This Object whole,
        @MethodName String method,
        @FieldValue("pending") int pending,
        @Argument(0) int given) {
      CountDown.enter(whole, method.equals("setPendingCount") ? pending : 0, given);
    }
  }

  /** A parallel stream is complete when all of its parts are, and nobody joins the parts. */
  @Hook(
      in = COUNTED,
      method = {"tryComplete", "propagateCompletion", "firstComplete"})
  public static final class FinishPart {
    @OnMethodEnter
    public static void enter(@This Object part) {
      if (Frames.current().top().hasPast()) {
        Tasks.complete(((CountedCompleter<?>) part).getRoot(), null);
      }
    }
  }
}
