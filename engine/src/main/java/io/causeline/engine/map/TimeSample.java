package io.causeline.engine.map;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A fair sample of many lengths of time. */
final class TimeSample {
  private static final int SIZE = 1_000;

  private final LongArrayList kept = new LongArrayList();
  private final SplittableRandom random = new SplittableRandom(0);
  private long seen;

  void add(long micros) {
    long place = ++seen <= SIZE ? -1 : random.nextLong(seen);
    if (place < 0) {
      kept.add(Math.max(0, micros));
    } else if (place < SIZE) {
      kept.set((int) place, Math.max(0, micros));
    }
  }

  /** Null if it is empty. Nothing may be added afterwards. */
  @Nullable Long quantile(double share) {
    kept.unstableSort(null);
    return kept.isEmpty() ? null : kept.getLong((int) Math.ceil(share * kept.size()) - 1);
  }
}
