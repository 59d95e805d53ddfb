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
      Object root = Outcomes.root(promise);
      if (!isComplete(root)) {
        Outcomes.complete(root, Completion.send(Frames.current().top(), result));
      }
    }
  }

  /** {@code flatMap} merges the future that its callback returned into its own result. */
  @Hook(in = PROMISE, method = "linkRootOf", probed = Probed.CLASSIC)
  public static final class Merge {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    public static void enter(@This Object returned, @Argument(0) Object result) {
      Frame frame = Frames.current().top();
      Object inner = Outcomes.root(returned);
      Object outer = Outcomes.root(result);
      if (inner == outer) {
        return;
      }
      Object note = Outcomes.get(inner);
      if (!isComplete(inner) && !(note instanceof Completion)) {
        if (note instanceof Outcomes.After after) {
          Continuation.alsoReceive(frame, after.earlier());
        }
        // Only the latest callback is kept, or an endless loop of futures would fill the heap.
        Object old = Outcomes.get(outer);
        if (!(old instanceof Completion)) {
          Outcomes.replace(outer, old, new Outcomes.After(Completion.send(frame, returned), false));
        }
        if (Outcomes.replace(inner, note, new Outcomes.Merged(outer))) {
          return;
        }
      }
      Continuation.alsoReceive(frame, Outcomes.ofScala(inner));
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
  @Hook(in = PROMISE, method = "completeWith", arity = 1, probed = Probed.CLASSIC)
  public static final class CompleteWith {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    public static void enter(@This Object promise, @Argument(0) Object other) {
      Completion earlier = isComplete(other) ? Outcomes.ofScala(other) : null;
      if (earlier != null && promise != other) {
        boolean relayed = Frames.current().top().isFrameworks();
        Outcomes.replace(Outcomes.root(promise), null, new Outcomes.After(earlier, relayed));
      }
    }
  }

  private static boolean isComplete(Object future) {
    return future instanceof AtomicReference<?> promise && Messages.isTry(promise.get());
  }
}
