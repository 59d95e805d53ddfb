package io.causeline.engine.slice;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Finds a slice's records by what they follow, or by their actor, without decoding the slice. An
 * entry is one int: a position, under a few bits of its key's hash. So it now and then gives a
 * position that has another key, and the caller must check each.
 */
final class RecordIndex {
  private final int[] entries;
  private final int positionMask;

  /** Takes pairs of a key and a position. */
  RecordIndex(long[] keys, int[] positions, int count, int records) {
    entries = new int[count + count / 2 + 1];
    positionMask = HashCommon.nextPowerOfTwo(records + 1) - 1;
    for (int at = 0; at < count; at++) {
      long hash = hash(keys[at]);
      int slot = slotOf(hash);
      while (entries[slot] != 0) {
        slot = slot + 1 == entries.length ? 0 : slot + 1;
      }
      entries[slot] = (int) hash & ~positionMask | positions[at] + 1;
    }
  }

  /** The key of the last step, in each piece, of the actors with this address. */
  static long stepsKey(long address) {
    return ~address;
  }

  long heapBytes() {
    return (long) Integer.BYTES * entries.length;
  }

  void find(long key, IntArrayList positions) {
    long hash = hash(key);
    for (int slot = slotOf(hash);
        entries[slot] != 0;
        slot = slot + 1 == entries.length ? 0 : slot + 1) {
      if ((entries[slot] & ~positionMask) == ((int) hash & ~positionMask)) {
        positions.add((entries[slot] & positionMask) - 1);
      }
    }
  }

  private static long hash(long key) {
    return HashCommon.murmurHash3(key);
  }

  private int slotOf(long hash) {
    return (int) ((hash >>> 32) * entries.length >>> 32);
  }
}
