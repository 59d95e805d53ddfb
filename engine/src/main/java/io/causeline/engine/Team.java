package io.causeline.engine;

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

  Team(int size, Executor executor) {
    this.size = size;
    this.executor = executor;
  }

  public int size() {
    return size;
  }

  public void forEach(int items, Task task) {
    AtomicInteger next = new AtomicInteger();
    CompletableFuture<?>[] helpers =
        new CompletableFuture<?>[Math.max(0, Math.min(size, items) - 1)];
    for (int helper = 0; helper < helpers.length; helper++) {
      int thread = helper + 1;
      helpers[helper] =
          CompletableFuture.runAsync(() -> drain(thread, items, next, task), executor);
    }
    drain(0, items, next, task);
    CompletableFuture.allOf(helpers).join();
  }

  private static void drain(int thread, int items, AtomicInteger next, Task task) {
    for (int item = next.getAndIncrement(); item < items; item = next.getAndIncrement()) {
      task.run(thread, item);
    }
  }
}
