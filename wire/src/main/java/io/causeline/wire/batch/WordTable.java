package io.causeline.wire.batch;

import java.util.Arrays;

/** A map from words to numbers from 0, which allocates nothing for an entry. */
final class WordTable {
  static final int ABSENT = -1;

  /** Pairs of a key, and its number plus one. */
  private long[] slots = new long[64];

  private int count;

  /** Whether the slots have yet to be emptied. */
  private boolean stale;

  int get(long key) {
    int slot = slotOf(key);
    return (int) slots[slot + 1] - 1;
  }

  /** Returns the number that the key had. */
  int put(long key, int number) {
    return put(slotOf(key), key, number);
  }

  private int put(int slot, long key, int number) {
    int old = (int) slots[slot + 1] - 1;
    slots[slot] = key;
    slots[slot + 1] = number + 1L;
    if (old == ABSENT && 4 * ++count > slots.length) {
      grow();
    }
    return old;
  }

  /** Returns the number that the key has, or gives it this one and returns {@link #ABSENT}. */
  int putIfAbsent(long key, int number) {
    int slot = slotOf(key);
    int old = (int) slots[slot + 1] - 1;
    return old != ABSENT ? old : put(slot, key, number);
  }

  /** The work waits for the next use, since it also brings the slots back into the cache. */
  void clear() {
    stale = true;
  }

  private void empty() {
    stale = false;
    if (slots.length > 64 * (count + 1)) {
      slots = new long[slots.length / 2];
    } else {
      Arrays.fill(slots, 0);
    }
    count = 0;
  }

  private int slotOf(long key) {
    if (stale) {
      empty();
    }
    long[] all = slots;
    int mask = all.length - 2;
    int slot = (int) ((key ^ key >>> 32) * 0x9E3779B97F4A7C15L >>> 36) & mask;
    while (all[slot + 1] != 0 && all[slot] != key) {
      slot = slot + 2 & mask;
    }
    return slot;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    count = 0;
    for (int slot = 0; slot < old.length; slot += 2) {
      if (old[slot + 1] != 0) {
        put(old[slot], (int) old[slot + 1] - 1);
      }
    }
  }
}
