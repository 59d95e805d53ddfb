package io.causeline.engine.slice;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntUnaryOperator;

/**
 * Finds a slice's records by what they follow, or by their actor, without decoding the slice. An
 * entry is one int: a position, under a few bits of its key's hash. So it now and then gives a
 * position that has another key, and the caller must check each.
 */
final class RecordIndex implements RecordFinder {
  private final int[] entries;
  private final int records;

  /** Takes pairs of a key and a position. */
  RecordIndex(long[] keys, int[] positions, int count, int records) {
    entries = new int[count + count / 2 + 1];
    this.records = records;
    int positionMask = positionMask(records);
    for (int at = 0; at < count; at++) {
      long hash = hash(keys[at]);
      int slot = slotOf(hash, entries.length);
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

  @Override
  public long heapBytes() {
    return (long) Integer.BYTES * entries.length;
  }

  int[] entries() {
    return entries;
  }

  @Override
  public void find(long key, IntArrayList positions) {
    find(key, entries.length, records, slot -> entries[slot], positions);
  }

  /** Looks a key up in so many {@link #entries}, wherever they are kept. */
  static void find(
      long key, int length, int records, IntUnaryOperator entries, IntArrayList positions) {
    long hash = hash(key);
    int positionMask = positionMask(records);
    int slot = slotOf(hash, length);
    for (int entry = entries.applyAsInt(slot); entry != 0; entry = entries.applyAsInt(slot)) {
      if ((entry & ~positionMask) == ((int) hash & ~positionMask)) {
        positions.add((entry & positionMask) - 1);
      }
      slot = slot + 1 == length ? 0 : slot + 1;
    }
  }

  private static int positionMask(int records) {
    return HashCommon.nextPowerOfTwo(records + 1) - 1;
  }

  private static long hash(long key) {
    return HashCommon.murmurHash3(key);
  }

  private static int slotOf(long hash, int length) {
    return (int) ((hash >>> 32) * length >>> 32);
  }
}
