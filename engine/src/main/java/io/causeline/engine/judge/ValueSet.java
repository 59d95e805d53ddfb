package io.causeline.engine.judge;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Some variables' values, as a map's key. A list's hash is the same for many pairs of numbers. */
final class ValueSet {
  private final @Nullable Object[] values;
  private final int count;

  /** It stands for the first {@code count} of them, which must not change. */
  ValueSet(@Nullable Object[] values, int count) {
    this.values = values;
    this.count = count;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ValueSet set
        && Arrays.equals(values, 0, count, set.values, 0, set.count);
  }

  @Override
  public int hashCode() {
    int hash = 0;
    for (int at = 0; at < count; at++) {
      hash = HashCommon.mix(hash + Objects.hashCode(values[at]));
    }
    return hash;
  }
}
