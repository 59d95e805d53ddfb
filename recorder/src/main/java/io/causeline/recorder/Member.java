package io.causeline.recorder;

import io.causeline.wire.Values;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One part of a field's path, {@code name} or {@code name()}, as found in one class. */
abstract class Member {
  /** What a class that lacks the name has. */
  static final Member ABSENT = new Unreadable();

  private static final Pattern UNDERSCORE_AND_LETTER = Pattern.compile("_(.)");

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

  final void read(Object owner, ValueSlots into, int slot) throws Throwable {
    switch (tag) {
      case ValueSlots.WHOLE, ValueSlots.CHAR -> into.putPrimitive(slot, tag, whole(owner));
      case ValueSlots.DOUBLE, ValueSlots.FLOAT ->
          into.putPrimitive(slot, tag, Double.doubleToRawLongBits(real(owner)));
      case ValueSlots.BOOLEAN -> into.putPrimitive(slot, tag, truth(owner) ? 1 : 0);
      default -> into.putObject(slot, object(owner));
    }
  }

  static Member find(Class<?> type, String part) {
    try {
      if (part.endsWith("()")) {
        return method(type, part.substring(0, part.length() - 2));
      }
      Member field = field(type, part);
      if (field != null) {
        return field;
      }
      return part.equals("name") && Enum.class.isAssignableFrom(type)
          ? new EnumName()
          : protobufField(type, part);
    } catch (ReflectiveOperationException | RuntimeException | LinkageError closedOrBroken) {
      return new Unreadable();
    }
  }

  private static @Nullable Member field(Class<?> type, String name) {
    for (Class<?> at = type; at != null && at != Enum.class; at = at.getSuperclass()) {
      for (Field field : at.getDeclaredFields()) {
        // Scala prefixes a private field that an inner class uses with its owner's name.
        boolean named = field.getName().equals(name) || field.getName().endsWith("$$" + name);
        // A Scala object keeps its values in static fields.
        if (named && (!Modifier.isStatic(field.getModifiers()) || at.getName().endsWith("$"))) {
          field.setAccessible(true);
          return new OfField(field);
        }
      }
    }
    return null;
  }

  /**
   * Protobuf stores {@code ship_id} as {@code shipId_}: text sometimes as bytes, an enum as its
   * number, an unset message as null. Only its generated getter gives the value that users mean.
   */
  private static Member protobufField(Class<?> type, String name) throws IllegalAccessException {
    String camel = UNDERSCORE_AND_LETTER.matcher(name).replaceAll(at -> capital(at.group(1)));
    Member stored = field(type, camel + "_");
    if (stored == null) {
      return ABSENT;
    }
    Class<?> parent = type.getSuperclass();
    boolean generated = parent != null && parent.getName().contains(".protobuf");
    return generated ? method(type, "get" + capital(camel)) : stored;
  }

  private static String capital(String word) {
    return word.substring(0, 1).toUpperCase(Locale.ROOT) + word.substring(1);
  }

  /** Tries every supertype, since a class that is closed may have an interface that is open. */
  private static Member method(Class<?> type, String name) throws IllegalAccessException {
    for (Class<?> at : Supertypes.of(type)) {
      for (Method method : at.getDeclaredMethods()) {
        if (method.getName().equals(name)
            && method.getParameterCount() == 0
            && method.getReturnType() != void.class
            && !method.isBridge()
            && !Modifier.isStatic(method.getModifiers())
            && method.trySetAccessible()) {
          return new OfMethod(method);
        }
      }
    }
    return ABSENT;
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

    OfMethod(Method method) throws IllegalAccessException {
      super(method.getReturnType());
      Class<?> widened =
          switch (tagOf(method.getReturnType())) {
            case ValueSlots.WHOLE, ValueSlots.CHAR -> long.class;
            case ValueSlots.DOUBLE, ValueSlots.FLOAT -> double.class;
            case ValueSlots.BOOLEAN -> boolean.class;
            default -> Object.class;
          };
      handle =
          MethodHandles.lookup()
              .unreflect(method)
              .asType(MethodType.methodType(widened, Object.class));
    }

    @Override
    @Nullable Object object(Object owner) throws Throwable {
      return (Object) handle.invokeExact(owner);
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

  private static final class EnumName extends Member {
    EnumName() {
      super(String.class);
    }

    @Override
    Object object(Object owner) {
      return ((Enum<?>) owner).name();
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
