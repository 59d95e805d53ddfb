package io.causeline.engine.story;

import io.causeline.engine.plan.Route;
import io.causeline.wire.Values;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The keys that one gap lists. Thousands of them may be held against thousands of triggers. */
final class GapKeys {
  private final @Nullable List<Map<String, Object>> keys;

  /** By the names of their variables. It is filled when it is first needed. */
  private final Map<List<String>, Set<List<@Nullable Object>>> index = new HashMap<>();

  /** Null stands for all keys. */
  GapKeys(@Nullable List<Map<String, Object>> keys) {
    this.keys = keys;
  }

  /** {@code valueOf} gives {@link Route#UNBOUND} for a variable that may have any value. */
  boolean mayInclude(Function<String, @Nullable Object> valueOf) {
    if (keys == null) {
      return true;
    } else if (index.isEmpty()) {
      keys.forEach(
          key ->
              index
                  .computeIfAbsent(List.copyOf(key.keySet()), unused -> new HashSet<>())
                  .add(key.values().stream().map(Values::normalize).toList()));
    }
    return index.entrySet().stream()
        .anyMatch(it -> mayBeAmong(it.getKey().stream().map(valueOf).toList(), it.getValue()));
  }

  private static boolean mayBeAmong(
      List<@Nullable Object> own, Set<List<@Nullable Object>> listed) {
    return own.contains(Route.UNBOUND)
        ? listed.stream().anyMatch(key -> mayBe(own, key))
        : listed.contains(own);
  }

  private static boolean mayBe(List<@Nullable Object> own, List<@Nullable Object> key) {
    return IntStream.range(0, own.size())
        .allMatch(at -> own.get(at) == Route.UNBOUND || Objects.equals(own.get(at), key.get(at)));
  }
}
