package io.causeline.verifier;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/** Pairs of ints that are not negative, each packed in a long and sorted by its left half. */
record Pairs(long[] packed) {
  static final Pairs NONE = new Pairs(new long[0]);

  static long pack(int left, int right) {
    return (long) left << Integer.SIZE | right;
  }

  static int left(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }

  static Pairs sorted(List<LongArrayList> parts) {
    long[] all = new long[parts.stream().mapToInt(LongArrayList::size).sum()];
    int filled = 0;
    for (LongArrayList part : parts) {
      part.getElements(0, all, filled, part.size());
      filled += part.size();
    }
    Arrays.parallelSort(all);
    return new Pairs(all);
  }

  void forEachRight(int left, IntConsumer consumer) {
    int first = Ranges.first(0, packed.length, i -> left(packed[i]) >= left);
    for (int i = first; i < packed.length && left(packed[i]) == left; i++) {
      consumer.accept((int) packed[i]);
    }
  }
}
