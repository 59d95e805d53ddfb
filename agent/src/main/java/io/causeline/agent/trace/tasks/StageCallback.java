package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.JdkFutures;
import io.causeline.agent.trace.core.OneThread;
import io.causeline.agent.trace.core.SetUp;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a callback on the JDK's futures. Only its sources hold it, as they would hold the
 * callback. Like any hook, it lets no error of its own reach the application.
 */
@SuppressWarnings("unchecked")
public abstract class StageCallback {
  /** What a callback does with its sources. */
  public enum Manner {
    /** It waits for all of them. */
    FOLLOWS,
    /** It waits for the first of two. */
    TAKES_EITHER,
    /** It returns a future, for which its own then waits. */
    COMPOSES
  }

  private static final Set<Class<?>> IDENTITIES =
      Set.of(Function.identity().getClass(), UnaryOperator.identity().getClass());

  final Object callback;
  private final SetUp setUp;
  private final Manner manner;
  private final @Nullable Object first;
  private final @Nullable Object second;

  /** Which of two sources it takes, once that is known. */
  private volatile @Nullable Object winner;

  /** Whether both were completed between two looks, so that either may have won. */
  private volatile boolean tied;

  /** Its own future; null if the JDK runs the callback before it has handed that out. */
  private @Nullable Object dependent;

  private @Nullable Object outcome;
  private volatile boolean begun;

  private StageCallback(
      Object callback, Manner manner, @Nullable Object first, @Nullable Object second) {
    this.callback = callback;
    this.manner = manner;
    this.first = first;
    this.second = second;
    setUp = SetUp.callback();
    choose();
    // Of two that are complete from the start, the JDK takes the first.
    tied = false;
  }

  /** Notes that the JDK is about to run the callback, hand it to an executor, or pass it by. */
  public final void fire(Object future) {
    dependent = future;
    if (first != null && !begun) {
      Object other = otherSource();
      if (other == null) {
        JdkFutures.fire(future, source(), null);
      } else {
        JdkFutures.fireFor(setUp.owner, future, source(), other);
      }
    }
  }

  /** Notes the future that the JDK has made for this callback, which may have run already. */
  public final void leadTo(Object future) {
    choose();
    if (outcome != null) {
      JdkFutures.lead(future, outcome);
    } else if (first != null && JdkFutures.isDone(future)) {
      JdkFutures.derive(future, source(), otherSource(), setUp.owner);
    }
  }

  /** The JDK looks at them in this order too. */
  private void choose() {
    if (manner == Manner.TAKES_EITHER && winner == null) {
      Object done = JdkFutures.isDone(first) ? first : JdkFutures.isDone(second) ? second : null;
      if (done != null) {
        tied = done != second && JdkFutures.isDone(second);
        winner = done;
      }
    }
  }

  /** The first of the sources that have led to the callback. */
  private Object source() {
    choose();
    Object taken = manner != Manner.TAKES_EITHER ? first : winner == null ? second : winner;
    return Objects.requireNonNull(taken);
  }

  private @Nullable Object otherSource() {
    return manner == Manner.TAKES_EITHER ? null : second;
  }

  private @Nullable Completion received(@Nullable Object value, boolean given) {
    if (first == null) {
      return null;
    }
    Object source = source();
    // The JDK looks at another moment than the hooks do, and the value shows which it has found.
    Object rival = source == first ? second : first;
    if (tied && (!given || JdkFutures.holds(source, value) == JdkFutures.holds(rival, value))) {
      return Completion.UNKNOWN;
    }
    boolean overtaken =
        manner == Manner.TAKES_EITHER
            && given
            && !JdkFutures.holds(source, value)
            && JdkFutures.holds(rival, value);
    return JdkFutures.inputsOf(
        overtaken ? Objects.requireNonNull(rival) : source, otherSource(), given);
  }

  final @Nullable Frame begin(@Nullable Object input) {
    return begin(input, true);
  }

  /** For a callback that is given no value. */
  final @Nullable Frame begin() {
    return begin(null, false);
  }

  private @Nullable Frame begin(@Nullable Object input, boolean given) {
    try {
      begun = true;
      if (dependent != null) {
        JdkFutures.callBack(dependent);
      }
      Frame frame = Continuation.begin(setUp, received(input, given), callback, input);
      if (first == null) {
        frame.continuation.noteTask(callback);
      }
      return frame;
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
      return null;
    }
  }

  final void end(@Nullable Frame frame, @Nullable Object result) {
    try {
      Object note = Completion.UNKNOWN;
      try {
        if (frame != null) {
          Completion own = Completion.send(frame, result);
          OneThread executor = frame.stack.oneThread;
          if (executor != null && IDENTITIES.contains(callback.getClass())) {
            // It is how an application hops to an executor, whose earlier tasks it then follows.
            own = executor.alsoAfterTasks(own);
          }
          note =
              manner == Manner.COMPOSES && result != null
                  ? JdkFutures.composed(own, frame.owner(), result)
                  : own;
        }
      } finally {
        if (dependent == null) {
          outcome = note;
        } else {
          JdkFutures.note(dependent, note);
        }
        Continuation.endCallback(frame);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  /** For a callback with no argument or one. The JDK calls it as what the callback is. */
  public static final class Unary extends StageCallback
      implements Function<Object, @Nullable Object>,
          Consumer<Object>,
          Supplier<@Nullable Object>,
          Runnable {
    public Unary(Object callback, Manner manner, @Nullable Object first, @Nullable Object second) {
      super(callback, manner, first, second);
    }

    @Override
    public @Nullable Object apply(Object value) {
      Frame frame = begin(value);
      Object result = null;
      try {
        result = ((Function<Object, Object>) callback).apply(value);
        return result;
      } finally {
        end(frame, result);
      }
    }

    @Override
    public void accept(Object value) {
      Frame frame = begin(value);
      try {
        ((Consumer<Object>) callback).accept(value);
      } finally {
        end(frame, value);
      }
    }

    @Override
    public @Nullable Object get() {
      Frame frame = begin();
      Object result = null;
      try {
        result = ((Supplier<Object>) callback).get();
        return result;
      } finally {
        end(frame, result);
      }
    }

    @Override
    public void run() {
      Frame frame = begin();
      try {
        ((Runnable) callback).run();
      } finally {
        end(frame, null);
      }
    }
  }

  /** For a callback with two arguments. */
  public static final class Binary extends StageCallback
      implements BiFunction<Object, Object, @Nullable Object>, BiConsumer<Object, Object> {
    public Binary(Object callback, Object first, @Nullable Object second) {
      super(callback, Manner.FOLLOWS, first, second);
    }

    @Override
    public @Nullable Object apply(Object value, Object other) {
      Frame frame = begin(value);
      Object result = null;
      try {
        result = ((BiFunction<Object, Object, Object>) callback).apply(value, other);
        return result;
      } finally {
        end(frame, result);
      }
    }

    @Override
    public void accept(Object value, Object other) {
      Frame frame = begin(value);
      try {
        ((BiConsumer<Object, Object>) callback).accept(value, other);
      } finally {
        end(frame, value);
      }
    }
  }
}
