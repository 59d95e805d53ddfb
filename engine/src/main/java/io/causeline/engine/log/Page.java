package io.causeline.engine.log;

import java.util.Arrays;

/**
 * Consecutive {@link Records} of one node, which expire together. A record's detail is its actor's
 * id, if it holds that, and then its values. Detail that the page's share of a slab has no room for
 * goes to an array of its own.
 */
final class Page {
  static final int BITS = 9;
  static final int RECORDS = 1 << BITS;
  static final int DETAIL_BYTES = RECORDS * Records.DETAIL_BYTES_EACH;

  private static final byte[] NO_OVERFLOW = new byte[0];

  final int firstPlace;
  int detailSize;
  byte[] overflow = NO_OVERFLOW;
  int overflowSize;
  long latestClock;

  Page(int firstPlace) {
    this.firstPlace = firstPlace;
  }

  int place(long id) {
    return firstPlace | (int) id & RECORDS - 1;
  }

  long bytes() {
    return (long) RECORDS * Records.BYTES_EACH + overflow.length;
  }

  void clear() {
    detailSize = 0;
    overflowSize = 0;
    latestClock = 0;
  }

  /** Makes room for more overflow, and returns by how many bytes the page has grown. */
  int reserveOverflow(int length) {
    int before = overflow.length;
    if (overflowSize + length > before) {
      overflow = Arrays.copyOf(overflow, overflowSize + length + (DETAIL_BYTES + before) / 4);
    }
    return overflow.length - before;
  }
}
