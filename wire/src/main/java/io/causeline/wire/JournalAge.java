package io.causeline.wire;

/**
 * What follows from the age of a journal's event, in milliseconds. It is 0 if the journal does not
 * say. A negative one says only that the event is at least as old as its absolute value.
 */
public final class JournalAge {
  private static final long WALL_CLOCKS_DIFFER_MILLIS = 60_000;

  /** A journal may set the timestamp as it writes, for which the framework allows this long. */
  private static final long LIKELY_ERROR_MILLIS = 10_000;

  private static final long CLOCKS_AGREE_MILLIS = 5_000;

  private JournalAge() {}

  /**
   * The age of a timestamp. If the reader's wall clock is far from cluster time, the writer's may
   * have agreed with either. All times are in milliseconds.
   */
  public static long of(long timestamp, long wallClock, long clusterTime) {
    long least = Math.max(1, Math.min(wallClock, clusterTime) - timestamp);
    return Math.abs(wallClock - clusterTime) <= CLOCKS_AGREE_MILLIS
        ? Math.max(1, wallClock - timestamp)
        : -least;
  }

  /** The latest time at which an event of this age can have been written. */
  public static long writtenBy(long clock, long ageMillis) {
    return Math.max(
        0, clock - 1_000 * Math.max(0, Math.abs(ageMillis) - WALL_CLOCKS_DIFFER_MILLIS));
  }

  /** The earliest time at which it can have been, or 0 if that is unknown. */
  public static long writtenSince(long clock, long ageMillis) {
    return ageMillis <= 0
        ? 0
        : Math.max(0, clock - 1_000 * (ageMillis + WALL_CLOCKS_DIFFER_MILLIS));
  }

  /** The earliest that is likely, given that one, or 0. */
  public static long likelyWrittenSince(long writtenSince) {
    return writtenSince == 0
        ? 0
        : writtenSince + 1_000 * (WALL_CLOCKS_DIFFER_MILLIS - LIKELY_ERROR_MILLIS);
  }
}
