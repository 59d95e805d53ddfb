package io.causeline.engine.state;

import java.util.Arrays;

/**
 * Blocks that one thread reads or writes together. A block that is not in the cache stops the
 * thread for longer than judging its row takes, unless its misses overlap with those of others.
 */
final class BlockBatch {
  /** The processor reads ahead by itself in a longer block. */
  private static final int WORDS_MAX = 512;

  /** For each block to warm: its address, and how many words. */
  private int[] wanted = new int[0];

  private int wantedEnd;
  private final long[] discarded = new long[WORDS_MAX];

  /** Whether writes to new blocks wait here. */
  boolean holdsWrites;

  /** For each write: the block's address and length, and then its words. */
  private long[] held = new long[0];

  private int heldEnd;

  /** It keeps the compiler from dropping the reads that warm the cache. */
  long warmth;

  /** Adds the first words of a block to those that are to be warmed. */
  void add(int block, int words) {
    if (wantedEnd == wanted.length) {
      wanted = Arrays.copyOf(wanted, 2 * wantedEnd + 2);
    }
    wanted[wantedEnd++] = block;
    wanted[wantedEnd++] = Math.min(words, WORDS_MAX);
  }

  /** The first loop finds the pages. Copying then fetches more lines at once than a loop can. */
  private void warm(Arena arena) {
    warmth += arena.sumOfEveryOther(wanted, wantedEnd);
    for (int at = 0; at < wantedEnd; at += 2) {
      if (wanted[at + 1] > 1) {
        arena.read(wanted[at], discarded, wanted[at + 1]);
      }
    }
    wantedEnd = 0;
  }

  /** Returns false if the caller must write the block itself. */
  boolean hold(int block, long header, long[] words, int length) {
    if (!holdsWrites || length >= WORDS_MAX) {
      return false;
    } else if (heldEnd + 2 + length > held.length) {
      held = Arrays.copyOf(held, 2 * (heldEnd + 2 + length));
    }
    held[heldEnd] = (long) (1 + length) << Integer.SIZE | block;
    held[heldEnd + 1] = header;
    System.arraycopy(words, 0, held, heldEnd + 2, length);
    heldEnd += 2 + length;
    add(block, 1);
    return true;
  }

  /** Warms all that was added, and makes the writes that wait. */
  void flush(Arena arena) {
    warm(arena);
    for (int at = 0; at < heldEnd; ) {
      int length = (int) (held[at] >>> Integer.SIZE);
      arena.write((int) held[at], held, at + 1, length);
      at += 1 + length;
    }
    heldEnd = 0;
  }
}
