package io.causeline.engine.protocol;

import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Which slice holds a record, by the {@link Extent}s that it was given. */
public final class RecordRuns {
  /** Where a run of records lies: its first id, its length and its slice. */
  private static final int RUN_WORDS = 3;

  private final Int2ObjectMap<LongArrayList> runsByNode = new Int2ObjectOpenHashMap<>();

  public void add(Extent extent) {
    long[] runs = extent.runs();
    for (int at = 0; at < runs.length; at += 2) {
      LongArrayList own =
          runsByNode.computeIfAbsent(Stamp.node(runs[at]), unused -> new LongArrayList());
      int place =
          own.isEmpty() || own.getLong(own.size() - RUN_WORDS) < runs[at]
              ? own.size()
              : after(own, runs[at]);
      if (place == 0 || own.getLong(place - RUN_WORDS) != runs[at]) {
        own.addElements(place, new long[] {runs[at], runs[at + 1], extent.slice()});
      }
    }
  }

  public void dropBefore(long firstKept) {
    for (LongArrayList runs : runsByNode.values()) {
      int old = 0;
      while (old < runs.size() && runs.getLong(old + 2) < firstKept) {
        old += RUN_WORDS;
      }
      runs.removeElements(0, old);
    }
    runsByNode.values().removeIf(LongArrayList::isEmpty);
  }

  /** The slice that holds a record, or 0. */
  public long sliceOf(long record) {
    LongArrayList runs = runsByNode.get(Stamp.node(record));
    int at = runs == null ? -1 : after(runs, record) - RUN_WORDS;
    return runs != null && at >= 0 && record < runs.getLong(at) + runs.getLong(at + 1)
        ? runs.getLong(at + 2)
        : 0;
  }

  /** The slice of its node's first run, if the record comes before that; otherwise 0. */
  public long firstSliceAfter(long record) {
    LongArrayList runs = runsByNode.get(Stamp.node(record));
    return runs == null || runs.getLong(0) <= record ? 0 : runs.getLong(2);
  }

  /** The place of the first run that begins after a record. */
  private static int after(LongArrayList runs, long record) {
    int high = runs.size() / RUN_WORDS;
    // Most records that are sought are recent, so the search begins at the end.
    int low = high;
    for (int step = 1; low > 0 && runs.getLong((low - 1) * RUN_WORDS) > record; step *= 2) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (runs.getLong(middle * RUN_WORDS) <= record) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * RUN_WORDS;
  }
}
