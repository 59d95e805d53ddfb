package io.causeline.engine.slice.link;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Gathers the keys under which a slice's records are to be found, in arrays that are used again.
 */
public final class IndexKeys {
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
    keys[count] = key;
    positions[count++] = position;
  }

  void addFar(long key, int position) {
    add(key, position);
    noteFar(key);
  }

  /** For a key that has been added. */
  void noteFar(long key) {
    far[farCount++] = key;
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
