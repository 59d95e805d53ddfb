package io.causeline.agent.hooks;

import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.Promises;
import io.causeline.agent.trace.core.Waits;
import io.causeline.agent.trace.tasks.Looks;
import io.causeline.agent.trace.tasks.Parts;
import io.causeline.agent.trace.tasks.Tasks;
import io.causeline.agent.weave.Advice.AllArguments;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Advice.Thrown;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import io.causeline.agent.weave.Signs;
import io.causeline.recorder.jit.ForceInline;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountedCompleter;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Who makes each future, and who reads its result without a callback. */
public final class WaitHooks {
  private static final String PROMISE = "scala.concurrent.impl.Promise$DefaultPromise";
  private static final String STAGE = "java.util.concurrent.CompletableFuture";
  private static final String TASK = "java.util.concurrent.FutureTask";
  private static final String FORKED = "java.util.concurrent.ForkJoinTask";
  private static final String OLD_ANY_ROOT = "java.util.concurrent.ForkJoinPool$InvokeAnyRoot";
  private static final String ANY_ROOT = FORKED + "$InvokeAnyRoot";

  /** Where {@code invokeAny} takes its result from a thread for each task. */
  private static final String ANY_RESULT =
      "java.util.concurrent.ThreadPerTaskExecutor$AnyResultHolder";

  private WaitHooks() {}

  /** The other constructors make a future that is complete, or call these. */
  @Hook(
      in = {PROMISE, STAGE},
      method = Hook.CONSTRUCTOR,
      arity = 0,
      probed = Probed.CLASSIC)
  public static final class MakeFuture {
    @OnMethodExit
    @ForceInline
    public static void exit(@This Object future) {
      Waits.made(future);
    }
  }

  /** What {@code invokeAny} waits for is never forked. JDK 22 moved its class. */
  @Hook(
      in = {TASK, OLD_ANY_ROOT, ANY_ROOT, ANY_RESULT},
      method = Hook.CONSTRUCTOR)
  public static final class MakeTask {
    @OnMethodExit
    public static void exit(@This Object task) {
      Waits.made(task);
    }
  }

  /** Nor is the task at the root of a parallel stream. */
  @Hook(
      in = FORKED,
      method = {"invoke", "quietlyInvoke"})
  public static final class Invoke {
    @OnMethodEnter
    public static void enter(@This Future<?> task) {
      if (!Outcomes.isDone(task)) {
        Waits.made(task);
      }
    }
  }

  @Hook(in = PROMISE, method = "value")
  public static final class Value {
    @OnMethodExit
    public static void exit(@This Object future, @Return Object option) {
      if (MessageClasses.isSome(option)) {
        Waits.read(future);
      }
    }
  }

  @Hook(
      in = PROMISE,
      method = {"result", "ready"})
  public static final class Await {
    @OnMethodExit(onThrow = true)
    public static void exit(@This Object future, @Thrown @Nullable Throwable thrown) {
      if (thrown == null || Promises.hasFailed(future)) {
        Waits.read(future);
      }
    }
  }

  /** It returns at once if the future is complete, without asking the future to wait. */
  @Hook(in = "scala.concurrent.Await$", method = "ready")
  public static final class AwaitReady {
    @OnMethodExit
    public static void exit(@Argument(0) Object future) {
      Waits.read(future);
    }
  }

  @Hook(
      in = {STAGE, TASK},
      method = {"get", "CompletableFuture#join", "resultNow?", "exceptionNow?"})
  public static final class Get {
    @OnMethodExit(onThrow = true)
    public static void exit(@This Object future, @Thrown @Nullable Throwable thrown) {
      if (thrown == null
          || thrown instanceof ExecutionException
          || thrown instanceof CompletionException
          || thrown instanceof CancellationException) {
        Waits.read(future);
      }
    }
  }

  @Hook(
      in = {PROMISE, STAGE, TASK, FORKED},
      method = {
        "Promise#isCompleted",
        "CompletableFuture#isDone",
        "CompletableFuture#isCancelled",
        "CompletableFuture#isCompletedExceptionally",
        "Task#isDone",
        "Task#isCancelled",
        "ForkJoinTask#isCompletedNormally",
        "ForkJoinTask#isCompletedAbnormally"
      })
  public static final class LookAtFuture {
    @OnMethodExit
    public static void exit(@This Object future, @Return boolean isDone) {
      if (isDone) {
        Looks.foundDone(future);
      }
    }
  }

  @Hook(
      in = {STAGE, TASK, FORKED},
      method = "state",
      neededWith = Signs.FROM_JDK + 19)
  public static final class LookAtState {
    @OnMethodExit
    public static void exit(@This Object future, @Return Enum<?> state) {
      LookAtFuture.exit(future, !state.name().equals("RUNNING"));
    }
  }

  @Hook(
      in = {TASK, FORKED},
      method = "cancel")
  public static final class CancelTask {
    @OnMethodEnter
    public static void enter(@This Future<?> task) {
      Tasks.cancel(task);
    }
  }

  @Hook(in = STAGE, method = "getNow")
  public static final class GetNow {
    @OnMethodEnter
    public static boolean enter(@FieldValue("result") @Nullable Object result) {
      return result != null;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @This Object future,
        @Enter boolean wasDone,
        @Argument(0) @Nullable Object otherwise,
        @Return @Nullable Object returned,
        @Thrown @Nullable Throwable thrown) {
      if (wasDone || thrown != null || returned != otherwise) {
        Waits.read(future);
      }
    }
  }

  /** These throw the task's own exception, so only the task can say whether it was read. */
  @Hook(
      in = FORKED,
      method = {
        "get",
        "join",
        "invoke",
        "quietlyJoin",
        "quietlyJoinUninterruptibly?",
        "quietlyInvoke",
        "joinForPoolInvoke?",
        "getForPoolInvoke?",
        "getException",
        "resultNow?",
        "exceptionNow?"
      })
  public static final class JoinForked {
    @OnMethodExit(onThrow = true)
    public static void exit(@This Future<?> task, @Thrown @Nullable Throwable thrown) {
      if (Outcomes.isDone(task)
          && (!task.isCancelled() || Outcomes.hasCanceller(task))
          && !(thrown instanceof TimeoutException)) {
        // A completer fails with its first part, and waits for no other.
        if (thrown instanceof ExecutionException && !(task instanceof CountedCompleter)) {
          Parts.failAll(task);
        }
        Waits.read(task);
      }
    }
  }

  /** These return when every task is done, having read only those that they had to wait for. */
  @Hook(
      in = {
        "java.util.concurrent.AbstractExecutorService",
        "java.util.concurrent.ForkJoinPool",
        "java.util.concurrent.ThreadPerTaskExecutor"
      },
      method = {"invokeAll", "invokeAllUninterruptibly?"})
  public static final class InvokeAll {
    @OnMethodExit
    public static void exit(@Return List<?> futures) {
      futures.forEach(Waits::read);
    }
  }

  @Hook(in = ANY_RESULT, method = "complete")
  public static final class GiveAny {
    @OnMethodEnter
    public static void enter(@This Object holder, @FieldValue("result") @Nullable Object earlier) {
      if (earlier == null) {
        Tasks.completeFirst(holder);
      }
    }
  }

  @Hook(in = ANY_RESULT, method = "result")
  public static final class TakeAny {
    @OnMethodExit
    public static void exit(@This Object holder, @Return @Nullable Object result) {
      if (result != null) {
        Waits.read(holder);
      }
    }
  }

  @Hook(in = OLD_ANY_ROOT, method = "tryComplete")
  public static final class TryOneOfAny {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Callable<?> enter(
        @This Object root, @Argument(0) @Nullable Callable<?> work) {
      return work == null ? null : Parts.endingOnFailure(root, work);
    }
  }

  @Hook(
      in = {ANY_ROOT, ANY_RESULT},
      method = "tryComplete|completeExceptionally")
  public static final class EndOneOfAny {
    @OnMethodEnter
    public static void enter(@This Object root) {
      Parts.end(root);
    }
  }

  @Hook(in = ANY_RESULT, method = "firstException")
  public static final class TakeFailureOfAll {
    @OnMethodExit
    public static void exit(@This Object holder) {
      Parts.failAll(holder);
      Waits.read(holder);
    }
  }

  @Hook(in = FORKED, method = "invokeAll")
  public static final class InvokeAllForked {
    @OnMethodExit
    public static void exit(@AllArguments Object[] tasks) {
      List<?> all = Arrays.asList(tasks[0] instanceof Object[] several ? several : tasks);
      (tasks[0] instanceof Collection<?> given ? given : all).forEach(Waits::read);
    }
  }
}
