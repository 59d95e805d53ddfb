package io.causeline.monitor.placement;

import java.util.ArrayList;
import java.util.List;

/**
 * Puts the monitors in an order for each slice. They take turns to be first, and those behind take
 * turns as well, so the slices of dead monitors fall evenly on the rest.
 */
final class SliceOrder {
  private SliceOrder() {}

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
