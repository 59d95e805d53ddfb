package io.causeline.agent.hooks;

import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.core.Callback;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.JournalRoute;
import io.causeline.agent.trace.core.Promises;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import org.jspecify.annotations.Nullable;

/** Scala's futures. Each callback is a {@code Transformation}, which is also the next future. */
public final class ScalaFutureHooks {
  private static final String PROMISE = "scala.concurrent.impl.Promise$DefaultPromise";
  private static final String CALLBACK = "scala.concurrent.impl.Promise$Transformation";

  private ScalaFutureHooks() {}

  @Hook(in = CALLBACK, method = Hook.CONSTRUCTOR, arity = 3, probed = Probed.CLASSIC)
  public static final class MakeCallback {
    @OnMethodExit
    public static void exit(@This Callback callback, @Argument(1) @Nullable Object function) {
      if (function == null) {
        return;
      } else if (JournalRoute.hasCallback(function)) {
        Promises.leaveUnnoted((Noted) callback);
      } else {
        callback.causelineSetUp(SetUp.scalaCallback(function));
      }
    }
  }

  @Hook(in = PROMISE, method = "dispatchOrAddCallbacks", probed = Probed.CLASSIC)
  public static final class Wait {
    @OnMethodEnter
    public static void enter(@This Noted future, @Argument(1) Object callbacks) {
      if (callbacks instanceof Callback callback
          && callback.causelineSetUp() != null
          && callback.causelineSource() == null) {
        callback.causelineSource(future);
      }
    }
  }

  @Hook(in = CALLBACK, method = "run", probed = Probed.CLASSIC)
  public static final class Run {
    @OnMethodEnter
    public static @Nullable Frame enter(
        @This Callback callback,
        @FieldValue("_fun") @Nullable Object function,
        @FieldValue("_xform") int kind,
        @FieldValue("_arg") Object result) {
      SetUp setUp = callback.causelineSetUp();
      if (setUp == null) {
        return null;
      }
      Noted source = callback.causelineSource();
      // The callback lives on as the next future, and must not keep the earlier ones alive.
      callback.causelineSetUp(null);
      callback.causelineSource(null);
      Completion received = source == null ? Completion.UNKNOWN : Promises.completionOf(source);
      Object applied = Promises.skips(kind, result) ? Continuation.NOT_APPLIED : function;
      return Continuation.begin(setUp, received, applied, result);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Frame frame) {
      if (frame != null) {
        Continuation.endCallback(frame);
      }
    }
  }

  @Hook(in = PROMISE, method = "tryComplete0", probed = Probed.CLASSIC)
  public static final class Complete {
    @OnMethodEnter
    public static void enter(@This Noted promise, @Argument(1) Object result) {
      if (!Promises.isUnnoted(promise)) {
        Promises.complete(promise, result);
      }
    }
  }

  @Hook(in = PROMISE, method = "linkRootOf", probed = Probed.CLASSIC)
  public static final class Merge {
    @OnMethodEnter
    public static void enter(@This Noted returned, @Argument(0) Noted result) {
      Promises.merge(returned, result);
    }
  }

  /** The result follows both futures, though only the later one's callback completes it. */
  @Hook(in = PROMISE, method = "zipWith?")
  public static final class Zip {
    @OnMethodEnter
    public static void enter(
        @This Object left, @Argument(0) Object right, @Argument(1) Object function) {
      Frames.current().top().zipping(new Object[] {left, right, function});
    }

    @OnMethodExit(onThrow = true)
    public static void exit() {
      Frames.current().top().zipping(null);
    }
  }

  /** A promise takes the result of a future that is complete already without any callback. */
  @Hook(
      in = {PROMISE, "scala.jdk.javaapi.FutureConverters$"},
      method = {"DefaultPromise#completeWith", "FutureConverters$#asScala"},
      arity = 1,
      probed = Probed.CLASSIC)
  public static final class CompleteWith {
    @OnMethodEnter
    public static void enter(@Argument(0) Object other) {
      Frames.current().top().takeResultFrom(other);
    }

    @OnMethodExit(onThrow = true)
    public static void exit() {
      Frames.current().top().takeResultFrom(null);
    }
  }
}
