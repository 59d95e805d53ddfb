package io.causeline.agent.trace.code;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Reflect;
import io.causeline.wire.OwnClasses;
import java.lang.reflect.Method;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The code that is known to be the application's own, as against any library's. It shares its jar
 * or folder, and its root package, with an actor or with the maker of an actor system.
 */
public final class OwnCode {
  private static final String FRAMEWORK = "(framework)";
  private static final Set<String> PLACES = ConcurrentHashMap.newKeySet();
  private static final ClassFacts<String> PLACE = ClassFacts.from(OwnCode::placeOf);

  private static final Set<String> ROOTS = ConcurrentHashMap.newKeySet();
  private static final ClassFacts<String> ROOT =
      ClassFacts.from(type -> OwnClasses.rootOf(type.getPackageName().replace('.', '/') + '/'));

  private static final ClassFacts<Set<String>> ROOTS_NAMED = ClassFacts.from(OwnCode::rootsNamedBy);

  private OwnCode() {}

  public static void add(Class<?> type) {
    PLACES.add(PLACE.get(type));
    ROOTS.add(ROOT.get(type));
  }

  public static boolean includes(Class<?> type) {
    return PLACES.contains(PLACE.get(type));
  }

  /**
   * Whether the class is in one of those root packages, or names a class of one or of the
   * framework. A general library does neither.
   */
  public static boolean isNamedBy(Class<?> type) {
    if (ROOTS.contains(ROOT.get(type))) {
      return true;
    }
    Set<String> named = ROOTS_NAMED.get(type);
    return named.contains(FRAMEWORK) || !Collections.disjoint(ROOTS, named);
  }

  /** Whether a class is in one of those root packages, or in that of this other class. */
  public static boolean isBeside(String className, String other) {
    String root = OwnClasses.rootOf(className.replace('.', '/'));
    return ROOTS.contains(root) || root.equals(OwnClasses.rootOf(other.replace('.', '/')));
  }

  /** By the members of the class, and of the one in whose source it stands. */
  private static Set<String> rootsNamedBy(Class<?> type) {
    List<Class<?>> named = new ArrayList<>();
    try {
      Class<?> outer = Objects.requireNonNullElse(type.getEnclosingClass(), type.getNestHost());
      for (Class<?> code : List.of(type, outer)) {
        Reflect.instanceFields(code).forEach(field -> named.add(field.getType()));
        for (Method method : code.getDeclaredMethods()) {
          named.add(method.getReturnType());
          named.addAll(List.of(method.getParameterTypes()));
        }
      }
    } catch (LinkageError missingClass) {
      // What has been found still counts.
    }
    return named.stream()
        .map(it -> Framework.owns(it) ? FRAMEWORK : ROOT.get(it))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static String placeOf(Class<?> type) {
    CodeSource source = type.getProtectionDomain().getCodeSource();
    return ROOT.get(type) + " in " + (source == null ? null : source.getLocation());
  }
}
