package io.causeline.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The author's statement that {@code from} comes once for each key, before all its other events,
 * and that {@code until} ends them.
 *
 * @param key the variables that every alternative of {@code from}, {@code until} and the trigger
 *     binds, in the order in which {@code from} first names them
 * @param signature equal for histories that differ only in their variables' names, whose keys then
 *     correspond position by position
 */
public record History(
    Selector from, @Nullable Selector until, List<Integer> key, String signature) {
  public History {
    key = List.copyOf(key);
  }

  /** {@code from}, then {@code until} if there is one. */
  public List<Selector> selectors() {
    return until == null ? List.of(from) : List.of(from, until);
  }
}
