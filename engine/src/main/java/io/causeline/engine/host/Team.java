package io.causeline.engine.host;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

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

  /** On busy cores a helper may start only after all is done. It is then not waited for. */
  public void forEach(int items, Task task) {
    AtomicInteger next = new AtomicInteger();
    AtomicIntegerArray claimed = new AtomicIntegerArray(size);
    List<CompletableFuture<Void>> helpers = new ArrayList<>();
    CompletableFuture<Void> started = CompletableFuture.completedFuture(null);
    try {
      for (int helper = 1; helper < Math.min(size, items); helper++) {
        int thread = helper;
        Runnable help =
            () -> {
              if (claimed.compareAndSet(thread, 0, 1)) {
                drain(thread, items, next, task);
              }
            };
        helpers.add(CompletableFuture.runAsync(help, executor));
      }
      drain(0, items, next, task);
    } finally {
      for (int thread = 1; thread <= helpers.size(); thread++) {
        if (!claimed.compareAndSet(thread, 0, 1)) {
          started = CompletableFuture.allOf(started, helpers.get(thread - 1));
        }
      }
      // After a failure the engine's memory goes to the next engine, so no thread may still use it.
      started.exceptionally(failure -> null).join();
    }
    started.join();
  }

  private static void drain(int thread, int items, AtomicInteger next, Task task) {
    for (int item = next.getAndIncrement(); item < items; item = next.getAndIncrement()) {
      task.run(thread, item);
    }
  }
}
