package io.causeline.engine.slice.link;

import io.causeline.wire.ByteWriter;

/**
 * A slice's cells by partition, each after its key. They share one array, which the collector never
 * copies if it is large.
 */
public final class SliceCells {
  public static final SliceCells NONE = new SliceCells(new int[0]);

  final long[] words;

  /** Where each partition begins, and then the end. */
  private final int[] starts;

  /** Makes room for so many words of each partition. */
  SliceCells(int[] counts) {
    starts = new int[counts.length + 1];
    for (int partition = 0; partition < counts.length; partition++) {
      starts[partition + 1] = starts[partition] + counts[partition];
    }
    words = new long[starts[counts.length]];
  }

  int start(int partition) {
    return starts[partition];
  }

  public int wordCount(int partition) {
    return starts[partition + 1] - starts[partition];
  }

  public void write(int partition, ByteWriter out) {
    out.words(words, starts[partition], wordCount(partition));
  }
}
