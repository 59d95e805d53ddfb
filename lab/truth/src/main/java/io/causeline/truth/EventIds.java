package io.causeline.truth;

/** An event's id is its node's number and its position among that node's events, from 1. */
public final class EventIds {
  /** No event; as a cause, "none" or "not logged". */
  public static final long NONE = 0;

  static final int NODES_MAX = 1 << 23;
  private static final int INDEX_BITS = 40;

  private EventIds() {}

  public static long of(int node, long index) {
    return (long) node << INDEX_BITS | index;
  }

  public static int node(long id) {
    return (int) (id >>> INDEX_BITS);
  }

  public static long index(long id) {
    return id & ((1L << INDEX_BITS) - 1);
  }
}
