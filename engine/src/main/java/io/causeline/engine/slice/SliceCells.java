package io.causeline.engine.slice;

import io.causeline.wire.ByteWriter;

/**
 * A slice's cells by partition, each after its key. They share one array, which the collector never
 * copies if it is large.
 */
final class SliceCells {
  static final SliceCells NONE = new SliceCells(new long[0][], new int[0]);

  final long[] words;

  /** Where each partition begins, and then the end. */
  private final int[] starts;

  /** Copies so many words of each partition. */
  SliceCells(long[][] byPartition, int[] counts) {
    starts = new int[counts.length + 1];
    for (int partition = 0; partition < counts.length; partition++) {
      starts[partition + 1] = starts[partition] + counts[partition];
    }
    words = new long[starts[counts.length]];
    for (int partition = 0; partition < counts.length; partition++) {
      System.arraycopy(byPartition[partition], 0, words, starts[partition], counts[partition]);
    }
  }

  int start(int partition) {
    return starts[partition];
  }

  int wordCount(int partition) {
    return starts[partition + 1] - starts[partition];
  }

  void write(int partition, ByteWriter out) {
    out.int64(wordCount(partition)).words(words, starts[partition], wordCount(partition));
  }
}
