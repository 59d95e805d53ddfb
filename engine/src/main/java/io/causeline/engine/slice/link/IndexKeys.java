package io.causeline.engine.slice.link;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Gathers the keys under which a slice's records are to be found, in arrays that are used again.
 */
public final class IndexKeys {
  private static final int NOTED_BITS = 11;

  private long[] keys = new long[64];
  private int[] positions = new int[64];
  private int count;

  /** Those that are about other slices: their records, and entities. */
  private long[] far = new long[64];

  private int farCount;

  /** Some of the far keys, by a few bits of their hashes. */
  private final long[] noted = new long[1 << NOTED_BITS];

  void clear() {
    count = 0;
    farCount = 0;
    Arrays.fill(noted, 0);
  }

  void add(long key, int position) {
    makeRoom(1);
    keys[count] = key;
    positions[count++] = position;
  }

  void addFar(long key, int position) {
    add(key, position);
    far[farCount++] = key;
  }

  /**
   * Makes a far key of one that has been added, and is another piece's record. Many are named again
   * and again, and the recent ones share their keys, so most repeats are left out here.
   */
  void noteFollowed(PieceTable table, long record) {
    long key =
        table.seemsRecentAmongMany(record, Unstored.FOLLOWED_RUN_RECORDS)
            ? Unstored.keyOfFollowers(record)
            : record;
    int slot = (int) (HashCommon.mix(key) >>> (Long.SIZE - NOTED_BITS));
    far[farCount] = key;
    farCount += noted[slot] == key ? 0 : 1;
    noted[slot] = key;
  }

  private void makeRoom(int more) {
    if (count + more > keys.length) {
      int room = (count + more) / 2 * 3;
      keys = Arrays.copyOf(keys, room);
      positions = Arrays.copyOf(positions, room);
      far = Arrays.copyOf(far, room);
    }
  }

  /** Adds some records under their causes. */
  void addCauses(Records records, Positions effects) {
    makeRoom(effects.count);
    int first = count;
    System.arraycopy(effects.at, 0, positions, first, effects.count);
    for (int at = 0; at < effects.count; at++) {
      keys[first + at] = records.cause(effects.at[at]);
    }
    count += effects.count;
  }

  /** It can be called once. */
  public RecordIndex toIndex(int records) {
    return new RecordIndex(keys, positions, count, records);
  }

  /** It needs the keys as they were added, and overwrites them. */
  byte[] toDirectory(PieceTable table) {
    return PieceDirectory.of(table, keys, positions, count);
  }

  LongArrayList far() {
    return LongArrayList.wrap(far, farCount);
  }
}
