package io.causeline.recorder.fields;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Knows the classes that only hold another value: options, value classes and Scala's numbers. */
final class Wrappers {
  private Wrappers() {}

  /** What gives the content, null if it is empty; {@link PathPart#ABSENT} if it is no wrapper. */
  static PathPart contentOf(Class<?> type) {
    return switch (type.getName()) {
      case "scala.None$",
          "java.util.Optional",
          "java.util.OptionalInt",
          "java.util.OptionalLong",
          "java.util.OptionalDouble" ->
          new OfOptional();
      case "scala.Some" -> PathParts.field(type, "value");
      case "scala.math.BigDecimal" -> PathParts.field(type, "bigDecimal");
      case "scala.math.BigInt" -> bigInteger(type);
      default -> isValueClass(type) ? onlyField(type) : PathPart.ABSENT;
    };
  }

  /** A small one is kept as a long, and the library's accessor knows which. */
  private static PathPart bigInteger(Class<?> type) {
    return PathParts.find(type, "bigInteger()");
  }

  /** Scala moves a value class's methods to its companion, so that they need no instance. */
  private static boolean isValueClass(Class<?> type) {
    boolean may = Modifier.isFinal(type.getModifiers()) && !Modules.isJdk(type);
    Class<?> companion = may ? PathParts.companion(type) : null;
    for (Method method : companion == null ? new Method[0] : companion.getDeclaredMethods()) {
      if (method.getName().equals("equals$extension")) {
        return true;
      }
    }
    return false;
  }

  private static PathPart onlyField(Class<?> type) {
    for (Field field : type.getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        return PathPart.of(field);
      }
    }
    return PathPart.ABSENT;
  }

  private static final class OfOptional extends PathPart.Derived {
    @Override
    @Nullable Object object(Object owner) {
      if (owner instanceof Optional<?> optional) {
        return optional.orElse(null);
      } else if (owner instanceof OptionalInt optional && optional.isPresent()) {
        return optional.getAsInt();
      } else if (owner instanceof OptionalLong optional && optional.isPresent()) {
        return optional.getAsLong();
      } else if (owner instanceof OptionalDouble optional && optional.isPresent()) {
        return optional.getAsDouble();
      }
      return null;
    }
  }
}
