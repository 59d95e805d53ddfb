package io.causeline.wire;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The value of a path such as {@code items[]} or {@code lines[].sku}: one plain value for each
 * element of a collection. Any of them may be {@link Values#UNREADABLE}.
 */
public record Elements(List<@Nullable Object> values) {
  /** In a path, it follows a collection and stands for each element. */
  public static final String EACH = "[]";

  /** A larger collection is unreadable. */
  public static final int COUNT_MAX = 1_000;

  static final int SHOWN_MAX = 10;

  /** The part of a path up to its last {@link #EACH}. It is empty if there is none. */
  public static String collectionOf(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf(EACH)));
  }

  public static boolean areReadBy(String path) {
    return path.contains(EACH);
  }

  /** For a place that can hold only plain values. */
  public static @Nullable Object unreadableIfAny(@Nullable Object value) {
    return value instanceof Elements ? Values.UNREADABLE : value;
  }

  /** A value as reports have it, where elements are one text. */
  public static @Nullable Object shown(@Nullable Object value) {
    if (value instanceof Elements all) {
      return all.values.contains(Values.UNREADABLE) ? Values.UNREADABLE : all.toString();
    }
    return value;
  }

  /** Whether a value, or one of its elements, has this {@link Keys#code}. */
  public static boolean isOrHas(@Nullable Object value, long code) {
    return value instanceof Elements all
        ? all.values.stream().anyMatch(each -> Keys.code(each) == code)
        : Keys.code(value) == code;
  }

  /** The same for the value itself, which others' codes cannot pass for. */
  public static boolean isOrHasValue(@Nullable Object value, @Nullable Object sought) {
    return value instanceof Elements all
        ? all.values.stream().anyMatch(each -> Keys.areAlike(each, sought))
        : Keys.areAlike(value, sought);
  }

  public Elements map(Function<@Nullable Object, @Nullable Object> change) {
    return new Elements(values.stream().map(change).toList());
  }

  @Override
  public String toString() {
    return text(values, values.size());
  }

  static String text(List<@Nullable Object> first, int count) {
    int more = count - SHOWN_MAX;
    return first.stream()
        .limit(SHOWN_MAX)
        .map(String::valueOf)
        .collect(Collectors.joining(", ", "[", more > 0 ? ", and " + more + " more]" : "]"));
  }
}
