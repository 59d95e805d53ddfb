package io.causeline.recorder.fields;

import io.causeline.recorder.base.Privileged;
import io.causeline.wire.Elements;
import io.causeline.wire.FieldNames;
import io.causeline.wire.Shape;
import io.causeline.wire.TypeNames;
import io.causeline.wire.Values;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import org.jspecify.annotations.Nullable;

/** Finds the member that one part of a path names in a class. */
final class PathParts {
  private PathParts() {}

  /** For a part that a rule has written. */
  static PathPart find(Class<?> type, String part, AllowedMethods methods) {
    PathPart found = find(type, part);
    int call = part.indexOf("()");
    if (found == PathPart.ABSENT || call < 0) {
      return found;
    } else if (!methods.allow(type, part.substring(0, call))) {
      return PathPart.UNREADABLE;
    }
    return type.getName().matches("(java|scala)[.]math[.]Big[A-Za-z]+")
        ? new OfBigNumber(found)
        : found;
  }

  /** For a part that the agent has chosen, and knows to be harmless. */
  static PathPart find(Class<?> type, String part) {
    return Privileged.get(() -> reflect(type, part));
  }

  private static PathPart reflect(Class<?> type, String part) {
    try {
      if (Elements.areReadBy(part)) {
        PathPart repeated = ProtobufFields.findRepeated(type, Elements.collectionOf(part));
        return repeated != PathPart.ABSENT ? repeated : reflect(type, Elements.collectionOf(part));
      }
      if (part.endsWith("()")) {
        return method(type, part.substring(0, part.length() - 2));
      }
      if (part.equals("name") && inheritsEnumerationsName(type)) {
        return PathPart.SELF;
      }
      PathPart member = ProtobufFields.find(type, part);
      if (member == PathPart.ABSENT) {
        member = field(type, part);
      }
      return member != PathPart.ABSENT ? member : byConvention(type, part);
    } catch (ReflectiveOperationException | RuntimeException | LinkageError closedOrBroken) {
      return PathPart.UNREADABLE;
    }
  }

  /** The library's own field is null unless the value was given a name. */
  private static boolean inheritsEnumerationsName(Class<?> type) {
    Class<?> at = type;
    while (at != null && !Modules.isJdk(at) && declared(at, "name") == null) {
      at = at.getSuperclass();
    }
    return at != null && at.getName().equals(Constants.ENUMERATED);
  }

  /** The nearest class's field wins, since a specialized or overridden one is left unset. */
  static PathPart field(Class<?> type, String name) {
    for (Class<?> at = type; at != null && !Modules.isJdk(at); at = at.getSuperclass()) {
      Field field = declared(at, name);
      if (field != null) {
        return LazyVals.guard(field);
      }
    }
    return PathPart.ABSENT;
  }

  private static @Nullable Field declared(Class<?> type, String name) {
    Field found = null;
    for (Field field : type.getDeclaredFields()) {
      String stored = field.getName();
      // A Scala object keeps its values in static fields.
      if ((stored.equals(name) || FieldNames.inSource(stored).equals(name))
          && (!Modifier.isStatic(field.getModifiers()) || type.getName().endsWith("$"))
          // A trait's private field of the same name must not hide the class's own.
          && (found == null || found.getName().contains("$$"))) {
        found = field;
      }
    }
    return found;
  }

  /** Tries every supertype, since a class that is closed may have an interface that is open. */
  static PathPart method(Class<?> type, String name) throws IllegalAccessException {
    for (Class<?> at : Supertypes.of(type)) {
      for (Method method : at.getDeclaredMethods()) {
        if (method.getName().equals(name)
            && method.getParameterCount() == 0
            && method.getReturnType() != void.class
            && !method.isBridge()
            && !Modifier.isStatic(method.getModifiers())) {
          Modules.open(at);
          if (method.trySetAccessible()) {
            return PathPart.of(method);
          }
        }
      }
    }
    return PathPart.ABSENT;
  }

  /** The object that stands beside a Scala class. Finding it does not initialize it. */
  static @Nullable Class<?> companion(Class<?> type) {
    try {
      return Class.forName(type.getName() + "$", false, type.getClassLoader());
    } catch (ClassNotFoundException none) {
      return null;
    }
  }

  private static PathPart byConvention(Class<?> type, String name)
      throws ReflectiveOperationException {
    if (name.equals("name") && (Enum.class.isAssignableFrom(type) || Constants.isEnumCase(type))) {
      return PathPart.SELF;
    } else if (name.equals(Shape.CASE) && Constants.isEnumCase(type)) {
      return PathPart.SELF;
    } else if (name.equals("name") && Constants.nameOfCaseClass(type) != PathPart.ABSENT) {
      return Constants.nameOfCaseClass(type);
    } else if (name.equals("message") && TypeNames.isFailedReply(type.getName())) {
      return new Nested(
          new FieldPath(type, "status.exception.message", AllowedMethods.ONLY_HARMLESS));
    } else if (name.equals("message") && Throwable.class.isAssignableFrom(type)) {
      Method getter = type.getMethod("getMessage");
      return Modules.isJdk(getter.getDeclaringClass())
          ? method(type, "getMessage")
          : PathPart.ABSENT;
    }
    return ProtobufFields.stored(type, name);
  }

  /** A few bytes can stand for millions of digits, and a method would work them all out. */
  private static final class OfBigNumber extends PathPart.Derived {
    private final Contents contents = new Contents();
    private final PathPart method;

    OfBigNumber(PathPart method) {
      this.method = method;
    }

    @Override
    @Nullable Object object(Object owner) throws Throwable {
      boolean isTooLong = Values.normalize(contents.plain(owner)) == Values.UNREADABLE;
      return isTooLong ? Values.UNREADABLE : method.object(owner);
    }
  }

  private static final class Nested extends PathPart.Derived {
    private final FieldPath path;

    Nested(FieldPath path) {
      this.path = path;
    }

    @Override
    @Nullable Object object(Object owner) {
      return path.valueIn(owner);
    }
  }
}
