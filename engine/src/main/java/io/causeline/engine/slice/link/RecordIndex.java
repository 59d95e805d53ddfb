package io.causeline.engine.slice.link;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntUnaryOperator;

/**
 * Finds a slice's records by what they follow, or by their actor, without decoding the slice. An
 * entry is one int: a position, under a few bits of its key's hash. So it now and then gives a
 * position that has another key, and the caller must check each.
 *
 * <p>The entries lie in buckets, behind a table of where each bucket begins and the last ends.
 */
public final class RecordIndex implements RecordFinder {
  private static final int ENTRIES_PER_BUCKET = 8;

  private final int[] entries;
  private final int records;

  /** Takes pairs of a key and a position. */
  RecordIndex(long[] keys, int[] positions, int count, int records) {
    int buckets = count / ENTRIES_PER_BUCKET + 1;
    int[] all = new int[buckets + 1 + count];
    all[0] = buckets + 1;
    for (int at = 0; at < count; at++) {
      all[bucketOf(hash(keys[at]), buckets)]++;
    }
    for (int bucket = 1; bucket <= buckets; bucket++) {
      all[bucket] += all[bucket - 1];
    }
    int positionMask = positionMask(records);
    for (int at = 0; at < count; at++) {
      long hash = hash(keys[at]);
      all[--all[bucketOf(hash, buckets)]] = (int) hash & ~positionMask | positions[at];
    }
    entries = all;
    this.records = records;
  }

  /** The key of the last step, in each piece, of the actors with this address. */
  public static long stepsKey(long address) {
    return ~address;
  }

  @Override
  public long heapBytes() {
    return (long) Integer.BYTES * entries.length;
  }

  public int[] entries() {
    return entries;
  }

  @Override
  public void find(long key, IntArrayList positions) {
    find(key, records, slot -> entries[slot], positions);
  }

  /** Looks a key up in the {@link #entries}, wherever they are kept. */
  public static void find(long key, int records, IntUnaryOperator entries, IntArrayList positions) {
    long hash = hash(key);
    int positionMask = positionMask(records);
    int bucket = bucketOf(hash, entries.applyAsInt(0) - 1);
    int end = entries.applyAsInt(bucket + 1);
    for (int at = entries.applyAsInt(bucket); at < end; at++) {
      int entry = entries.applyAsInt(at);
      if (((entry ^ (int) hash) & ~positionMask) == 0) {
        positions.add(entry & positionMask);
      }
    }
  }

  private static int positionMask(int records) {
    return HashCommon.nextPowerOfTwo(records + 1) - 1;
  }

  private static long hash(long key) {
    return HashCommon.mix(key);
  }

  private static int bucketOf(long hash, int buckets) {
    return (int) ((hash >>> 32) * buckets >>> 32);
  }
}
