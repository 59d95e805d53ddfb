package io.causeline.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Many bytes in small arrays, which are shared and never changed. The collector does not move a
 * large array, so a heap that is a third empty may have no place for one.
 */
public final class Pages {
  /** Well under half of the collector's smallest region. */
  public static final int PAGE_BYTES = 64 << 10;

  public static final Pages EMPTY = new Pages(List.of());

  private final List<byte[]> arrays;
  private final int length;

  public Pages(List<byte[]> arrays) {
    this.arrays = List.copyOf(arrays);
    length = Math.toIntExact(arrays.stream().mapToLong(array -> array.length).sum());
  }

  /** Copies part of an array. */
  public static Pages copyOf(byte[] bytes, int from, int to) {
    List<byte[]> arrays = new ArrayList<>();
    for (int at = from; at < to; at += PAGE_BYTES) {
      arrays.add(Arrays.copyOfRange(bytes, at, Math.min(to, at + PAGE_BYTES)));
    }
    return new Pages(arrays);
  }

  public static Pages copyOf(byte[] bytes) {
    return copyOf(bytes, 0, bytes.length);
  }

  public List<byte[]> arrays() {
    return arrays;
  }

  public int length() {
    return length;
  }

  public Pages plus(Pages more) {
    List<byte[]> all = new ArrayList<>(arrays);
    all.addAll(more.arrays);
    return new Pages(all);
  }

  public byte[] toArray() {
    ByteWriter out = new ByteWriter(length);
    arrays.forEach(array -> out.raw(array, 0, array.length));
    return out.bytes();
  }
}
