package io.causeline.verifier;

import java.util.function.IntPredicate;

/** One bit for each event, which counts the marked events up to any event in constant time. */
final class Marks {
  private final long[] words;
  private final int[] countsBefore;

  Marks(int size, IntPredicate marked) {
    words = new long[size / Long.SIZE + 1];
    countsBefore = new int[words.length];
    Ranges.forEach(
        size,
        (from, to) -> {
          for (int event = from; event < to; event++) {
            words[event >>> 6] |= marked.test(event) ? 1L << event : 0;
          }
        });
    for (int i = 1; i < words.length; i++) {
      countsBefore[i] = countsBefore[i - 1] + Long.bitCount(words[i - 1]);
    }
  }

  int countThrough(int event) {
    return countsBefore[event >>> 6] + Long.bitCount(words[event >>> 6] << ~event);
  }
}
