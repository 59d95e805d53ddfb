package io.causeline.engine.order;

/**
 * A map from long to int that empties in constant time. Nearly every search visits a dozen records,
 * and clearing a library map would cost more than the search.
 */
final class VisitMap {
  static final int ABSENT = -1;
  private static final int SMALL = 64;

  /** Pairs of a key, and its generation (high half) and value (low half). */
  private long[] slots = new long[2 * SMALL];

  private int mask = SMALL - 1;
  private int size;
  private int generation = 1;

  void clear() {
    if (++generation == Integer.MAX_VALUE) {
      slots = new long[2 * SMALL];
      generation = 1;
    }
    mask = SMALL - 1;
    size = 0;
  }

  int get(long key) {
    int at = find(key);
    return isLive(at) ? (int) slots[at + 1] : ABSENT;
  }

  void put(long key, int value) {
    int at = find(key);
    size += isLive(at) ? 0 : 1;
    slots[at] = key;
    slots[at + 1] = (long) generation << 32 | value;
    if (2 * size > mask) {
      grow();
    }
  }

  private boolean isLive(int at) {
    return slots[at + 1] >>> 32 == generation;
  }

  private int find(long key) {
    int slot = (int) (key * 0x9E3779B97F4A7C15L >>> 36) & mask;
    while (isLive(2 * slot) && slots[2 * slot] != key) {
      slot = slot + 1 & mask;
    }
    return 2 * slot;
  }

  private void grow() {
    long[] entries = new long[2 * size];
    int count = 0;
    for (int at = 0; at <= 2 * mask; at += 2) {
      if (isLive(at)) {
        entries[count++] = slots[at];
        entries[count++] = (int) slots[at + 1];
      }
    }
    int wider = 4 * (mask + 1);
    clear();
    mask = wider - 1;
    slots = slots.length < 2 * wider ? new long[2 * wider] : slots;
    for (int at = 0; at < count; at += 2) {
      put(entries[at], (int) entries[at + 1]);
    }
  }
}
