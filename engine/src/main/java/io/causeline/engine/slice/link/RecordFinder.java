package io.causeline.engine.slice.link;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A {@link RecordIndex}, in memory or on disk. */
public interface RecordFinder {
  /** Adds the positions that have a key, and now and then one that has not. */
  void find(long key, IntArrayList positions);

  default long heapBytes() {
    return 0;
  }
}
