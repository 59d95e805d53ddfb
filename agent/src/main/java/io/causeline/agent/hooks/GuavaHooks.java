package io.causeline.agent.hooks;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.code.TaskOrigins;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.Waits;
import io.causeline.agent.trace.tasks.GuavaFutures;
import io.causeline.agent.trace.tasks.GuestTask;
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
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Guava's futures and executors. All that {@code Futures} derives share one base class. */
public final class GuavaHooks {
  private static final String GUAVA = TaskOrigins.GUAVA;
  private static final String FUTURE = GUAVA + "AbstractFuture";

  /** Before Guava 19, a future keeps its listeners in {@link #LISTENERS} instead. */
  private static final String ENTRY = FUTURE + "$Listener";

  private static final String OLD_COUNT = GUAVA + "Futures$CombinedFuture";
  private static final String SEQUENTIAL = GUAVA + "SequentialExecutor";
  private static final String COUNT = GUAVA + "AggregateFutureState";

  /** The listeners of any other future, such as a {@code ListenableFutureTask}. */
  private static final String LISTENERS = GUAVA + "ExecutionList";

  private GuavaHooks() {}

  @Hook(
      in = {FUTURE, LISTENERS},
      method = Hook.CONSTRUCTOR)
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
      if (!Outcomes.isDone(future)) {
        GuavaFutures.complete((Noted) future, method.equals("cancel"));
      }
    }
  }

  /** Before Guava 19 a future cannot do this. */
  @Hook(in = FUTURE, method = "setFuture", neededWith = ENTRY)
  public static final class DelegateListenable {
    @OnMethodEnter
    public static void enter(@This Future<?> future, @Argument(0) @Nullable Future<?> source) {
      if (source != null) {
        GuavaFutures.delegate(future, source);
      }
    }
  }

  @Hook(
      in = {FUTURE, LISTENERS},
      method = "addListener|add")
  public static final class AddListener {
    @OnMethodEnter
    public static void enter(@This Noted future) {
      GuavaFutures.beginAdding(future);
    }

    @OnMethodExit(onThrow = true)
    public static void exit() {
      GuavaFutures.endAdding();
    }
  }

  /** An entry with no listener marks the list of a complete future. */
  @Hook(
      in = {ENTRY, LISTENERS + "$RunnableExecutorPair"},
      method = Hook.CONSTRUCTOR,
      first = "Runnable")
  public static final class KeepListener {
    @OnMethodExit
    public static void exit(@This Holder entry, @Argument(0) @Nullable Object listener) {
      if (listener != null) {
        GuavaFutures.keep(entry);
      }
    }
  }

  /** Guava reads an entry's executor only to call {@link RunListener} with it. */
  @Hook(in = FUTURE, method = "complete", at = "executor", neededWith = ENTRY)
  public static class TakeListener {
    @OnMethodEnter
    public static void enter(@Argument(0) Holder entry) {
      GuavaFutures.take(entry);
    }
  }

  @Hook(in = LISTENERS, method = "execute", at = "executor")
  public static final class TakeFromList extends TakeListener {}

  /** The listener runs in the continuation, or is a task that the continuation gives. */
  @Hook(in = FUTURE, method = "executeListener", neededWith = ENTRY)
  public static class RunListener {
    @OnMethodEnter
    public static @Nullable Frame enter() {
      return GuavaFutures.beginListener();
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Frame frame) {
      Continuation.endCallback(frame);
    }
  }

  @Hook(in = LISTENERS, method = "executeListener")
  public static final class RunFromList extends RunListener {}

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

  @Hook(
      in = FUTURE,
      method = {"isDone", "isCancelled"})
  public static final class LookAtListenable {
    @OnMethodExit
    public static void exit(@This Noted future, @Return boolean isDone) {
      if (isDone) {
        GuavaFutures.look(future);
      }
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

  @Hook(in = OLD_COUNT, method = "init")
  public static final class BeginOldCount {
    @OnMethodEnter
    public static void enter(@This Holder count) {
      GuavaFutures.beginCount(count);
    }
  }

  @Hook(in = OLD_COUNT, method = "setOneValue", at = "decrementAndGet")
  public static final class CountOldPart extends CountPart {}

  @Hook(in = COUNT, method = "decrementRemainingAndGet")
  public static class CountPart {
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
  @Hook(
      in = GUAVA + "AggregateFuture",
      method = "processCompleted",
      neededWith = GUAVA + "AggregateFuture$ReleaseResourcesReason")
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

  @Hook(in = SEQUENTIAL, method = "execute", at = "add")
  public static final class ExecuteInSequence {
    @OnMethodEnter
    public static void enter(@Argument(1) Object task, @This Object executor) {
      Tasks.give(executor, task);
    }
  }

  /** Its one task on the executor below runs all that is queued, whoever gave it. */
  @Hook(in = SEQUENTIAL + "$QueueWorker", method = "workOnQueue", at = "Runnable.run")
  public static final class RunInSequence {
    @OnMethodEnter
    public static GuestTask enter(@Argument(0) Object task, @FieldValue("this$0") Object executor) {
      return GuestTask.beginInSequence(executor, task);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable GuestTask run) {
      GuestTask.end(run);
    }
  }

  /** It puts off a task that would run inside another. */
  @Hook(in = GUAVA + "ExecutionSequencer$TaskNonReentrantExecutor", method = "execute")
  public static final class ExecuteUnnested {
    @OnMethodEnter
    public static void enter(@Argument(0) Holder task) {
      GuestTask.give(task);
    }
  }

  @Hook(in = GUAVA + "TrustedListenableFutureTask", method = "run")
  public static final class RunUnnested {
    @OnMethodEnter
    public static @Nullable GuestTask enter(@This Holder task) {
      return GuestTask.beginIfGiven(task);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable GuestTask run) {
      GuestTask.end(run);
    }
  }
}
