package io.causeline.engine.trial;

import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;

/** Runs an engine's tasks on other threads, and tells its driver when one has ended. */
final class Helpers implements Executor, AutoCloseable {
  private final Executor threads;
  private int running;
  private boolean anyHasEnded;

  Helpers(Executor threads) {
    this.threads = threads;
  }

  @Override
  public synchronized void execute(Runnable task) {
    threads.execute(
        () -> {
          try {
            task.run();
          } finally {
            end();
          }
        });
    running++;
  }

  private synchronized void end() {
    running--;
    anyHasEnded = true;
    notifyAll();
  }

  /** Waits until a task has ended since the last call. Returns false if none has, or will. */
  synchronized boolean awaitAny() {
    try {
      while (running > 0 && !anyHasEnded) {
        wait();
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
    boolean any = anyHasEnded;
    anyHasEnded = false;
    return any;
  }

  /** Waits for all tasks, whatever happens, since their scratch files go next. */
  @Override
  public synchronized void close() {
    boolean isStopping = false;
    while (running > 0) {
      try {
        wait();
      } catch (InterruptedException stopping) {
        isStopping = true;
      }
    }
    if (isStopping) {
      Thread.currentThread().interrupt();
    }
  }
}
