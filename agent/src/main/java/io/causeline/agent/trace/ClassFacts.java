package io.causeline.agent.trace;

import io.causeline.recorder.ClassBits;
import io.causeline.recorder.ClassTable;
import io.causeline.recorder.Privileged;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.Stable;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Something that is worked out once for each class. A {@link ClassValue} would do, but its look-up
 * is a chain of five loads, which miss the cache on a core that has just woken.
 */
public final class ClassFacts<V> {
  private static final List<ClassFacts<?>> ALL = new CopyOnWriteArrayList<>();

  private static final List<ClassBits> ALL_BITS = new CopyOnWriteArrayList<>();

  @Stable private final ClassTable<V> known = new ClassTable<>();
  private final Function<Class<?>, V> workOut;

  private ClassFacts(Function<Class<?>, V> workOut) {
    this.workOut = workOut;
  }

  public static <V> ClassFacts<V> from(Function<Class<?>, V> workOut) {
    ClassFacts<V> facts = new ClassFacts<>(workOut);
    ALL.add(facts);
    return facts;
  }

  /** For a fact that fits a number, and that is needed for most messages. */
  public static ClassBits bits(ToIntFunction<Class<?>> workOut) {
    ClassBits bits = new ClassBits(2048, type -> Privileged.get(() -> workOut.applyAsInt(type)));
    ALL_BITS.add(bits);
    return bits;
  }

  /** Lets go of every class, so that an application that was deployed earlier can be unloaded. */
  public static void forgetAll() {
    ALL.forEach(facts -> facts.known.clear());
    ALL_BITS.forEach(ClassBits::clear);
    Reflect.forget();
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
