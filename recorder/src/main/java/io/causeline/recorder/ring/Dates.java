package io.causeline.recorder.ring;

/**
 * The last word of a dated record: the clock of a cause that is old and on another node, its
 * actor's {@linkplain io.causeline.wire.batch.BatchWriter#news news}, or both. News alone is
 * negated. Beside a cause's clock it is a distance from that, rounded up.
 */
public final class Dates {
  private static final int CLOCK_BITS = 52;
  private static final int UNIT_BITS = 13;
  private static final long UNITS_MAX = (1 << (Long.SIZE - 1 - CLOCK_BITS)) - 1;

  private Dates() {}

  /** Either may be 0, for none. */
  public static long of(long cause, long news) {
    if (cause == 0) {
      return -news;
    }
    long units = (Math.max(0, news - cause) >> UNIT_BITS) + 1;
    return news == 0 || units > UNITS_MAX ? cause : units << CLOCK_BITS | cause;
  }

  /** 0 if it has none. */
  public static long cause(long word) {
    return word < 0 ? 0 : word & (1L << CLOCK_BITS) - 1;
  }

  /** 0 if it has none. */
  public static long news(long word) {
    long units = word >> CLOCK_BITS;
    return word < 0 ? -word : units == 0 ? 0 : cause(word) + (units << UNIT_BITS);
  }
}
