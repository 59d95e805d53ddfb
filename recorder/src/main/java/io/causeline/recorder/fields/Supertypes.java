package io.causeline.recorder.fields;

import io.causeline.wire.TypeNames;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A class's ancestry, which is what a rule's type name is compared with. */
public final class Supertypes {
  private Supertypes() {}

  /** The class itself, its superclasses, and then their interfaces. */
  public static Set<Class<?>> of(Class<?> type) {
    Set<Class<?>> found = new LinkedHashSet<>();
    collect(type, found);
    return found;
  }

  public static List<String> namesOf(Class<?> type) {
    return of(type).stream().map(Class::getName).toList();
  }

  /** The binary name by which rules know a class. */
  public static String nameOf(Class<?> type) {
    return type.isLocalClass() ? TypeNames.ofLocal(type.getName()) : type.getName();
  }

  /** Libraries are known by name, since the agent cannot see the application's copy of them. */
  static @Nullable Class<?> named(Class<?> type, String binaryName) {
    for (Class<?> ancestor : of(type)) {
      if (ancestor.getName().equals(binaryName)) {
        return ancestor;
      }
    }
    return null;
  }

  private static void collect(@Nullable Class<?> type, Set<Class<?>> found) {
    if (type != null && found.add(type)) {
      collect(type.getSuperclass(), found);
      for (Class<?> parent : type.getInterfaces()) {
        collect(parent, found);
      }
    }
  }

  /** Enum constants and specialized classes have classes of their own, which no source names. */
  public static Class<?> inSource(Class<?> type) {
    Class<?> parent = type.getSuperclass();
    boolean made =
        parent != null
            && (parent.isEnum() || Constants.isEnumCase(type) || type.getName().endsWith("$sp"));
    return made && parent != null ? parent : type;
  }
}
