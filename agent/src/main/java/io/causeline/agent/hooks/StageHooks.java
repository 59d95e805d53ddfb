package io.causeline.agent.hooks;

import io.causeline.agent.trace.core.JdkFutures;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.Waits;
import io.causeline.agent.trace.tasks.StageCallback;
import io.causeline.agent.trace.tasks.StageCallback.Binary;
import io.causeline.agent.trace.tasks.StageCallback.Manner;
import io.causeline.agent.trace.tasks.StageCallback.Unary;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.InheritedField;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's futures. Every public way to add a callback ends in one of a few private methods. A
 * null callback is left for the JDK to refuse.
 */
public final class StageHooks {
  private static final String FUTURE = "java.util.concurrent.CompletableFuture";

  private StageHooks() {}

  @Hook(
      in = FUTURE,
      method = {
        "uniApplyStage",
        "uniAcceptStage",
        "uniRunStage",
        "uniExceptionallyStage",
        "asyncSupplyStage",
        "asyncRunStage"
      },
      probed = Probed.CLASSIC)
  public static final class AfterOne extends Leads {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Object enter(
        @This @Nullable Object source, @Argument(1) @Nullable Object callback) {
      return callback == null ? null : new Unary(callback, Manner.FOLLOWS, source, null);
    }
  }

  @Hook(
      in = FUTURE,
      method = {"uniComposeStage", "uniComposeExceptionallyStage"})
  public static final class Compose extends Leads {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Object enter(
        @This Object source, @Argument(1) @Nullable Object callback) {
      return callback == null ? null : new Unary(callback, Manner.COMPOSES, source, null);
    }
  }

  @Hook(
      in = FUTURE,
      method = {"uniWhenCompleteStage", "uniHandleStage"})
  public static final class Handle extends Leads {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Object enter(
        @This Object source, @Argument(1) @Nullable Object callback) {
      return callback == null ? null : new Binary(callback, source, null);
    }
  }

  @Hook(
      in = FUTURE,
      method = {"biApplyStage", "biAcceptStage"})
  public static final class Combine extends Leads {
    @OnMethodEnter(replacesArgument = 2)
    public static @Nullable Object enter(
        @This Object source,
        @Argument(1) @Nullable Object other,
        @Argument(2) @Nullable Object callback) {
      return callback == null || other == null ? null : new Binary(callback, source, other);
    }
  }

  @Hook(
      in = FUTURE,
      method = {"biRunStage", "orApplyStage", "orAcceptStage", "orRunStage"})
  public static final class AfterTwo extends Leads {
    @OnMethodEnter(replacesArgument = 2)
    public static @Nullable Object enter(
        @MethodName String method,
        @This Object source,
        @Argument(1) @Nullable Object other,
        @Argument(2) @Nullable Object callback) {
      Manner manner = method.startsWith("bi") ? Manner.FOLLOWS : Manner.TAKES_EITHER;
      return callback == null || other == null ? null : new Unary(callback, manner, source, other);
    }
  }

  @Hook(in = FUTURE, method = "completeAsync", arity = 2)
  public static final class CompleteAsync {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Object enter(@Argument(0) @Nullable Object callback) {
      return callback == null ? null : new Unary(callback, Manner.FOLLOWS, null, null);
    }
  }

  @Hook(
      in = {FUTURE + "$AsyncSupply", FUTURE + "$AsyncRun"},
      method = "run")
  public static final class RunAsync {
    @OnMethodEnter
    public static void enter(
        @FieldValue("dep") @Nullable Object dependent,
        @FieldValue("fn") @Nullable Object function) {
      if (dependent != null && function instanceof StageCallback callback) {
        callback.fire(dependent);
      }
    }
  }

  /** The JDK clears the fields of each of these when it has fired. */
  @Hook(
      in = {
        FUTURE + "$UniApply",
        FUTURE + "$UniAccept",
        FUTURE + "$UniRun",
        FUTURE + "$UniWhenComplete",
        FUTURE + "$UniHandle",
        FUTURE + "$UniExceptionally",
        FUTURE + "$UniComposeExceptionally",
        FUTURE + "$UniCompose",
        FUTURE + "$BiApply",
        FUTURE + "$BiAccept",
        FUTURE + "$BiRun",
        FUTURE + "$OrApply",
        FUTURE + "$OrAccept",
        FUTURE + "$OrRun"
      },
      method = "tryFire")
  public static final class FireCallback extends Fires {
    @OnMethodEnter
    public static @Nullable CompletableFuture<?> enter(
        @InheritedField("dep") @Nullable CompletableFuture<?> dependent,
        @FieldValue("fn") @Nullable Object function) {
      RunAsync.enter(dependent, function);
      return dependent;
    }
  }

  @Hook(
      in = {FUTURE + "$UniRelay", FUTURE + "$AnyOf"},
      method = "tryFire")
  public static final class FireFromOne extends Fires {
    @OnMethodEnter
    public static @Nullable CompletableFuture<?> enter(
        @InheritedField("dep") @Nullable CompletableFuture<?> dependent,
        @InheritedField("src") @Nullable CompletableFuture<?> source) {
      if (dependent != null && source != null) {
        JdkFutures.fire(dependent, source, null);
      }
      return dependent;
    }
  }

  @Hook(in = FUTURE + "$BiRelay", method = "tryFire")
  public static final class FireFromTwo extends Fires {
    @OnMethodEnter
    public static @Nullable CompletableFuture<?> enter(
        @InheritedField("dep") @Nullable CompletableFuture<?> dependent,
        @InheritedField("src") @Nullable CompletableFuture<?> first,
        @InheritedField("snd") @Nullable CompletableFuture<?> second) {
      if (dependent != null && first != null && second != null) {
        JdkFutures.fire(dependent, first, second);
      }
      return dependent;
    }
  }

  /** {@code allOf} makes a tree of futures, each of which waits for two. */
  @Hook(in = FUTURE, method = "andTree")
  public static final class AfterSome {
    @OnMethodExit
    public static void exit(
        @Argument(0) Object[] sources,
        @Argument(1) int from,
        @Argument(2) int through,
        @Return Object dependent) {
      JdkFutures.deriveFromAll(dependent, sources, from, through);
    }
  }

  @Hook(in = FUTURE, method = "allOf")
  public static final class AfterAll {
    @OnMethodExit
    public static void exit(@Return Object dependent) {
      JdkFutures.gather(dependent);
    }
  }

  @Hook(in = FUTURE, method = "anyOf")
  public static final class AfterAny {
    @OnMethodEnter
    public static @Nullable Object enter(@Argument(0) Object @Nullable [] sources) {
      return sources == null ? null : JdkFutures.firstDone(sources);
    }

    @OnMethodExit
    public static void exit(
        @Enter @Nullable Object done, @Argument(0) Object[] sources, @Return Object dependent) {
      Waits.made(dependent);
      JdkFutures.deriveFromAny(dependent, sources, done);
    }
  }

  @Hook(
      in = {FUTURE, FUTURE + "$MinimalStage"},
      method = {
        "CompletableFuture#copy",
        "CompletableFuture#minimalCompletionStage",
        "toCompletableFuture"
      })
  public static final class Copied {
    @OnMethodExit
    public static void exit(@This Object source, @Return Object copy) {
      if (copy != source) {
        // One that is born complete has passed no other hook.
        Waits.made(copy);
        JdkFutures.derive(copy, source, null, null);
      }
    }
  }

  @Hook(
      in = FUTURE,
      method = {"completedFuture", "completedStage", "failedFuture", "failedStage"})
  public static final class OfConstant {
    @OnMethodExit
    public static void exit(@Return Object future) {
      Outcomes.bornComplete(future);
    }
  }

  @Hook(
      in = FUTURE,
      method = {"obtrudeValue", "obtrudeException"})
  public static final class Obtrude {
    @OnMethodEnter
    public static void enter(@This Object future, @Argument(0) @Nullable Object result) {
      JdkFutures.overwrite(future, result);
    }
  }

  @Hook(
      in = FUTURE,
      method = {"complete", "completeExceptionally", "cancel"},
      probed = Probed.CLASSIC)
  public static final class CompleteStage {
    @OnMethodEnter
    public static void enter(
        @This Object future,
        @FieldValue("result") @Nullable Object earlier,
        @Argument(0) @Nullable Object result) {
      if (earlier == null) {
        JdkFutures.complete(future, result);
      }
    }
  }
}
