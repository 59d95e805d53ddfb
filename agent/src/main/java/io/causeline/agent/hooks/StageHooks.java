package io.causeline.agent.hooks;

import io.causeline.agent.trace.Stage;
import io.causeline.agent.trace.StageCallback.Binary;
import io.causeline.agent.trace.StageCallback.Unary;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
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
      return callback == null ? null : new Unary(callback, source, true, false);
    }
  }

  @Hook(
      in = FUTURE,
      method = {"uniComposeStage", "uniComposeExceptionallyStage"})
  public static final class Compose extends Leads {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Object enter(
        @This Object source, @Argument(1) @Nullable Object callback) {
      return callback == null ? null : new Unary(callback, source, true, true);
    }
  }

  @Hook(
      in = FUTURE,
      method = {"uniWhenCompleteStage", "uniHandleStage"})
  public static final class Handle extends Leads {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Object enter(
        @This Object source, @Argument(1) @Nullable Object callback) {
      return callback == null ? null : new Binary(callback, source);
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
      return callback == null || other == null
          ? null
          : new Binary(callback, new Object[] {source, other});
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
      return callback == null || other == null
          ? null
          : new Unary(callback, new Object[] {source, other}, method.startsWith("bi"), false);
    }
  }

  /** Others may be waiting for this future already, so it is noted before the callback can run. */
  @Hook(in = FUTURE, method = "completeAsync", arity = 2)
  public static final class CompleteAsync {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Object enter(
        @This Object future, @Argument(0) @Nullable Object callback) {
      if (callback == null) {
        return null;
      }
      Stage stage = new Unary(callback, null, true, false);
      stage.leadToOld(future);
      return stage;
    }
  }

  @Hook(
      in = FUTURE,
      method = {"allOf", "anyOf"})
  public static final class AfterMany {
    @OnMethodExit
    public static void exit(
        @MethodName String method, @Argument(0) Object[] sources, @Return Object dependent) {
      new Stage(sources.clone(), method.equals("allOf")).leadToOld(dependent);
    }
  }

  @Hook(
      in = {FUTURE, FUTURE + "$MinimalStage"},
      method = {"copy", "minimalCompletionStage", "toCompletableFuture"})
  public static final class Copied {
    @OnMethodExit
    public static void exit(@This Object source, @Return Object copy) {
      if (copy != source) {
        new Stage(source, true).leadToOld(copy);
      }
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
        Stage.complete(future, result);
      }
    }
  }
}
