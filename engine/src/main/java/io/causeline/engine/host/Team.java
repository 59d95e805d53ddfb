package io.causeline.engine.host;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Shares one phase's items among the engine's threads, and returns when all are done. */
public final class Team {
  private final int size;
  private final Executor executor;

  /** Work on one item. No two calls with the same {@code thread} overlap. */
  public interface Task {
    void run(int thread, int item);
  }

  public Team(int size, Executor executor) {
    this.size = size;
    this.executor = executor;
  }

  public int size() {
    return size;
  }

  public void forEach(int items, Task task) {
    AtomicInteger next = new AtomicInteger();
    CompletableFuture<Void> helpers = CompletableFuture.completedFuture(null);
    try {
      for (int helper = 1; helper < Math.min(size, items); helper++) {
        int thread = helper;
        helpers =
            CompletableFuture.allOf(
                helpers,
                CompletableFuture.runAsync(() -> drain(thread, items, next, task), executor));
      }
      drain(0, items, next, task);
    } finally {
      // After a failure the engine's memory goes to the next engine, so no thread may still use it.
      helpers.exceptionally(failure -> null).join();
    }
    helpers.join();
  }

  private static void drain(int thread, int items, AtomicInteger next, Task task) {
    for (int item = next.getAndIncrement(); item < items; item = next.getAndIncrement()) {
      task.run(thread, item);
    }
  }
}
