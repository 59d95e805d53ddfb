package io.causeline.engine.state;

/**
 * A block's first word: due tick (39 bits), cells (17), size (6), has a trigger (1), is ageing (1).
 */
final class Header {
  static final long NO_TICK = (1L << 39) - 1;
  static final int COUNT_MAX = (1 << 17) - 1;
  static final int HAS_TRIGGER = 2;
  static final int AGEING = 1;

  private static final int TICK_SHIFT = 25;
  private static final int COUNT_SHIFT = 8;
  private static final int SIZE_SHIFT = 2;
  private static final int SIZE_MASK = 63;

  /** Of a block with no cell and no timer. */
  static final long EMPTY = NO_TICK << TICK_SHIFT;

  private Header() {}

  static long tick(long header) {
    return header >>> TICK_SHIFT;
  }

  static long withTick(long header, long tick) {
    return tick << TICK_SHIFT | header & (1L << TICK_SHIFT) - 1;
  }

  static int count(long header) {
    return (int) (header >>> COUNT_SHIFT) & COUNT_MAX;
  }

  static long withCount(long header, int count) {
    return header & ~((long) COUNT_MAX << COUNT_SHIFT) | (long) count << COUNT_SHIFT;
  }

  /** As {@link Arena} numbers its sizes. */
  static int size(long header) {
    return (int) (header >>> SIZE_SHIFT) & SIZE_MASK;
  }

  static long withSize(long header, int size) {
    return header & ~(SIZE_MASK << SIZE_SHIFT) | (long) size << SIZE_SHIFT;
  }
}
