package io.causeline.engine.plan;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each set of one table's routes once, as bits. Rules with very many constants and clauses
 * can have more sets than there is room for. Their routes are then tried one by one.
 */
final class RouteSets {
  private static final int WORDS_MAX = 1 << 19;

  private final int words;
  private final Map<BitSet, long[]> known = new HashMap<>();

  RouteSets(int words) {
    this.words = words;
  }

  /** Null if the set is new, and there is no room for it. */
  long @Nullable [] of(BitSet routes) {
    long[] bits = known.get(routes);
    if (bits == null && known.size() * words < WORDS_MAX) {
      bits = bits(routes, words);
      known.put((BitSet) routes.clone(), bits);
    }
    return bits;
  }

  static long[] bits(BitSet routes, int words) {
    return Arrays.copyOf(routes.toLongArray(), words);
  }
}
