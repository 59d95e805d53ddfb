package io.causeline.agent.hooks;

import io.causeline.agent.trace.Completion;
import io.causeline.agent.trace.Frames;
import io.causeline.agent.trace.Outcomes;
import io.causeline.agent.trace.Stage;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import java.util.List;
import net.bytebuddy.asm.Advice.Argument;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import net.bytebuddy.asm.Advice.Enter;
import net.bytebuddy.asm.Advice.FieldValue;
import net.bytebuddy.asm.Advice.OnMethodEnter;
import net.bytebuddy.asm.Advice.OnMethodExit;
import net.bytebuddy.asm.Advice.Origin;
import net.bytebuddy.asm.Advice.Return;
import net.bytebuddy.asm.Advice.This;
import org.jspecify.annotations.Nullable;

/** The JDK's futures. Every public way to add a callback ends in one of a few private methods. */
public final class StageHooks {
  private static final String FUTURE = "java.util.concurrent.CompletableFuture";

  private StageHooks() {}

  @Hook(
      in = FUTURE,
      method = {
        "uniApplyStage",
        "uniAcceptStage",
        "uniRunStage",
        "uniWhenCompleteStage",
        "uniHandleStage",
        "uniExceptionallyStage",
        "uniComposeStage",
        "uniComposeExceptionallyStage",
        "asyncSupplyStage",
        "asyncRunStage"
      },
      probed = Probed.CLASSIC)
  public static final class AfterOne {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    @ToArguments(@ToArgument(value = 1, index = 0))
    public static Object @Nullable [] enter(
        @Origin("#m") String method,
        @This(optional = true) @Nullable Object source,
        @Argument(1) @Nullable Object callback) {
      return setUp(method, callback, source == null ? List.of() : List.of(source));
    }

    @OnMethodExit(inline = false, suppress = Throwable.class)
    public static void exit(@Enter Object @Nullable [] entered, @Return Object dependent) {
      note(entered, dependent);
    }
  }

  @Hook(
      in = FUTURE,
      method = {
        "biApplyStage",
        "biAcceptStage",
        "biRunStage",
        "orApplyStage",
        "orAcceptStage",
        "orRunStage"
      })
  public static final class AfterTwo {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    @ToArguments(@ToArgument(value = 2, index = 0))
    public static Object @Nullable [] enter(
        @Origin("#m") String method,
        @This Object source,
        @Argument(1) @Nullable Object other,
        @Argument(2) @Nullable Object callback) {
      return other == null ? null : setUp(method, callback, List.of(source, other));
    }

    @OnMethodExit(inline = false, suppress = Throwable.class)
    public static void exit(@Enter Object @Nullable [] entered, @Return Object dependent) {
      note(entered, dependent);
    }
  }

  /** Others may be waiting for this future already, so it is noted before the callback can run. */
  @Hook(in = FUTURE, method = "completeAsync", arity = 2)
  public static final class CompleteAsync {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    @ToArguments(@ToArgument(value = 0, index = 0))
    public static Object @Nullable [] enter(
        @This Object future, @Argument(0) @Nullable Object callback) {
      Object[] entered = setUp("completeAsync", callback, List.of());
      note(entered, future);
      return entered;
    }
  }

  @Hook(
      in = FUTURE,
      method = {"allOf", "anyOf"})
  public static final class AfterMany {
    @OnMethodExit(inline = false, suppress = Throwable.class)
    public static void exit(
        @Origin("#m") String method, @Argument(0) Object[] sources, @Return Object dependent) {
      Outcomes.replace(dependent, null, new Stage(List.of(sources), method.equals("allOf")));
    }
  }

  @Hook(
      in = {FUTURE, FUTURE + "$MinimalStage"},
      method = {"copy", "minimalCompletionStage", "toCompletableFuture"})
  public static final class Copied {
    @OnMethodExit(inline = false, suppress = Throwable.class)
    public static void exit(@This Object source, @Return Object copy) {
      if (copy != source) {
        Outcomes.replace(copy, null, new Stage(List.of(source), true));
      }
    }
  }

  @Hook(
      in = FUTURE,
      method = {"complete", "completeExceptionally", "cancel"},
      probed = Probed.CLASSIC)
  public static final class CompleteStage {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    public static void enter(
        @This Object future,
        @FieldValue("result") @Nullable Object earlier,
        @Argument(0) @Nullable Object result) {
      if (earlier == null) {
        Outcomes.complete(future, Completion.send(Frames.current().top(), result));
      }
    }
  }

  /** Returns the wrapped callback and its stage. A null callback is left for the JDK to refuse. */
  private static Object @Nullable [] setUp(
      String method, @Nullable Object callback, List<?> sources) {
    if (callback == null) {
      return null;
    }
    Stage stage = new Stage(sources, !method.startsWith("or"));
    return new Object[] {stage.wrap(method, callback), stage};
  }

  private static void note(Object @Nullable [] entered, Object dependent) {
    if (entered != null) {
      Outcomes.replace(dependent, null, entered[1]);
    }
  }
}
