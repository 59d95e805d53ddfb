package io.causeline.engine.slice.link;

import io.causeline.engine.protocol.Cell;
import io.causeline.wire.Keys;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The cells whose walks go on in earlier slices, each after its key. They have room for all the
 * senders that may yet be found, and no record stands there until then.
 */
public final class OpenCells {
  final long[] words;

  private final int usualSenders;

  OpenCells(long[] words, int usualSenders) {
    this.usualSenders = usualSenders;
    this.words = words;
  }

  public OpenCells plus(LongArrayList more) {
    if (more.isEmpty()) {
      return this;
    }
    long[] all = Arrays.copyOf(words, words.length + more.size());
    more.getElements(0, all, words.length, more.size());
    return new OpenCells(all, usualSenders);
  }

  /** The same by partition, without the room that was not needed. */
  public SliceCells close() {
    int[] counts = new int[Keys.PARTITIONS];
    for (int cell = 1; cell < words.length; cell += Cell.length(words[cell]) + 1) {
      counts[Keys.partition(words[cell - 1])] += 1 + Cell.length(closedHead(cell));
    }
    SliceCells closed = new SliceCells(counts);
    int[] written = new int[Keys.PARTITIONS];
    for (int cell = 1; cell < words.length; cell += Cell.length(words[cell]) + 1) {
      int partition = Keys.partition(words[cell - 1]);
      written[partition] +=
          1 + copy(cell, closed.words, closed.start(partition) + written[partition] + 1);
    }
    return closed;
  }

  private long closedHead(int cell) {
    long head = words[cell];
    int found = 0;
    while (found < Cell.senders(head)
        && words[cell + Cell.sendersAt(head) + 2 * found] != Stamp.NONE) {
      found++;
    }
    return Cell.withSenders(
        head, CauseWalk.sendersWorthListing(found, words[cell + Cell.PARENT], usualSenders));
  }

  /** Returns the copy's length. */
  private int copy(int cell, long[] out, int to) {
    long open = words[cell];
    long head = closedHead(cell);
    int names = Cell.valuesAt(head) - Cell.namesAt(head);
    System.arraycopy(words, cell - 1, out, to - 1, 1 + Cell.namesAt(head));
    System.arraycopy(words, cell + Cell.namesAt(open), out, to + Cell.namesAt(head), names);
    System.arraycopy(
        words, cell + Cell.valuesAt(open), out, to + Cell.valuesAt(head), Cell.valueWords(head));
    out[to] = head;
    return Cell.length(head);
  }
}
