package io.causeline.agent.trace;

import io.causeline.wire.OwnClasses;
import java.security.CodeSource;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The code that is known to be the application's own, as against any library's. It shares its jar
 * or folder, and its root package, with an actor or with the maker of an actor system.
 */
public final class OwnCode {
  private static final Set<String> PLACES = ConcurrentHashMap.newKeySet();
  private static final ClassFacts<String> PLACE = ClassFacts.from(OwnCode::placeOf);

  private static final Set<String> ROOTS = ConcurrentHashMap.newKeySet();
  private static final ClassFacts<String> ROOT =
      ClassFacts.from(type -> OwnClasses.rootOf(type.getPackageName().replace('.', '/') + '/'));

  private OwnCode() {}

  public static void add(Class<?> type) {
    PLACES.add(PLACE.get(type));
    ROOTS.add(ROOT.get(type));
  }

  public static boolean includes(Class<?> type) {
    return PLACES.contains(PLACE.get(type));
  }

  /** True also of the application's other jars, and of its makers' libraries. */
  public static boolean sharesRootPackage(Class<?> type) {
    return ROOTS.contains(ROOT.get(type));
  }

  private static String placeOf(Class<?> type) {
    CodeSource source = type.getProtectionDomain().getCodeSource();
    return ROOT.get(type) + " in " + (source == null ? null : source.getLocation());
  }
}
