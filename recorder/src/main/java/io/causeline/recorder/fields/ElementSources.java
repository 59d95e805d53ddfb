package io.causeline.recorder.fields;

import io.causeline.recorder.base.ClassTable;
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

  /** A collection's elements. A map's are its keys and values in turn. */
  record Listing(List<@Nullable Object> items, boolean ofMap) {
    int size() {
      return ofMap ? items.size() / 2 : items.size();
    }

    @Nullable Object get(int at, @Nullable Side side) {
      return items.get(ofMap ? 2 * at + (side == Side.KEY ? 0 : 1) : at);
    }
  }

  private record ScalaClass(PathPart iterator, boolean isMap) {}

  private record Pair(PathPart first, PathPart second) {}

  private final ClassTable<ScalaClass> scalaClasses = new ClassTable<>();
  private final ClassTable<Pair> iterators = new ClassTable<>();
  private final ClassTable<Pair> tuples = new ClassTable<>();

  private boolean isMap(@Nullable Object value) {
    return value instanceof Converted converted
        ? isMap(converted.collection)
        : value instanceof Map || (value != null && scalaClass(value.getClass()).isMap);
  }

  /**
   * Lists the first {@code limit} elements, or returns null if it is no collection that can be
   * read. A null has none.
   */
  @Nullable Listing list(@Nullable Object value, int limit) throws Throwable {
    boolean isMap = isMap(value);
    List<@Nullable Object> items = items(value, isMap ? 2 * limit : limit);
    return items == null ? null : new Listing(items, isMap);
  }

  private @Nullable List<@Nullable Object> items(@Nullable Object value, int limit)
      throws Throwable {
    if (value instanceof Converted converted) {
      List<@Nullable Object> stored = items(converted.collection, limit);
      return stored == null ? null : stored.stream().map(converted.meaning).toList();
    } else if (value == null) {
      return new ArrayList<>();
    } else if (value.getClass().isArray()) {
      return listOfArray(value, limit);
    } else if (!PlainCollections.includes(value)) {
      return null;
    } else if (value instanceof Map<?, ?> map) {
      return listOfMap(map, limit);
    }
    return value instanceof Collection<?> collection
        ? listOfJava(collection, limit)
        : listOfScala(value, limit);
  }

  private static List<@Nullable Object> listOfMap(Map<?, ?> map, int limit) {
    List<@Nullable Object> sides = new ArrayList<>();
    for (var all = map.entrySet().iterator(); sides.size() < limit && all.hasNext(); ) {
      Map.Entry<?, ?> entry = all.next();
      sides.add(entry.getKey());
      sides.add(entry.getValue());
    }
    return sides;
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

  private @Nullable List<@Nullable Object> listOfScala(Object value, int limit) throws Throwable {
    PathPart iterator = scalaClass(value.getClass()).iterator;
    if (iterator == PathPart.ABSENT) {
      return null;
    }
    Object all = Objects.requireNonNull(iterator.object(value));
    boolean isMap = isMap(value);
    Pair steps = pair(iterators, all, "hasNext()", "next()");
    List<@Nullable Object> elements = new ArrayList<>();
    while (elements.size() < limit && (Boolean) Objects.requireNonNull(steps.first.object(all))) {
      Object element = steps.second.object(all);
      if (isMap) {
        Pair sides = pair(tuples, Objects.requireNonNull(element), "_1()", "_2()");
        elements.add(sides.first.object(element));
        elements.add(sides.second.object(element));
      } else {
        elements.add(element);
      }
    }
    return elements;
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
