package io.causeline.recorder;

import io.causeline.wire.Values;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** One part of a field's path, {@code name} or {@code name()}, as found in one class. */
abstract class Member {
  /** What a class that lacks the name has. */
  static final Member ABSENT = new Unreadable();

  /** What a class has whose field cannot be reached. */
  static final Member UNREADABLE = new Unreadable();

  /** The owner itself. */
  static final Member SELF = new Self();

  /** The {@link ValueSlots} tag of what this member holds. */
  private final byte tag;

  private Member(Class<?> type) {
    tag = tagOf(type);
  }

  abstract @Nullable Object object(Object owner) throws Throwable;

  /** For whole numbers and characters. */
  long whole(Object owner) throws Throwable {
    throw new IllegalStateException("not a whole number");
  }

  double real(Object owner) throws Throwable {
    throw new IllegalStateException("not a real number");
  }

  boolean truth(Object owner) throws Throwable {
    throw new IllegalStateException("not a boolean");
  }

  final boolean isPrimitive() {
    return tag != ValueSlots.OBJECT;
  }

  final void readPrimitive(Object owner, ValueSlots into, int slot) throws Throwable {
    switch (tag) {
      case ValueSlots.WHOLE, ValueSlots.CHAR -> into.putPrimitive(slot, tag, whole(owner));
      case ValueSlots.DOUBLE, ValueSlots.FLOAT ->
          into.putPrimitive(slot, tag, Double.doubleToRawLongBits(real(owner)));
      default -> into.putPrimitive(slot, tag, truth(owner) ? 1 : 0);
    }
  }

  static Member of(Field field) {
    Modules.open(field.getDeclaringClass());
    return field.trySetAccessible() ? new OfField(field) : UNREADABLE;
  }

  static Member of(Method method) throws IllegalAccessException {
    return new OfMethod(method);
  }

  private static byte tagOf(Class<?> type) {
    if (!type.isPrimitive()) {
      return ValueSlots.OBJECT;
    }
    return switch (type.getName()) {
      case "double" -> ValueSlots.DOUBLE;
      case "float" -> ValueSlots.FLOAT;
      case "char" -> ValueSlots.CHAR;
      case "boolean" -> ValueSlots.BOOLEAN;
      default -> ValueSlots.WHOLE;
    };
  }

  private static final class OfField extends Member {
    private final Field field;

    OfField(Field field) {
      super(field.getType());
      this.field = field;
    }

    @Override
    @Nullable Object object(Object owner) throws IllegalAccessException {
      return field.get(owner);
    }

    @Override
    long whole(Object owner) throws IllegalAccessException {
      return field.getLong(owner);
    }

    @Override
    double real(Object owner) throws IllegalAccessException {
      return field.getDouble(owner);
    }

    @Override
    boolean truth(Object owner) throws IllegalAccessException {
      return field.getBoolean(owner);
    }
  }

  private static final class OfMethod extends Member {
    private final MethodHandle handle;
    private final MethodHandle boxing;

    OfMethod(Method method) throws IllegalAccessException {
      super(method.getReturnType());
      Class<?> widened =
          switch (tagOf(method.getReturnType())) {
            case ValueSlots.WHOLE, ValueSlots.CHAR -> long.class;
            case ValueSlots.DOUBLE, ValueSlots.FLOAT -> double.class;
            case ValueSlots.BOOLEAN -> boolean.class;
            default -> Object.class;
          };
      MethodHandle direct = MethodHandles.lookup().unreflect(method);
      handle = direct.asType(MethodType.methodType(widened, Object.class));
      boxing = direct.asType(MethodType.methodType(Object.class, Object.class));
    }

    @Override
    @Nullable Object object(Object owner) throws Throwable {
      return (Object) boxing.invokeExact(owner);
    }

    @Override
    long whole(Object owner) throws Throwable {
      return (long) handle.invokeExact(owner);
    }

    @Override
    double real(Object owner) throws Throwable {
      return (double) handle.invokeExact(owner);
    }

    @Override
    boolean truth(Object owner) throws Throwable {
      return (boolean) handle.invokeExact(owner);
    }
  }

  /** A member whose value has to be worked out from what is stored. */
  abstract static class Derived extends Member {
    Derived() {
      super(Object.class);
    }
  }

  private static final class Self extends Member {
    Self() {
      super(Object.class);
    }

    @Override
    Object object(Object owner) {
      return owner;
    }
  }

  private static final class Unreadable extends Member {
    Unreadable() {
      super(Object.class);
    }

    @Override
    Object object(Object owner) {
      return Values.UNREADABLE;
    }
  }
}
