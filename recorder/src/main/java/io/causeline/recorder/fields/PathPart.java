package io.causeline.recorder.fields;

import io.causeline.recorder.ring.Payload;
import io.causeline.wire.Values;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** One part of a field's path, {@code name} or {@code name()}, as found in one class. */
public abstract class PathPart {
  /** What a class that lacks the name has. */
  static final PathPart ABSENT = new Unreadable();

  /** What a class has whose field cannot be reached. */
  static final PathPart UNREADABLE = new Unreadable();

  /** The owner itself. */
  static final PathPart SELF = new Self();

  private PathPart() {}

  abstract @Nullable Object object(Object owner) throws Throwable;

  /** Puts the value with no boxing, and says whether it did: only a primitive is put so. */
  boolean putPrimitive(Object owner, Payload into) throws Throwable {
    return false;
  }

  @Nullable StoredField asStored() {
    return null;
  }

  static PathPart of(Field field) {
    Modules.open(field.getDeclaringClass());
    try {
      if (!field.trySetAccessible()) {
        return UNREADABLE;
      }
      StoredField stored = new StoredField(field);
      return stored.isDirect()
          ? new Stored(stored)
          : new Getter(MethodHandles.lookup().unreflectGetter(field));
    } catch (IllegalAccessException e) {
      return UNREADABLE;
    }
  }

  static PathPart of(Method method) throws IllegalAccessException {
    return new Getter(MethodHandles.lookup().unreflect(method));
  }

  /** What a getter with no argument says of the running thread, whatever the owner. */
  public static PathPart ofThread(MethodHandle getter) {
    return new OfThread(getter);
  }

  private static final class OfThread extends PathPart {
    private final MethodHandle getter;

    OfThread(MethodHandle getter) {
      this.getter = getter;
    }

    @Override
    @Nullable Object object(Object owner) throws Throwable {
      return (Object) getter.invokeExact();
    }

    @Override
    boolean putPrimitive(Object owner, Payload into) throws Throwable {
      into.put(into.isOfAnotherThread ? null : object(owner));
      return true;
    }
  }

  /** A field of one of the usual types. */
  private static final class Stored extends PathPart {
    private final StoredField field;

    Stored(StoredField field) {
      this.field = field;
    }

    @Override
    @Nullable Object object(Object owner) {
      return field.in(owner);
    }

    @Override
    StoredField asStored() {
      return field;
    }

    @Override
    boolean putPrimitive(Object owner, Payload into) {
      if (field.isWhole()) {
        into.putWhole(field.wholeIn(owner));
        return true;
      }
      return false;
    }
  }

  /** Any other field, or a method. */
  private static final class Getter extends PathPart {
    private final Class<?> type;
    private final MethodHandle widened;
    private final MethodHandle boxing;

    Getter(MethodHandle found) {
      type = found.type().returnType();
      MethodHandle direct =
          found.type().parameterCount() == 0
              ? MethodHandles.dropArguments(found, 0, Object.class)
              : found;
      boxing = direct.asType(MethodType.methodType(Object.class, Object.class));
      Class<?> wide =
          type == float.class || type == double.class
              ? double.class
              : type == boolean.class ? boolean.class : long.class;
      widened =
          type.isPrimitive() ? direct.asType(MethodType.methodType(wide, Object.class)) : boxing;
    }

    @Override
    @Nullable Object object(Object owner) throws Throwable {
      return (Object) boxing.invokeExact(owner);
    }

    @Override
    boolean putPrimitive(Object owner, Payload into) throws Throwable {
      if (widened == boxing) {
        return false;
      } else if (type == double.class || type == float.class) {
        into.putReal((double) widened.invokeExact(owner), type == float.class);
      } else if (type == boolean.class) {
        into.putTruth((boolean) widened.invokeExact(owner));
      } else if (type == char.class) {
        into.putCharacter((char) (long) widened.invokeExact(owner));
      } else {
        into.putWhole((long) widened.invokeExact(owner));
      }
      return true;
    }
  }

  /** A member whose value has to be worked out from what is stored. */
  abstract static class Derived extends PathPart {
    Derived() {}
  }

  private static final class Self extends PathPart {
    @Override
    Object object(Object owner) {
      return owner;
    }
  }

  private static final class Unreadable extends PathPart {
    @Override
    Object object(Object owner) {
      return Values.UNREADABLE;
    }
  }
}
