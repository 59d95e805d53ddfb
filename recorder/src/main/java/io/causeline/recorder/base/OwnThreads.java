package io.causeline.recorder.base;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.CountDownLatch;

/** The agent's own threads, and their waits. */
public final class OwnThreads {
  private OwnThreads() {}

  /**
   * It is in the JVM's own group, since a launcher may wait for all threads of the application's.
   */
  public static Thread daemon(Runnable task, String name) {
    return Privileged.get(() -> newDaemon(task, name));
  }

  private static Thread newDaemon(Runnable task, String name) {
    ThreadGroup top = Thread.currentThread().getThreadGroup();
    while (top.getParent() != null) {
      top = top.getParent();
    }
    Thread thread = new Thread(top, task, name, 0, false);
    thread.setContextClassLoader(null);
    thread.setDaemon(true);
    return thread;
  }

  @SuppressWarnings("CheckReturnValue") // Callers go on either way.
  public static void await(CountDownLatch latch, long deadline) {
    try {
      latch.await(deadline - System.nanoTime(), NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
