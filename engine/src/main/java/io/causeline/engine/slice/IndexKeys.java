package io.causeline.engine.slice;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Gathers the keys under which a slice's records are to be found, in arrays that are used again.
 */
final class IndexKeys {
  private long[] keys = new long[64];
  private int[] positions = new int[64];
  private int count;

  /** Those that are about other slices: their records, and entities. */
  private long[] far = new long[64];

  private int farCount;

  void clear() {
    count = 0;
    farCount = 0;
  }

  void add(long key, int position) {
    makeRoom(1);
    addIf(1, 0, key, position);
  }

  void addFar(long key, int position) {
    makeRoom(1);
    addIf(1, 1, key, position);
  }

  /** Call it before so many calls of {@link #addIf}. */
  void makeRoom(int more) {
    if (count + more > keys.length) {
      int room = (count + more) / 2 * 3;
      keys = Arrays.copyOf(keys, room);
      positions = Arrays.copyOf(positions, room);
      far = Arrays.copyOf(far, room);
    }
  }

  /** Both conditions are 0 or 1, so that it takes no branch. */
  void addIf(int wanted, int isFar, long key, int position) {
    keys[count] = key;
    positions[count] = position;
    count += wanted;
    far[farCount] = key;
    farCount += wanted & isFar;
  }

  /** It can be called once. */
  RecordIndex toIndex(int records) {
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
