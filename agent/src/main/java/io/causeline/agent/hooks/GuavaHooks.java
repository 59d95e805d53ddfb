package io.causeline.agent.hooks;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.tasks.GuavaFutures;
import io.causeline.agent.trace.tasks.Noted;
import io.causeline.agent.trace.tasks.Tasks;
import io.causeline.agent.trace.tasks.Waits;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Advice.Thrown;
import io.causeline.agent.weave.Hook;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Guava's futures and executors. All that {@code Futures} derives share one base class. */
public final class GuavaHooks {
  private static final String GUAVA = GuavaFutures.PACKAGE;
  private static final String FUTURE = GUAVA + "AbstractFuture";
  private static final String COUNT = GUAVA + "AggregateFutureState";

  /** The listeners of any other future, such as a {@code ListenableFutureTask}. */
  private static final String LISTENERS = GUAVA + "ExecutionList";

  private GuavaHooks() {}

  @Hook(in = FUTURE, method = Hook.CONSTRUCTOR)
  public static final class MakeListenable {
    @OnMethodExit
    public static void exit(@This Object future) {
      Waits.made(future);
    }
  }

  @Hook(
      in = FUTURE,
      method = {"set", "setException", "cancel"})
  public static final class CompleteListenable {
    @OnMethodEnter
    public static void enter(@This Future<?> future, @MethodName String method) {
      if (!future.isDone()) {
        GuavaFutures.complete((Noted) future, method.equals("cancel"));
      }
    }
  }

  /** Before Guava 19 a future cannot do this. */
  @Hook(in = FUTURE, method = "setFuture", optional = true)
  public static final class DelegateListenable {
    @OnMethodEnter
    public static void enter(@This Future<?> future, @Argument(0) @Nullable Future<?> source) {
      if (source != null) {
        GuavaFutures.delegate(future, source);
      }
    }
  }

  @Hook(in = FUTURE, method = "addListener")
  public static final class AddListener {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Executor enter(
        @This Noted future, @Argument(1) @Nullable Executor executor) {
      return executor == null ? null : GuavaFutures.listen(future, executor);
    }
  }

  @Hook(in = LISTENERS, method = "add")
  public static final class AddToList {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Executor enter(
        @This Noted list, @Argument(1) @Nullable Executor executor) {
      return AddListener.enter(list, executor);
    }
  }

  @Hook(in = LISTENERS, method = "execute")
  public static final class RunList {
    @OnMethodEnter
    public static void enter(@This Noted list, @FieldValue("executed") boolean hasRun) {
      if (!hasRun) {
        GuavaFutures.complete(list, false);
      }
    }
  }

  @Hook(in = GUAVA + "JdkFutureAdapters$ListenableFutureAdapter", method = "addListener")
  public static final class ListenToAdapted {
    @OnMethodEnter
    public static void enter(
        @FieldValue("executionList") Noted list, @FieldValue("delegate") Future<?> adapted) {
      GuavaFutures.adapt(list, adapted);
    }
  }

  @Hook(in = FUTURE, method = "get")
  public static final class ReadListenable {
    @OnMethodExit(onThrow = true)
    public static void exit(@This Noted future, @Thrown @Nullable Throwable thrown) {
      if (thrown == null
          || thrown instanceof ExecutionException
          || thrown instanceof CancellationException) {
        GuavaFutures.read(future);
      }
    }
  }

  @Hook(in = COUNT, method = Hook.CONSTRUCTOR)
  public static final class BeginCount {
    @OnMethodExit
    public static void exit(@This Holder count) {
      GuavaFutures.beginCount(count);
    }
  }

  @Hook(in = COUNT, method = "decrementRemainingAndGet")
  public static final class CountPart {
    @OnMethodEnter
    public static void enter(@This Holder count) {
      GuavaFutures.countPart(count);
    }

    @OnMethodExit
    public static void exit(@This Holder count, @Return int left) {
      if (left == 0) {
        GuavaFutures.endCount(count);
      }
    }
  }

  /** A Guava without this method gives every part a listener. */
  @Hook(in = GUAVA + "AggregateFuture", method = "processCompleted", optional = true)
  public static final class HaveAllParts {
    @OnMethodEnter
    public static void enter(
        @This Holder count,
        @FieldValue("futures") @Nullable Iterable<?> parts,
        @FieldValue("allMustSucceed") boolean needsSuccess,
        @FieldValue("collectsValues") boolean needsValues) {
      if (parts != null) {
        GuavaFutures.takeEarlyParts(count, parts, needsSuccess || needsValues);
      }
    }
  }

  /** Its one task on the executor below runs all that is queued, whoever gave it. */
  @Hook(in = GUAVA + "SequentialExecutor", method = "execute")
  public static final class ExecuteInSequence {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Runnable enter(
        @This Object executor, @Argument(0) @Nullable Runnable task) {
      return task == null ? null : Tasks.wrapInSequence(executor, task);
    }
  }

  /** It puts off a task that would run inside another. */
  @Hook(in = GUAVA + "ExecutionSequencer$TaskNonReentrantExecutor", method = "execute")
  public static final class ExecuteUnnested {
    @OnMethodEnter(replacesArgument = 0)
    public static Runnable enter(@Argument(0) Runnable task) {
      return Tasks.wrapAsGuest(task);
    }
  }
}
