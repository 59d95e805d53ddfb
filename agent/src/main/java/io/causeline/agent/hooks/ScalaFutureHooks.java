package io.causeline.agent.hooks;

import io.causeline.agent.trace.Completion;
import io.causeline.agent.trace.Continuation;
import io.causeline.agent.trace.Frame;
import io.causeline.agent.trace.Frames;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Messages;
import io.causeline.agent.trace.Outcomes;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import net.bytebuddy.asm.Advice.Argument;
import net.bytebuddy.asm.Advice.Enter;
import net.bytebuddy.asm.Advice.FieldValue;
import net.bytebuddy.asm.Advice.OnMethodEnter;
import net.bytebuddy.asm.Advice.OnMethodExit;
import net.bytebuddy.asm.Advice.This;
import org.jspecify.annotations.Nullable;

/** Scala's futures. Each callback is a {@code Transformation}, which is also the next future. */
public final class ScalaFutureHooks {
  private static final String PROMISE = "scala.concurrent.impl.Promise$DefaultPromise";
  private static final String CALLBACK = "scala.concurrent.impl.Promise$Transformation";

  private ScalaFutureHooks() {}

  @Hook(in = CALLBACK, method = Hook.CONSTRUCTOR, arity = 3, probed = Probed.CLASSIC)
  public static final class SetUp {
    @OnMethodExit(inline = false, suppress = Throwable.class)
    public static void exit(@This Holder callback, @Argument(1) @Nullable Object function) {
      if (function != null) {
        callback.causelineHold(Continuation.callback(function));
      }
    }
  }

  @Hook(in = PROMISE, method = "dispatchOrAddCallbacks", probed = Probed.CLASSIC)
  public static final class Wait {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    public static void enter(@This Object future, @Argument(1) Object callback) {
      if (callback instanceof Holder holder
          && holder.causelineHeld() instanceof Continuation continuation) {
        continuation.waitFor(future);
      }
    }
  }

  @Hook(in = CALLBACK, method = "run", probed = Probed.CLASSIC)
  public static final class Run {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    public static @Nullable Frame enter(@This Holder callback, @FieldValue("_arg") Object result) {
      if (!(callback.causelineHeld() instanceof Continuation continuation)) {
        return null;
      }
      callback.causelineHold(null);
      if (Messages.isFailure(result)) {
        continuation.unzip();
      }
      Object source = continuation.takeSource();
      return continuation.begin(source == null ? Completion.UNKNOWN : Outcomes.ofScala(source));
    }

    @OnMethodExit(inline = false, suppress = Throwable.class, onThrowable = Throwable.class)
    public static void exit(@Enter @Nullable Frame frame) {
      Continuation.end(frame);
    }
  }

  @Hook(in = PROMISE, method = "tryComplete0", probed = Probed.CLASSIC)
  public static final class Complete {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    public static void enter(@This Object promise, @Argument(1) Object result) {
      Frame frame = Frames.current().top();
      Object root = Outcomes.root(promise);
      Object from = frame.resultFrom();
      // After a merge, whoever completed the merged future has been noted here already.
      boolean merged = from != null && Outcomes.root(from) == Outcomes.root(root);
      if (isComplete(root) || (merged && Outcomes.ofScala(root) != null)) {
        return;
      }
      Completion earlier = from == null ? null : Outcomes.of(from);
      if (earlier != null && frame.isFrameworks()) {
        Outcomes.complete(promise, earlier);
      } else {
        Completion own = Completion.send(frame, result);
        Outcomes.complete(promise, Objects.requireNonNull(Completion.both(earlier, own)));
      }
    }
  }

  /** {@code flatMap} merges the future that its callback returned into its own result. */
  @Hook(in = PROMISE, method = "linkRootOf", probed = Probed.CLASSIC)
  public static final class Merge {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    public static void enter(@This Object returned, @Argument(0) Object result) {
      Frame frame = Frames.current().top();
      // Other threads may complete either future meanwhile, or run a merge of their own on it.
      while (true) {
        Object inner = Outcomes.root(returned);
        Object outer = Outcomes.root(result);
        if (inner == outer) {
          return;
        }
        if (isComplete(inner)) {
          Continuation.alsoReceive(frame, Outcomes.ofScala(inner));
          return;
        }
        Object note = Outcomes.get(inner);
        if (note instanceof Outcomes.After after) {
          Continuation.alsoReceive(frame, after.earlier());
        }
        Outcomes.precede(outer, frame, returned);
        if (note instanceof Completion completion) {
          // Another thread is completing it, and may complete the result without passing a hook.
          Outcomes.complete(outer, completion);
        } else if (note instanceof Outcomes.Merged
            || !Outcomes.replace(inner, note, new Outcomes.Merged(outer))) {
          continue;
        }
        frame.takeResultFrom(outer);
        return;
      }
    }
  }

  /** The result follows both futures, though only the later one's callback completes it. */
  @Hook(in = PROMISE, method = "zipWith", optional = true)
  public static final class Zip {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    public static void enter(@This Object left, @Argument(0) Object right) {
      Frames.current().top().zipping(new Object[] {left, right});
    }

    @OnMethodExit(inline = false, suppress = Throwable.class, onThrowable = Throwable.class)
    public static void exit() {
      Frames.current().top().zipping(null);
    }
  }

  /** A promise takes the result of a future that is complete already without any callback. */
  @Hook(
      in = {PROMISE, "scala.jdk.javaapi.FutureConverters$"},
      method = {"completeWith", "asScala"},
      arity = 1,
      probed = Probed.CLASSIC)
  public static final class CompleteWith {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    public static void enter(@Argument(0) Object other) {
      Frames.current().top().takeResultFrom(other);
    }

    @OnMethodExit(inline = false, suppress = Throwable.class, onThrowable = Throwable.class)
    public static void exit() {
      Frames.current().top().takeResultFrom(null);
    }
  }

  private static boolean isComplete(Object future) {
    return future instanceof AtomicReference<?> promise && Messages.isTry(promise.get());
  }
}
