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

  private OwnCode() {}

  public static void add(Class<?> type) {
    PLACES.add(PLACE.get(type));
  }

  public static boolean includes(Class<?> type) {
    return PLACES.contains(PLACE.get(type));
  }

  private static String placeOf(Class<?> type) {
    CodeSource source = type.getProtectionDomain().getCodeSource();
    String root = OwnClasses.rootOf(type.getPackageName().replace('.', '/') + '/');
    return root + " in " + (source == null ? null : source.getLocation());
  }
}
