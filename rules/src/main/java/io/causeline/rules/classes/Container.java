package io.causeline.rules.classes;

import io.github.classgraph.ClassInfo;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Whether agents can read the elements of a declared type. */
enum Container {
  COLLECTION,
  MAP,
  LAZY,
  /** A subtype may be a collection. */
  UNKNOWN,
  NONE;

  /** Going through one of these would run the application's functions, and need not end. */
  private static final List<String> LAZY_CLASSES =
      List.of(
          "scala.collection.View",
          "scala.collection.TraversableView",
          "scala.collection.immutable.LazyList",
          "scala.collection.immutable.Stream");

  static Container of(Type type, ClassIndex classes) {
    ClassInfo known = classes.find(type.name());
    List<String> names =
        Stream.concat(
                Stream.of(type.name()),
                known == null ? Stream.empty() : ClassIndex.supertypes(known))
            .toList();
    if (Holds.ofPlain(type.name()) != null) {
      return NONE;
    } else if (!Collections.disjoint(names, LAZY_CLASSES)) {
      return LAZY;
    } else if (isAny(names, Map.class, "scala\\.collection\\..*Map")) {
      return MAP;
    } else if (isAny(names, Collection.class, "an array|scala\\.collection\\..*")) {
      return COLLECTION;
    }
    return known != null && known.isFinal() ? NONE : UNKNOWN;
  }

  /** Only the libraries' own classes are sure to have their arguments in the usual order. */
  static Type argument(Type type, int index, int count) {
    boolean isUsual = type.name().matches("an array|(java\\.util|scala\\.collection)\\..*");
    return isUsual && type.arguments().size() == count ? type.argument(index) : Type.UNKNOWN;
  }

  private static boolean isAny(List<String> names, Class<?> ofJava, String others) {
    return names.stream().anyMatch(name -> name.matches(others))
        || names.stream()
            .flatMap(name -> Stream.<Class<?>>ofNullable(ClassIndex.inJdk(name)))
            .anyMatch(ofJava::isAssignableFrom);
  }
}
