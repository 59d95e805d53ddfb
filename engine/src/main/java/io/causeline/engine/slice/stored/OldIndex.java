package io.causeline.engine.slice.stored;

import io.causeline.engine.slice.link.PieceDirectory;
import io.causeline.engine.slice.link.RecordFinder;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The index that releases up to 0.5.0 stored with a slice. It is a table with linear probing. An
 * entry is one int: a position plus one, under a few bits of its key's hash.
 */
record OldIndex(int entries, int records, PieceDirectory.Source stored) implements RecordFinder {
  private static final int READ_AT_ONCE = 64;

  @Override
  public void find(long key, IntArrayList positions) {
    long hash = HashCommon.murmurHash3(key);
    int positionMask = HashCommon.nextPowerOfTwo(records + 1) - 1;
    for (int slot = (int) ((hash >>> Integer.SIZE) * entries >>> Integer.SIZE); ; ) {
      int count = Math.min(READ_AT_ONCE, entries - slot);
      ByteBuffer window = stored.read((long) Integer.BYTES * slot, Integer.BYTES * count);
      for (window.order(ByteOrder.LITTLE_ENDIAN); window.hasRemaining(); ) {
        int entry = window.getInt();
        if (entry == 0) {
          return;
        } else if (((entry ^ (int) hash) & ~positionMask) == 0) {
          positions.add((entry & positionMask) - 1);
        }
      }
      slot = (slot + count) % entries;
    }
  }
}
