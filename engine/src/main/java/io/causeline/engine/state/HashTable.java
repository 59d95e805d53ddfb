package io.causeline.engine.state;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A map of longs with each value beside its key, so that a look-up misses the cache once. A
 * library's map keeps two arrays, and misses twice. The value 0 stands for no entry.
 */
final class HashTable {
  private static final int PLACES_MIN = 16;
  private static final int WORDS_OF_LINE = 8;

  /** A key and then its value, for each place. At most three quarters of them are taken. */
  private long[] words = new long[2 * PLACES_MIN];

  private int size;

  int size() {
    return size;
  }

  /**
   * Reads the line of a key's first place, and the next, into which many look-ups run. With no
   * branch, the misses of several calls overlap.
   */
  long warm(long key) {
    int at = home(key);
    return words[at] + words[(at + WORDS_OF_LINE) & (words.length - 1)];
  }

  long get(long key) {
    return words[find(key) + 1];
  }

  /** Returns the value that it replaces. */
  long put(long key, long value) {
    int at = find(key);
    long old = words[at + 1];
    words[at] = key;
    words[at + 1] = value;
    if (old == 0) {
      ensureCapacity(++size);
    }
    return old;
  }

  void remove(long key) {
    int hole = find(key);
    if (words[hole + 1] == 0) {
      return;
    }
    size--;
    int mask = words.length - 1;
    // Each later entry of the run moves into the hole, unless that lies before its first place.
    for (int at = (hole + 2) & mask; words[at + 1] != 0; at = (at + 2) & mask) {
      if (((at - home(words[at])) & mask) >= ((at - hole) & mask)) {
        words[hole] = words[at];
        words[hole + 1] = words[at + 1];
        hole = at;
      }
    }
    words[hole + 1] = 0;
  }

  long[] keys() {
    return column(0);
  }

  /** In the order of {@link #keys}. */
  long[] values() {
    return column(1);
  }

  private long[] column(int offset) {
    long[] column = new long[size];
    for (int at = 0, found = 0; found < size; at += 2) {
      column[found] = words[at + offset];
      found += (int) ((words[at + 1] | -words[at + 1]) >>> (Long.SIZE - 1));
    }
    return column;
  }

  void ensureCapacity(int entries) {
    if (entries > words.length / 8 * 3) {
      resize(entries);
    }
  }

  /** Gives back the room that its entries do not need. */
  void trim() {
    resize(size);
  }

  private void resize(int entries) {
    long[] old = words;
    words = new long[2 * Math.max(PLACES_MIN, HashCommon.arraySize(entries, 0.75f))];
    for (int from = 0; from < old.length; from += 2) {
      if (old[from + 1] != 0) {
        int to = find(old[from]);
        words[to] = old[from];
        words[to + 1] = old[from + 1];
      }
    }
  }

  /** The place of a key, or else the free one that it would take. */
  private int find(long key) {
    long[] all = words;
    int at = home(key);
    while (all[at] != key && all[at + 1] != 0) {
      at = (at + 2) & (all.length - 1);
    }
    return at;
  }

  private int home(long key) {
    return (int) HashCommon.mix(key) & (words.length - 2);
  }
}
