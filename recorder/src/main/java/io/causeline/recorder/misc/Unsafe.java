package io.causeline.recorder.misc;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/**
 * Stands for {@code jdk.internal.misc.Unsafe}, against which nothing can be compiled. The agent's
 * jar names that class instead. This one calls it, so that tests can run without that jar.
 */
public final class Unsafe {
  private static final MethodHandle OFFSET = find("objectFieldOffset", long.class, Field.class);
  private static final MethodHandle UNINITIALIZED =
      find("shouldBeInitialized", boolean.class, Class.class);
  private static final MethodHandle REFERENCE = getter("getReference", Object.class);
  private static final MethodHandle INT = getter("getInt", int.class);
  private static final MethodHandle LONG = getter("getLong", long.class);
  private static final MethodHandle VOLATILE = getter("getLongVolatile", long.class);
  private static final MethodHandle PUT = setter("putLong");
  private static final MethodHandle PUT_RELEASE = setter("putLongRelease");
  private static final MethodHandle PUT_VOLATILE = setter("putLongVolatile");
  private static final MethodHandle LOOSE_INT = getter("getIntUnaligned", int.class);
  private static final MethodHandle LOOSE_LONG = getter("getLongUnaligned", long.class);
  private static final MethodHandle PUT_LOOSE_LONG = setter("putLongUnaligned");
  private static final MethodHandle PUT_LOOSE_INT =
      find("putIntUnaligned", void.class, Object.class, long.class, int.class);
  private static final MethodHandle COPY =
      find(
          "copyMemory", void.class, Object.class, long.class, Object.class, long.class, long.class);
  private static final MethodHandle SWAP =
      find("compareAndSetLong", boolean.class, Object.class, long.class, long.class, long.class);
  private static final MethodHandle NAMED_OFFSET =
      find("objectFieldOffset", long.class, Class.class, String.class);
  private static final MethodHandle SWAP_REFERENCE =
      find(
          "compareAndSetReference",
          boolean.class,
          Object.class,
          long.class,
          Object.class,
          Object.class);

  private Unsafe() {}

  public static Unsafe getUnsafe() {
    return new Unsafe();
  }

  public long objectFieldOffset(Field field) {
    try {
      return (long) OFFSET.invokeExact(field);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public long objectFieldOffset(Class<?> type, String field) {
    try {
      return (long) NAMED_OFFSET.invokeExact(type, field);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public boolean compareAndSetReference(
      Object base, long offset, @Nullable Object expected, Object value) {
    try {
      return (boolean) SWAP_REFERENCE.invokeExact(base, offset, expected, value);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public boolean shouldBeInitialized(Class<?> type) {
    try {
      return (boolean) UNINITIALIZED.invokeExact(type);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public @Nullable Object getReference(@Nullable Object base, long offset) {
    try {
      return (Object) REFERENCE.invokeExact(base, offset);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public int getInt(@Nullable Object base, long offset) {
    try {
      return (int) INT.invokeExact(base, offset);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public long getLong(@Nullable Object base, long offset) {
    try {
      return (long) LONG.invokeExact(base, offset);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public long getLongVolatile(@Nullable Object base, long offset) {
    try {
      return (long) VOLATILE.invokeExact(base, offset);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public void putLong(@Nullable Object base, long offset, long value) {
    try {
      PUT.invokeExact(base, offset, value);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public void putLongRelease(@Nullable Object base, long offset, long value) {
    try {
      PUT_RELEASE.invokeExact(base, offset, value);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public void putLongVolatile(@Nullable Object base, long offset, long value) {
    try {
      PUT_VOLATILE.invokeExact(base, offset, value);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public int getIntUnaligned(@Nullable Object base, long offset) {
    try {
      return (int) LOOSE_INT.invokeExact(base, offset);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public long getLongUnaligned(@Nullable Object base, long offset) {
    try {
      return (long) LOOSE_LONG.invokeExact(base, offset);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public void putIntUnaligned(@Nullable Object base, long offset, int value) {
    try {
      PUT_LOOSE_INT.invokeExact(base, offset, value);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public void putLongUnaligned(@Nullable Object base, long offset, long value) {
    try {
      PUT_LOOSE_LONG.invokeExact(base, offset, value);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public void copyMemory(
      @Nullable Object fromBase, long from, @Nullable Object toBase, long to, long bytes) {
    try {
      COPY.invokeExact(fromBase, from, toBase, to, bytes);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  public boolean compareAndSetLong(@Nullable Object base, long offset, long expected, long value) {
    try {
      return (boolean) SWAP.invokeExact(base, offset, expected, value);
    } catch (Throwable e) {
      throw (Error) e;
    }
  }

  private static MethodHandle getter(String name, Class<?> type) {
    return find(name, type, Object.class, long.class);
  }

  private static MethodHandle setter(String name) {
    return find(name, void.class, Object.class, long.class, long.class);
  }

  private static MethodHandle find(String name, Class<?> result, Class<?>... parameters) {
    try {
      Class<?> real = Class.forName("jdk.internal.misc.Unsafe");
      return MethodHandles.lookup()
          .findVirtual(real, name, MethodType.methodType(result, parameters))
          .bindTo(real.getMethod("getUnsafe").invoke(null));
    } catch (ReflectiveOperationException notExported) {
      throw new LinkageError(name, notExported);
    }
  }
}
