package io.causeline.engine.plan;

import io.causeline.wire.Keys;
import io.causeline.wire.SecretCodes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One record's values by their place: the actor's id, and then the fields. */
public interface RecordValues {
  long NOT_WHOLE = Long.MIN_VALUE;

  /** {@link #NOT_WHOLE} unless the value is a whole number. */
  long whole(int place);

  /** The value's {@link Keys#code}. */
  long code(int place);

  @Nullable Object get(int place);

  default long code(int place, SecretCodes codes) {
    return codes.of(get(place));
  }

  default boolean areEqual(int place, int other) {
    return Objects.equals(get(place), get(other));
  }

  /** False if every value is known to be readable. */
  default boolean mayBeUnreadable() {
    return true;
  }
}
