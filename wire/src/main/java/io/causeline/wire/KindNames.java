package io.causeline.wire;

import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells a kind that has yet to appear from the class of some entities, which their entity type
 * names. Like any name that a rule needs, each of these two is found once and for all.
 */
public final class KindNames {
  private KindNames() {}

  /** Found with an actor or an entity type of this kind. It ends the reason of a gap. */
  public static String ofActors(String kind) {
    return kind + ", but for the class of entities whose type has another name";
  }

  /** Found with an entity that has a class of this name, and is of another kind. */
  public static String ofEntityClass(String kind) {
    return kind + " (a class of entities)";
  }

  /**
   * The names for lack of which no verdict may rest on the absence of a type or kind.
   *
   * @param unknown for each name in the rules, and for those two, what had not been found
   * @param foundSince what has been found since
   */
  public static Stream<String> lacking(
      String written, Map<String, Set<String>> unknown, Predicate<String> foundSince) {
    Predicate<String> found = name -> !unknown.containsKey(name) || foundSince.test(name);
    boolean mistaken = found.test(ofEntityClass(written)) && !found.test(ofActors(written));
    return Stream.concat(
        unknown.getOrDefault(written, Set.of()).stream().filter(foundSince.negate()),
        mistaken ? Stream.of(ofActors(written)) : Stream.empty());
  }
}
