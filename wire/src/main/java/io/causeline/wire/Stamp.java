package io.causeline.wire;

/**
 * The two longs that travel with a message.
 *
 * <pre>
 * record:  | node (24 bits) | seq (40) |     the sender's latest record
 * tick:    | clock (52)     | index (12) |   which send after that record; 0 is the record itself
 * </pre>
 *
 * A negative first long stands for a past that is unknown. Its date is the latest moment at which
 * that past could have grown, so it touches no window that begins later. {@link #UNKNOWN} has the
 * greatest date there is, which leaves only the time of the record that names it.
 *
 * <pre>
 * unknown: | 1 | the node whose clock gave the date (23) | date, in units of 4,096 microseconds (40) |
 * </pre>
 */
public final class Stamp {
  /** In place of a record: there is none. */
  public static final long NONE = 0;

  /** In place of a record: there was one, but it was dropped or never made. */
  public static final long UNKNOWN = -1;

  /** The last index that a send may have. After it, the sender writes an {@code ASIDE}. */
  public static final int INDEX_MAX = 4094;

  /** In place of an index: the cause is an earlier record of the same actor, not a message. */
  public static final int OWN = 4095;

  public static final int NODE_MAX = (1 << 23) - 1;

  private static final int SEQ_BITS = 40;
  private static final int INDEX_BITS = 12;
  private static final int DATE_SHIFT = 12;

  private Stamp() {}

  public static long record(int node, long seq) {
    return (long) node << SEQ_BITS | seq;
  }

  /** An unknown past that grew no more after this time. */
  public static long unknownAsOf(int node, long clock) {
    return Long.MIN_VALUE | record(node, (clock >>> DATE_SHIFT) + 1);
  }

  /** With a date or without. */
  public static boolean isUnknown(long record) {
    return record < 0;
  }

  public static boolean isDated(long record) {
    return record < UNKNOWN;
  }

  public static long dateOf(long unknown) {
    return seq(unknown) << DATE_SHIFT;
  }

  /** The node by whose clock an unknown past is dated. */
  public static int datedBy(long unknown) {
    return node(unknown) & NODE_MAX;
  }

  /** False for {@link #NONE}, and for an unknown past. */
  public static boolean isRecord(long record) {
    return record > 0;
  }

  public static int node(long record) {
    return (int) (record >>> SEQ_BITS);
  }

  public static long seq(long record) {
    return record & ((1L << SEQ_BITS) - 1);
  }

  public static long tick(long clock, int index) {
    return clock << INDEX_BITS | index;
  }

  public static long clock(long tick) {
    return tick >>> INDEX_BITS;
  }

  public static int index(long tick) {
    return (int) tick & ((1 << INDEX_BITS) - 1);
  }
}
