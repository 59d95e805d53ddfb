package io.causeline.engine.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import org.jspecify.annotations.Nullable;

/** Keys by the tick at which they are due, at eight bytes each. Nothing is ever cancelled. */
final class Wheel {
  private final Long2ObjectOpenHashMap<LongArrayList> keysByTick = new Long2ObjectOpenHashMap<>();
  private final LongHeapPriorityQueue ticks = new LongHeapPriorityQueue();

  void add(long tick, long key) {
    LongArrayList keys = keysByTick.get(tick);
    if (keys == null) {
      keys = new LongArrayList();
      keysByTick.put(tick, keys);
      ticks.enqueue(tick);
    }
    keys.add(key);
  }

  /** Removes the keys of the earliest tick, if that is no later than {@code tick}. */
  @Nullable LongArrayList poll(long tick) {
    return ticks.isEmpty() || ticks.firstLong() > tick
        ? null
        : keysByTick.remove(ticks.dequeueLong());
  }

  void clear() {
    keysByTick.clear();
    ticks.clear();
  }
}
