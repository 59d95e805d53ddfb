package io.causeline.engine.protocol;

/**
 * How a remark names a state of a journal. The low half of the word is a short print, which a
 * checkpoint has room for. The high half has a long one, and release 0.3.0 leaves it empty.
 */
public final class StatePrints {
  /** How many short prints there are. */
  public static final int SHORT = 1 << 16;

  private static final long HAS_LONG = 1L << 32;
  private static final long DATED = 1L << 33;
  private static final int LONG_SHIFT = 34;

  private StatePrints() {}

  /** {@code dated} is for a recovery whose journal says when the state was written. */
  public static long of(long state, boolean dated) {
    long high = (state >>> (LONG_SHIFT + 1)) << LONG_SHIFT;
    return high | (dated ? DATED : 0) | HAS_LONG | (state & (SHORT - 1));
  }

  public static int shortOf(long prints) {
    return (int) prints;
  }

  public static boolean hasLong(long prints) {
    return (prints & HAS_LONG) != 0;
  }

  public static int longOf(long prints) {
    return (int) (prints >>> LONG_SHIFT);
  }

  public static boolean isDated(long prints) {
    return (prints & DATED) != 0;
  }
}
