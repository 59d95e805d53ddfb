package io.causeline.agent.hooks;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.OneThread;
import io.causeline.agent.trace.core.Pools;
import io.causeline.agent.trace.core.Waits;
import io.causeline.agent.trace.tasks.JdkTasks;
import io.causeline.agent.trace.tasks.PoolEnds;
import io.causeline.agent.trace.tasks.Tasks;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Advice.Thrown;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Signs;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/** Waits for all of a pool's tasks, and the JDK's tasks that run on no executor. */
public final class PoolHooks {
  private static final String POOL = "java.util.concurrent.ThreadPoolExecutor";
  private static final String FORK_POOL = "java.util.concurrent.ForkJoinPool";
  private static final String PER_TASK = "java.util.concurrent.ThreadPerTaskExecutor";
  private static final String SCOPE = "java.util.concurrent.StructuredTaskScopeImpl";

  /** A class up to JDK 24, and then an interface with no code. */
  private static final String OLD_SCOPE = "java.util.concurrent.StructuredTaskScope";

  private static final String HAS_OLD_SCOPE = "!" + Signs.FROM_JDK + 25;

  private static final String TIMER_QUEUE = "java.util.TaskQueue";

  private PoolHooks() {}

  @Hook(in = POOL, method = "runWorker")
  public static final class Worker {
    @OnMethodEnter
    public static void enter(@This Object pool) {
      Pools.serve(pool);
    }
  }

  @Hook(in = "java.util.concurrent.ForkJoinWorkerThread", method = "run")
  public static final class ForkWorker {
    @OnMethodEnter
    public static void enter(@FieldValue("pool") Object pool) {
      Pools.serve(pool);
      OneThread tasks = OneThread.of(pool);
      if (tasks != null) {
        Frames.withLane().employer = new Frames.Employer(true, tasks);
      }
    }
  }

  /** Without such a limit it adds a thread while a task blocks, and the next overtakes that. */
  @Hook(in = FORK_POOL, method = Hook.CONSTRUCTOR, arity = 10)
  public static final class NewForkPool {
    @OnMethodExit
    public static void exit(@This Object pool, @Argument(0) int threads, @Argument(5) int most) {
      if (Math.max(threads, most) == 1 && !Framework.owns(pool.getClass())) {
        OneThread.registerForkJoin(pool);
      }
    }
  }

  @Hook(in = PER_TASK + "$TaskRunner", method = "run")
  public static final class OwnWorker {
    @OnMethodEnter
    public static void enter(@FieldValue("executor") Object pool) {
      Pools.serve(pool);
    }
  }

  /** Each of these may end its pool, while the task's frame is still there. */
  @Hook(
      in = {POOL, SCOPE},
      method = "processWorkerExit|onComplete")
  public static final class LastTask {
    @OnMethodEnter
    public static void enter() {
      Pools.endTask();
    }
  }

  /** So may this. Another thread calls it for a task that is cancelled or cannot start. */
  @Hook(in = PER_TASK, method = "taskComplete")
  public static final class OwnWorkersTask {
    @OnMethodEnter
    public static void enter(@This Object pool, @Argument(0) Thread worker) {
      if (worker == Thread.currentThread()) {
        Pools.serve(pool);
        Pools.endTask();
      }
    }
  }

  @Hook(
      in = {POOL, PER_TASK},
      method = "awaitTermination",
      arity = 2)
  public static final class AwaitEnd {
    @OnMethodExit
    public static void exit(@This Object pool, @Return boolean ended) {
      if (ended) {
        Pools.awaited(pool);
      }
    }
  }

  @Hook(
      in = {POOL, FORK_POOL, PER_TASK},
      method = "isTerminated")
  public static final class AskForEnd {
    @OnMethodExit
    public static void exit(@This Object pool, @Return boolean ended) {
      AwaitEnd.exit(pool, ended);
    }
  }

  /** Whoever waits for this kind of pool may run some of its tasks. */
  @Hook(
      in = FORK_POOL,
      method = {"awaitTermination", "awaitQuiescence"})
  public static final class HelpToEnd {
    @OnMethodEnter
    public static Pools.@Nullable Work enter(@This Object pool) {
      return Pools.serve(pool);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @This Object pool, @Enter Pools.@Nullable Work before, @Return boolean ended) {
      Pools.serveAgain(before);
      AwaitEnd.exit(pool, ended);
    }
  }

  @Hook(in = "java.util.concurrent.ForkJoinTask", method = "helpQuiesce")
  public static final class HelpToRest {
    @OnMethodEnter
    public static Pools.@Nullable Work enter() {
      return Pools.serve(helped());
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter Pools.@Nullable Work before, @Thrown @Nullable Object thrown) {
      HelpToEnd.exit(helped(), before, thrown == null);
    }

    private static Object helped() {
      return Objects.requireNonNullElse(ForkJoinTask.getPool(), ForkJoinPool.commonPool());
    }
  }

  @Hook(
      in = {POOL, FORK_POOL, PER_TASK},
      method = {"shutdown", "shutdownNow"})
  public static final class ShutDown {
    @OnMethodEnter
    public static void enter(@This ExecutorService pool) {
      if (pool != ForkJoinPool.commonPool()) {
        PoolEnds.shutDown(pool);
      }
    }
  }

  @Hook(in = POOL, method = "tryTerminate")
  public static final class TryToEnd {
    @OnMethodEnter
    public static PoolEnds.@Nullable Attempt enter(@This Object pool) {
      return PoolEnds.begin(pool);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter PoolEnds.@Nullable Attempt attempt) {
      PoolEnds.end(attempt);
    }
  }

  /** The pool calls this just before and after {@code terminated()}, which is a subclass's. */
  @Hook(in = POOL, method = "ctlOf")
  public static final class ChangeState {
    @OnMethodEnter
    public static void enter(@Argument(0) int runState) {
      PoolEnds.reach(runState);
    }
  }

  /** The other pools close by way of the methods above. The common pool does nothing. */
  @Hook(in = FORK_POOL, method = "close", neededWith = Signs.FROM_JDK + 19)
  public static final class Close {
    @OnMethodEnter
    public static Pools.@Nullable Work enter(@This Object pool) {
      return Pools.serve(pool);
    }

    @OnMethodExit
    public static void exit(@This Object pool, @Enter Pools.@Nullable Work before) {
      HelpToEnd.exit(pool, before, pool != ForkJoinPool.commonPool());
    }
  }

  @Hook(
      in = "java.util.concurrent.ExecutorCompletionService",
      method = {"take", "poll"})
  public static final class TakeCompleted {
    @OnMethodExit
    public static void exit(@Return @Nullable Object future) {
      if (future != null) {
        Waits.read(future);
      }
    }
  }

  @Hook(
      in = {SCOPE + "$SubtaskImpl", OLD_SCOPE + "$SubtaskImpl"},
      method = Hook.CONSTRUCTOR)
  public static final class ForkSubtask {
    @OnMethodExit
    public static void exit(@This Object subtask) {
      JdkTasks.fork(subtask);
    }
  }

  @Hook(
      in = {SCOPE + "$SubtaskImpl", OLD_SCOPE + "$SubtaskImpl"},
      method = "run")
  public static final class RunSubtask extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter(@This Object subtask, @FieldValue("scope") Object scope) {
      Pools.serve(scope);
      return JdkTasks.begin(subtask);
    }
  }

  @Hook(in = SCOPE, method = "onComplete")
  public static final class FinishSubtask {
    @OnMethodEnter
    public static void enter(@Argument(0) Object subtask) {
      Tasks.complete(subtask, null);
    }
  }

  @Hook(
      in = SCOPE + "$SubtaskImpl",
      method = {"get", "exception"})
  public static final class ReadSubtask {
    @OnMethodExit
    public static void exit(@This Object subtask) {
      Waits.read(subtask);
    }
  }

  /** A join that times out, is interrupted or is refused has no result. */
  @Hook(in = SCOPE, method = "join")
  public static final class JoinScope {
    @OnMethodExit(onThrow = true)
    public static void exit(@This Object scope, @Thrown @Nullable Object thrown) {
      if (thrown == null || thrown.getClass().getName().endsWith("$FailedException")) {
        Pools.awaited(scope);
      }
    }
  }

  @Hook(in = SCOPE, method = "close")
  public static final class CloseScope {
    @OnMethodExit(onThrow = true)
    public static void exit(@This Object scope, @Thrown @Nullable Object thrown) {
      if (thrown == null || !thrown.getClass().getName().equals("java.lang.WrongThreadException")) {
        Pools.awaited(scope);
      }
    }
  }

  /** A subtask that shuts its scope down ends the owner's wait before its own end. */
  @Hook(in = OLD_SCOPE, method = "implShutdown", neededWith = HAS_OLD_SCOPE)
  public static final class ShutOldScope {
    @OnMethodEnter
    public static void enter(@This Object scope) {
      PoolEnds.comeBeforeEnd(scope);
    }
  }

  @Hook(
      in = OLD_SCOPE,
      method = {"implJoin", "close"},
      neededWith = HAS_OLD_SCOPE)
  public static final class JoinOldScope {
    @OnMethodExit
    public static void exit(@This Object scope) {
      Pools.awaited(scope);
    }
  }

  @Hook(in = "java.util.TimerThread", method = Hook.CONSTRUCTOR)
  public static final class NewTimer {
    @OnMethodExit
    public static void exit(@This Object thread) {
      OneThread.registerTimer(thread);
    }
  }

  /** Only a task that the timer has accepted gets here. */
  @Hook(in = TIMER_QUEUE, method = "add")
  public static final class ScheduleOnTimer {
    @OnMethodEnter
    public static void enter(@Argument(0) Object task) {
      JdkTasks.schedule(task);
    }
  }

  /** A timer's thread calls one of these just before it runs a task, or skips a cancelled one. */
  @Hook(
      in = TIMER_QUEUE,
      method = {"removeMin", "rescheduleMin"})
  public static final class FireOnTimer {
    @OnMethodEnter
    public static void enter(@FieldValue("queue") Object[] heap, @MethodName String method) {
      JdkTasks.beginOnTimer(heap[1], method.equals("rescheduleMin"));
    }
  }

  /** And this when it comes back for the next. */
  @Hook(in = TIMER_QUEUE, method = "isEmpty")
  public static final class NextOnTimer {
    @OnMethodEnter
    public static void enter() {
      JdkTasks.endOnTimer();
    }
  }
}
