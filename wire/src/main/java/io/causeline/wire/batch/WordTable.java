package io.causeline.wire.batch;

import java.util.Arrays;

/**
 * A map from words to numbers from 0, which allocates nothing for an entry. Its user wakes with
 * cold caches, so the part that is visited at random is small, and clearing touches none of it.
 */
final class WordTable {
  static final int ABSENT = -1;

  /**
   * Each is {@link #base} plus an entry's place plus one. Any that is no more than that is free.
   */
  private int[] slots = new int[64];

  private int base;

  // The entries, in the order in which they came. The slots are never over a quarter full.
  private long[] keys = new long[16];
  private int[] numbers = new int[16];
  private int count;

  int get(long key) {
    int entry = entryIn(slotOf(key));
    return entry < 0 ? ABSENT : numbers[entry];
  }

  /** Returns the number that the key had. */
  int put(long key, int number) {
    int slot = slotOf(key);
    int entry = entryIn(slot);
    if (entry < 0) {
      return add(slot, key, number);
    }
    int old = numbers[entry];
    numbers[entry] = number;
    return old;
  }

  /** Returns the number that the key has, or gives it this one and returns {@link #ABSENT}. */
  int putIfAbsent(long key, int number) {
    int slot = slotOf(key);
    int entry = entryIn(slot);
    return entry < 0 ? add(slot, key, number) : numbers[entry];
  }

  void clear() {
    int used = count;
    base += used;
    count = 0;
    if (keys.length > 16 * (used + 1)) {
      resize(keys.length / 2);
    } else if (base > Integer.MAX_VALUE / 2) {
      resize(keys.length);
    }
  }

  private int add(int slot, long key, int number) {
    keys[count] = key;
    numbers[count] = number;
    slots[slot] = base + ++count;
    if (count == keys.length) {
      resize(2 * count);
    }
    return ABSENT;
  }

  /** Negative if the slot is free. */
  private int entryIn(int slot) {
    return slots[slot] - base - 1;
  }

  private int slotOf(long key) {
    int mask = slots.length - 1;
    int slot = (int) ((key ^ key >>> 32) * 0x9E3779B97F4A7C15L >>> 36) & mask;
    for (int entry; (entry = entryIn(slot)) >= 0 && keys[entry] != key; ) {
      slot = slot + 1 & mask;
    }
    return slot;
  }

  private void resize(int room) {
    keys = Arrays.copyOf(keys, room);
    numbers = Arrays.copyOf(numbers, room);
    slots = new int[4 * room];
    base = 0;
    for (int entry = 0; entry < count; entry++) {
      slots[slotOf(keys[entry])] = entry + 1;
    }
  }
}
