package io.causeline.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The keys to wake when an actor takes its next step, as linked lists in flat arrays. */
final class Watches {
  private static final int END = 0;

  private final Long2IntOpenHashMap firstByAddress = new Long2IntOpenHashMap();
  private final LongArrayList keys = LongArrayList.of(0);
  private final IntArrayList partitions = IntArrayList.of(0);
  private final IntArrayList next = IntArrayList.of(END);
  private int firstFree = END;

  void add(long address, int partition, long key) {
    if (firstFree == END) {
      firstFree = keys.size();
      keys.add(0);
      partitions.add(0);
      next.add(END);
    }
    int entry = firstFree;
    firstFree = next.getInt(entry);
    keys.set(entry, key);
    partitions.set(entry, partition);
    next.set(entry, firstByAddress.put(address, entry));
  }

  void wake(long address, Partition[] into) {
    int entry = firstByAddress.isEmpty() ? END : firstByAddress.remove(address);
    while (entry != END) {
      Partition partition = into[partitions.getInt(entry)];
      if (partition.held) {
        partition.woken.add(keys.getLong(entry));
      }
      int following = next.set(entry, firstFree);
      firstFree = entry;
      entry = following;
    }
  }
}
