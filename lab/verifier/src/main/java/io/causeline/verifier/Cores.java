package io.causeline.verifier;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Runs numbered tasks on all cores. Each thread takes the next task when it is free. A parallel
 * stream would deal out long runs of neighbours, and a busy actor's events are all neighbours.
 */
final class Cores {
  /** In bytes or events. */
  private static final int SMALL_LOG = 100_000;

  private Cores() {}

  /** The results, in the order of the tasks. */
  static <T> List<T> map(int tasks, IntFunction<T> task) {
    List<T> results = new ArrayList<>(Collections.nCopies(tasks, null));
    var next = new AtomicInteger();
    IntStream.range(0, Math.min(tasks, Runtime.getRuntime().availableProcessors()))
        .parallel()
        .forEach(
            thread -> {
              for (int i = next.getAndIncrement(); i < tasks; i = next.getAndIncrement()) {
                results.set(i, task.apply(i));
              }
            });
    return results;
  }

  /** The same, but on the caller's thread if the log is too small to repay other threads. */
  static <T> List<T> map(long logSize, int tasks, IntFunction<T> task) {
    return logSize < SMALL_LOG
        ? IntStream.range(0, tasks).mapToObj(task).toList()
        : map(tasks, task);
  }
}
