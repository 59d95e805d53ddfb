package io.causeline.engine.state;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keys by the tick at which they are due, at eight bytes each. A timer is not cancelled with its
 * row.
 */
final class Wheel {
  private static final int RECENT = 128;
  private static final int FAR = 16;
  private static final int UNFILED_MAX = 2048;

  /** Most keys go to one of a few ticks. Tick 0 is never used. */
  private final long[] recentTicks = new long[RECENT];

  private final @Nullable LongArrayList[] recent = new LongArrayList[RECENT];
  private final Long2ObjectOpenHashMap<LongArrayList> keysByTick = new Long2ObjectOpenHashMap<>();
  private final LongHeapPriorityQueue ticks = new LongHeapPriorityQueue();

  /**
   * Far timers that are not in their lists yet: for each its tick and its key. Those lists are
   * seldom in the cache, so each is fetched for many slices' timers at once.
   */
  private final LongArrayList unfiled = new LongArrayList(0);

  private long firstUnfiled = Long.MAX_VALUE;

  void add(long tick, long key, long now) {
    if (tick - now < FAR) {
      file(tick, key);
      return;
    }
    unfiled.add(tick);
    unfiled.add(key);
    firstUnfiled = Math.min(firstUnfiled, tick);
    if (unfiled.size() == 2 * UNFILED_MAX) {
      fileAll();
    }
  }

  private void fileAll() {
    long[] pairs = unfiled.elements();
    for (int at = 0; at < unfiled.size(); at += 2) {
      file(pairs[at], pairs[at + 1]);
    }
    unfiled.clear();
    firstUnfiled = Long.MAX_VALUE;
  }

  private void file(long tick, long key) {
    int at = placeOf(tick);
    LongArrayList keys = recentTicks[at] == tick ? recent[at] : null;
    if (keys == null) {
      keys = keysByTick.get(tick);
    }
    if (keys == null) {
      keys = new LongArrayList();
      keysByTick.put(tick, keys);
      ticks.enqueue(tick);
    }
    if (recentTicks[at] != tick) {
      recentTicks[at] = tick;
      recent[at] = keys;
    }
    keys.add(key);
  }

  /** Removes the keys of the earliest tick, if that is no later than {@code tick}. */
  @Nullable LongArrayList poll(long tick) {
    if (firstUnfiled <= tick) {
      fileAll();
    }
    if (ticks.isEmpty() || ticks.firstLong() > tick) {
      return null;
    }
    recent[placeOf(ticks.firstLong())] = null;
    recentTicks[placeOf(ticks.firstLong())] = 0;
    return keysByTick.remove(ticks.dequeueLong());
  }

  /** Drops the timers of the keys that are gone, which would take heap until they are due. */
  void keepOnly(LongPredicate exists) {
    fileAll();
    for (LongArrayList keys : keysByTick.values()) {
      keys.removeIf(exists.negate());
      keys.trim();
    }
  }

  /** Far ticks are multiples of a power of two, which must not all take one place. */
  private static int placeOf(long tick) {
    return (int) HashCommon.mix(tick) & RECENT - 1;
  }
}
