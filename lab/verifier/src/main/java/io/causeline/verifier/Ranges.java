package io.causeline.verifier;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Spreads work on a range of numbers over all cores. A small range stays on the caller's thread.
 */
final class Ranges {
  private static final int SIZE = 1 << 16;

  /** {@code from} is included and is a multiple of 64; {@code to} is excluded. */
  record Range(int from, int to) {}

  /** Work on one range. */
  interface Task<T> {
    T run(int from, int to);
  }

  /** A task with no result. */
  interface Action {
    void run(int from, int to);
  }

  private Ranges() {}

  /** The ranges that make up 0 to {@code size}. */
  static List<Range> of(int size) {
    return IntStream.rangeClosed(0, size / SIZE)
        .mapToObj(i -> new Range(i * SIZE, (int) Math.min(size, (i + 1L) * SIZE)))
        .toList();
  }

  static <T> List<T> map(int size, Task<T> task) {
    List<Range> ranges = of(size);
    return Cores.map(ranges.size(), i -> task.run(ranges.get(i).from, ranges.get(i).to));
  }

  static void forEach(int size, Action action) {
    map(
        size,
        (from, to) -> {
          action.run(from, to);
          return true;
        });
  }

  /** The first number in {@code from..to} that passes, given that all later ones pass; else to. */
  static int first(int from, int to, IntPredicate passes) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (passes.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
