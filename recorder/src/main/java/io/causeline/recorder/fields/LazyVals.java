package io.causeline.recorder.fields;

import io.causeline.wire.FieldNames;
import io.causeline.wire.Values;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a Scala lazy val only once it has been computed. Until then its field holds zero or null,
 * so any other content is its value, and zero or null counts only if the compiler's flags say so.
 */
final class LazyVals {
  private static final String SCALA_2_METHOD = "$lzycompute";
  private static final String SCALA_3_FIELD = "$lzy";
  private static final String SCALA_3_STATE = "scala.runtime.LazyVals$";

  private LazyVals() {}

  /** The reader for a field, which is a plain one unless a lazy val is involved. */
  static PathPart guard(Field field) {
    Class<?> owner = field.getDeclaringClass();
    String name = FieldNames.inSource(field.getName());
    if (field.getName().contains(SCALA_3_FIELD)) {
      return new Guarded(field, flags(owner, name + "bitmap\\$\\d+"), 1);
    }
    int lazyVals = 0;
    boolean isLazy = false;
    boolean hasAccessor = false;
    for (Method method : Modifier.isFinal(field.getModifiers()) ? new Method[0] : methods(owner)) {
      String called = method.getName();
      hasAccessor |= called.equals(field.getName());
      if (called.endsWith(SCALA_2_METHOD)) {
        lazyVals++;
        isLazy |= FieldNames.inSource(called.replace(SCALA_2_METHOD, "")).equals(name);
      }
    }
    if (isLazy) {
      // Only bytecode says which bit is whose, so a zero is trusted when all of them are set.
      return new Guarded(field, flags(owner, "bitmap\\$(trans\\$)?\\d+"), lazyVals);
    }
    // Scala clears a constructor's parameter that only a lazy val uses.
    boolean mayBeCleared =
        !field.getType().isPrimitive()
            && !Modifier.isFinal(field.getModifiers())
            && !hasAccessor
            && (lazyVals > 0 || !flags(owner, ".*\\$lzy\\d+").isEmpty());
    return mayBeCleared ? new Guarded(field, List.of(), 1) : PathPart.of(field);
  }

  /** A class whose methods mention a missing class still has readable fields. */
  private static Method[] methods(Class<?> owner) {
    return flags(owner, "bitmap\\$.*|.*\\$lzy\\d+").isEmpty()
        ? new Method[0]
        : owner.getDeclaredMethods();
  }

  private static List<PathPart> flags(Class<?> owner, String names) {
    List<PathPart> flags = new ArrayList<>();
    for (Field field : owner.getDeclaredFields()) {
      if (field.getName().matches(names)) {
        flags.add(PathPart.of(field));
      }
    }
    return flags;
  }

  private static final class Guarded extends PathPart.Derived {
    private final PathPart stored;
    private final @Nullable Object unset;
    private final List<PathPart> flags;
    private final int bitsWhenComputed;

    Guarded(Field field, List<PathPart> flags, int bitsWhenComputed) {
      stored = PathPart.of(field);
      unset = Array.get(Array.newInstance(field.getType(), 1), 0);
      this.flags = flags;
      this.bitsWhenComputed = bitsWhenComputed;
    }

    @Override
    @Nullable Object object(Object owner) throws Throwable {
      // The flags are read first, since another thread sets them after the value.
      int bits = 0;
      for (int i = 0; i < flags.size(); i++) {
        bits += bitsIn(flags.get(i).object(owner));
      }
      Object value = stored.object(owner);
      if (Objects.equals(unset, value)) {
        return bits == bitsWhenComputed ? value : Values.UNREADABLE;
      }
      String type = value == null ? "" : value.getClass().getName();
      if (type.startsWith(SCALA_3_STATE)) {
        return type.endsWith("$NullValue$") ? null : Values.UNREADABLE;
      }
      return value;
    }

    private static int bitsIn(@Nullable Object flag) {
      if (flag instanceof Byte bits) {
        return Integer.bitCount(Byte.toUnsignedInt(bits));
      } else if (flag instanceof Integer bits) {
        return Integer.bitCount(bits);
      } else if (flag instanceof Long bits) {
        return Long.bitCount(bits);
      }
      return Boolean.TRUE.equals(flag) ? 1 : 0;
    }
  }
}
