package io.causeline.agent.hooks;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.tasks.GuavaFutures;
import io.causeline.agent.trace.tasks.Noted;
import io.causeline.agent.trace.tasks.Waits;
import io.causeline.agent.weave.Advice.Argument;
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

/** Guava's futures. All that {@code Futures} derives share one base class. */
public final class GuavaHooks {
  private static final String FUTURE = "com.google.common.util.concurrent.AbstractFuture";
  private static final String COUNT = "com.google.common.util.concurrent.AggregateFutureState";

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
      GuavaFutures.complete(future, method.equals("cancel"));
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
}
