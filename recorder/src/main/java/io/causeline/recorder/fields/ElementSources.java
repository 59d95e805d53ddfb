package io.causeline.recorder.fields;

import io.causeline.recorder.ClassTable;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lists the elements of arrays, and of Java's and Scala's collections and maps. */
final class ElementSources {
  /** What is wanted of a map's entries. */
  enum Side {
    KEY,
    VALUE
  }

  /** A collection whose elements do not all mean what is stored. */
  record Converted(
      @Nullable Object collection, Function<@Nullable Object, @Nullable Object> meaning) {}

  private record ScalaClass(PathPart iterator, boolean isMap) {}

  private record Pair(PathPart first, PathPart second) {}

  private final ClassTable<ScalaClass> scalaClasses = new ClassTable<>();
  private final ClassTable<Pair> iterators = new ClassTable<>();
  private final ClassTable<Pair> tuples = new ClassTable<>();

  boolean isMap(@Nullable Object value) {
    return value instanceof Converted converted
        ? isMap(converted.collection)
        : value instanceof Map || (value != null && scalaClass(value.getClass()).isMap);
  }

  /**
   * Returns the first {@code limit} elements, or null if it is no collection that can be read. A
   * null has none. A map needs a side.
   */
  @Nullable List<@Nullable Object> list(@Nullable Object value, @Nullable Side side, int limit)
      throws Throwable {
    if (value instanceof Converted converted) {
      List<@Nullable Object> stored = list(converted.collection, side, limit);
      return stored == null ? null : stored.stream().map(converted.meaning).toList();
    } else if (value == null) {
      return new ArrayList<>();
    } else if (value.getClass().isArray()) {
      return listOfArray(value, limit);
    } else if ((side == null && isMap(value)) || !PlainCollections.includes(value)) {
      return null;
    } else if (value instanceof Map<?, ?> map) {
      return listOfJava(side == Side.KEY ? map.keySet() : map.values(), limit);
    }
    return value instanceof Collection<?> collection
        ? listOfJava(collection, limit)
        : listOfScala(value, isMap(value) ? side : null, limit);
  }

  private static List<@Nullable Object> listOfArray(Object array, int limit) {
    List<@Nullable Object> elements = new ArrayList<>();
    for (int at = 0; at < Math.min(limit, Array.getLength(array)); at++) {
      elements.add(Array.get(array, at));
    }
    return elements;
  }

  private static List<@Nullable Object> listOfJava(Collection<?> collection, int limit) {
    List<@Nullable Object> elements = new ArrayList<>();
    for (Iterator<?> all = collection.iterator(); elements.size() < limit && all.hasNext(); ) {
      elements.add(all.next());
    }
    return elements;
  }

  private @Nullable List<@Nullable Object> listOfScala(Object value, @Nullable Side side, int limit)
      throws Throwable {
    PathPart iterator = scalaClass(value.getClass()).iterator;
    if (iterator == PathPart.ABSENT) {
      return null;
    }
    Object all = Objects.requireNonNull(iterator.object(value));
    Pair steps = pair(iterators, all, "hasNext()", "next()");
    List<@Nullable Object> elements = new ArrayList<>();
    while (elements.size() < limit && (Boolean) Objects.requireNonNull(steps.first.object(all))) {
      Object element = steps.second.object(all);
      elements.add(side == null ? element : sideOf(Objects.requireNonNull(element), side));
    }
    return elements;
  }

  private @Nullable Object sideOf(Object tuple, Side side) throws Throwable {
    Pair sides = pair(tuples, tuple, "_1()", "_2()");
    return (side == Side.KEY ? sides.first : sides.second).object(tuple);
  }

  private static Pair pair(ClassTable<Pair> table, Object owner, String first, String second) {
    Class<?> type = owner.getClass();
    Pair known = table.get(type);
    return known != null
        ? known
        : table.put(type, new Pair(PathParts.find(type, first), PathParts.find(type, second)));
  }

  private ScalaClass scalaClass(Class<?> type) {
    ScalaClass known = scalaClasses.get(type);
    if (known != null) {
      return known;
    }
    List<String> names = Supertypes.namesOf(type);
    PathPart iterator =
        names.contains("scala.collection.Iterable")
            ? PathParts.find(type, "iterator()")
            : PathPart.ABSENT;
    return scalaClasses.put(type, new ScalaClass(iterator, names.contains("scala.collection.Map")));
  }
}
