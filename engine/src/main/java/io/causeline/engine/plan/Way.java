package io.causeline.engine.plan;

import org.jspecify.annotations.Nullable;

/** One way in which an event may match: by one alternative, and one element of its collection. */
public record Way(Route route, @Nullable Object[] values) {
  /** As {@link Route#bind}. */
  public Answer bind(@Nullable Object[] bindings) {
    return route.bind(values, bindings);
  }
}
