package io.causeline.monitor.placement;

import io.causeline.monitor.peer.Share;
import java.util.ArrayList;
import java.util.List;

/**
 * Puts the monitors in an order for each slice. They take turns to be first, and those behind take
 * turns as well, so the slices of dead monitors fall evenly on the rest.
 */
final class SliceOrder {
  /** Multiples of these, as fractions of 2^64, spread evenly and apart from each other. */
  private static final long[] STRIDES = {
    0x9E3779B97F4A7C15L, 0x6A09E667F3BCC909L, 0xBB67AE8584CAA73BL
  };

  private SliceOrder() {}

  /** The share that the monitor of this rank must exceed to take the slice. */
  static int ticket(long slice, int rank, int members) {
    long fraction = (slice / members * STRIDES[rank % STRIDES.length]) >>> Integer.SIZE;
    return (int) (fraction * Share.PARTS >>> Integer.SIZE);
  }

  static List<String> of(long slice, List<String> members) {
    List<String> left = new ArrayList<>(members);
    List<String> order = new ArrayList<>(members.size());
    long turn = slice;
    int at = 0;
    for (int count = left.size(); count > 0; count--) {
      at = Math.floorMod(at + turn, count);
      turn /= count;
      order.add(left.remove(at));
    }
    return order;
  }
}
