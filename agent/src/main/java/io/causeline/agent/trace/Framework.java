package io.causeline.agent.trace;

import io.causeline.wire.TypeNames;
import java.util.List;

/** Names that hold for both Pekko and Akka, which differ only in their root package. */
public final class Framework {
  /** Hooks name the classes of other libraries in full. No package of the framework begins so. */
  private static final List<String> LIBRARIES =
      List.of(
          "org.",
          "jdk.",
          "io.grpc.",
          "io.reactivex.",
          "play.",
          "sun.",
          "com.",
          "cats.",
          "zio.",
          "reactor.",
          "kotlin");

  /** The probe's actors and messages count as the framework's, so they leave no record. */
  private static final String PROBE = "io.causeline.probe.";

  private static final ClassFacts<String> NAMES =
      ClassFacts.from(type -> belowRoot(type.getName()));

  private Framework() {}

  /** The class's name below the root package; empty if it is not the framework's. */
  public static String nameOf(Class<?> type) {
    return NAMES.get(type);
  }

  public static boolean owns(Class<?> type) {
    return !nameOf(type).isEmpty();
  }

  /** Whether the class is the JDK's or the Scala library's. */
  public static boolean isPlatform(String className) {
    return className.startsWith("java.") || className.startsWith("scala.");
  }

  /** Whether a name that a hook gives is in full, and not one below the root package. */
  public static boolean isOutside(String name) {
    return isPlatform(name) || startsWithAny(name, LIBRARIES);
  }

  /** The full names that a name below the root package can have. */
  public static List<String> qualify(String name) {
    return isOutside(name)
        ? List.of(name)
        : TypeNames.ROOTS.stream().map(root -> root + name).toList();
  }

  /** Whether the class extends or implements the framework's type of this name. */
  public static boolean isA(Class<?> type, String name) {
    if (nameOf(type).equals(name)) {
      return true;
    }
    for (Class<?> implemented : type.getInterfaces()) {
      if (isA(implemented, name)) {
        return true;
      }
    }
    return type.getSuperclass() != null && isA(type.getSuperclass(), name);
  }

  public static boolean startsWithAny(String name, List<String> prefixes) {
    for (String prefix : prefixes) {
      if (name.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  /** As {@link #nameOf}, for a class that is known only by its name. */
  static String belowRoot(String name) {
    return name.startsWith(PROBE) ? name : TypeNames.belowRoot(name);
  }
}
