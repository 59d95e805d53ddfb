package io.causeline.agent.trace;

import io.causeline.recorder.base.ClassBits;
import io.causeline.recorder.base.ClassTable;
import io.causeline.recorder.base.Privileged;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.Stable;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Something that is worked out once for each class. A {@link ClassValue} would do, but its look-up
 * is a chain of five loads, which miss the cache on a core that has just woken.
 */
public final class ClassFacts<V> {
  @Stable private final ClassTable<V> known = new ClassTable<>();
  private final Function<Class<?>, V> workOut;

  private ClassFacts(Function<Class<?>, V> workOut) {
    this.workOut = workOut;
  }

  public static <V> ClassFacts<V> from(Function<Class<?>, V> workOut) {
    return new ClassFacts<>(workOut);
  }

  /** For a fact that fits a number, and that is needed for most messages. */
  public static ClassBits bits(ToIntFunction<Class<?>> workOut) {
    return new ClassBits(2048, type -> Privileged.get(() -> workOut.applyAsInt(type)));
  }

  public V get(Class<?> type) {
    V fact = known.get(type);
    return fact != null ? fact : learn(type);
  }

  @DontInline
  private V learn(Class<?> type) {
    return known.put(type, Privileged.get(() -> workOut.apply(type)));
  }
}
