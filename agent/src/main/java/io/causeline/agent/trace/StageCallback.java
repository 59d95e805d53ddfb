package io.causeline.agent.trace;

import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A stage with a callback, which it stands in for. Like any hook, it lets no error of its own reach
 * the application.
 */
@SuppressWarnings("unchecked")
public abstract class StageCallback extends Stage {
  private final boolean composes;
  private @Nullable Object callback;
  private @Nullable SetUp setUp;

  private StageCallback(
      Object callback, @Nullable Object sources, boolean waitsForAll, boolean composes) {
    super(sources, waitsForAll);
    this.callback = callback;
    this.composes = composes;
    setUp = SetUp.callback(callback);
  }

  /** The future keeps its stage, which must not keep what the callback holds. */
  final Object take() {
    Object taken = Objects.requireNonNull(callback);
    callback = null;
    return taken;
  }

  final @Nullable Frame begin(Object function, @Nullable Object input) {
    try {
      SetUp from = Objects.requireNonNull(setUp);
      setUp = null;
      return Continuation.begin(from, received(input), function, input);
    } catch (Throwable failure) {
      Node.hookFailed(failure);
      return null;
    }
  }

  final void end(@Nullable Frame frame, @Nullable Object result) {
    try {
      try {
        completion = Completion.UNKNOWN;
        sources = composes ? result : null;
        if (frame != null) {
          completion = Completion.send(frame, result);
        }
      } finally {
        Continuation.end(frame);
      }
    } catch (Throwable failure) {
      Node.hookFailed(failure);
    }
  }

  /** For a callback with no argument or one. The JDK calls it as what the callback is. */
  public static final class Unary extends StageCallback
      implements Function<Object, @Nullable Object>,
          Consumer<Object>,
          Supplier<@Nullable Object>,
          Runnable {
    public Unary(Object callback, @Nullable Object sources, boolean waitsForAll, boolean composes) {
      super(callback, sources, waitsForAll, composes);
    }

    @Override
    public @Nullable Object apply(Object value) {
      Object function = take();
      Frame frame = begin(function, value);
      Object result = null;
      try {
        result = ((Function<Object, Object>) function).apply(value);
        return result;
      } finally {
        end(frame, result);
      }
    }

    @Override
    public void accept(Object value) {
      Object function = take();
      Frame frame = begin(function, value);
      try {
        ((Consumer<Object>) function).accept(value);
      } finally {
        end(frame, value);
      }
    }

    @Override
    public @Nullable Object get() {
      Object function = take();
      Frame frame = begin(function, null);
      Object result = null;
      try {
        result = ((Supplier<Object>) function).get();
        return result;
      } finally {
        end(frame, result);
      }
    }

    @Override
    public void run() {
      Object function = take();
      Frame frame = begin(function, null);
      try {
        ((Runnable) function).run();
      } finally {
        end(frame, null);
      }
    }
  }

  /** For a callback with two arguments. */
  public static final class Binary extends StageCallback
      implements BiFunction<Object, Object, @Nullable Object>, BiConsumer<Object, Object> {
    public Binary(Object callback, Object sources) {
      super(callback, sources, true, false);
    }

    @Override
    public @Nullable Object apply(Object value, Object other) {
      Object function = take();
      Frame frame = begin(function, value);
      Object result = null;
      try {
        result = ((BiFunction<Object, Object, Object>) function).apply(value, other);
        return result;
      } finally {
        end(frame, result);
      }
    }

    @Override
    public void accept(Object value, Object other) {
      Object function = take();
      Frame frame = begin(function, value);
      try {
        ((BiConsumer<Object, Object>) function).accept(value, other);
      } finally {
        end(frame, value);
      }
    }
  }
}
