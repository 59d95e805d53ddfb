package io.causeline.engine.slice;

import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.RecordRuns;
import io.causeline.engine.slice.link.OpenWitnesses;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Where the records of the slices that were linked last are, on whichever monitor. */
final class RecentExtents {
  /** Slices are not linked quite in their order, and a takeover links some again. */
  private static final int SLICES_KEPT = 3 * OpenWitnesses.REACH_MAX;

  private final RecordRuns runs = new RecordRuns();
  private final NavigableSet<Long> known = new TreeSet<>();

  void add(Extent extent) {
    runs.add(extent);
    known.add(extent.slice());
    if (known.size() > 2 * SLICES_KEPT) {
      while (known.size() > SLICES_KEPT) {
        known.pollFirst();
      }
      runs.dropBefore(known.first());
    }
  }

  long sliceOf(long record, long otherwise) {
    long slice = runs.sliceOf(record);
    return slice == 0 ? otherwise : slice;
  }

  /** The last slice in {@code first..last} of which nothing was heard, or 0. */
  long lastUnknown(long first, long last) {
    long slice = last;
    while (slice >= first && known.contains(slice)) {
      slice--;
    }
    return slice >= first ? slice : 0;
  }
}
