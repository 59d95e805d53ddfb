package io.causeline.engine.log;

import io.causeline.wire.Values;
import org.jspecify.annotations.Nullable;

/**
 * A record with its values read, as patterns and chains need it.
 *
 * @param values one for each field of the record's shape
 */
public record Fact(Vertex vertex, @Nullable Object actorId, @Nullable Object[] values) {
  private static final Object[] NO_VALUES = new Object[0];

  /** A record that is kept only for its order, and can be in no chain. */
  public static Fact bare(Vertex vertex) {
    return new Fact(vertex, Values.UNREADABLE, NO_VALUES);
  }

  boolean isBare() {
    return actorId == Values.UNREADABLE;
  }
}
