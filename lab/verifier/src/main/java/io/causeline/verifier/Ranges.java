package io.causeline.verifier;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Spreads work on a range of numbers over all cores. A small range stays on the caller's thread.
 */
final class Ranges {
  private static final int SIZE = 1 << 18;

  /** Work on {@code from} (inclusive, a multiple of 64) to {@code to} (exclusive). */
  interface Task<T> {
    T run(int from, int to);
  }

  /** A task with no result. */
  interface Action {
    void run(int from, int to);
  }

  private Ranges() {}

  static <T> List<T> map(int size, Task<T> task) {
    return IntStream.rangeClosed(0, size / SIZE)
        .parallel()
        .mapToObj(i -> task.run(i * SIZE, (int) Math.min(size, (i + 1L) * SIZE)))
        .toList();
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
