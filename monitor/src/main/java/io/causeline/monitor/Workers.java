package io.causeline.monitor;

import io.causeline.monitor.peer.Counters;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A monitor's threads, apart from the network's. Every failure goes to {@link Counters#bug}. */
final class Workers implements AutoCloseable {
  private final Counters counters;
  private final List<ExecutorService> pools = new ArrayList<>();
  private final List<Thread> loops = new ArrayList<>();
  private volatile boolean closed;

  Workers(Counters counters) {
    this.counters = counters;
  }

  /** Runs every task, in order if it has one thread. */
  Executor pool(String name, int threads) {
    pools.add(Executors.newFixedThreadPool(threads, factory(name)));
    return pools.get(pools.size() - 1);
  }

  /** One thread that drops a task if so many are waiting, for work that a slow disk may hold up. */
  Executor droppingWhenBehind(String name, int waitingMax) {
    pools.add(
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(waitingMax),
            factory(name),
            new ThreadPoolExecutor.DiscardPolicy()));
    return pools.get(pools.size() - 1);
  }

  /** Runs a task once each period, and again at once for as long as it returns true. */
  void loop(String name, long periodMicros, BooleanSupplier task) {
    Thread thread =
        factory(name)
            .newThread(
                () -> {
                  while (!closed) {
                    long due = System.nanoTime() + periodMicros * 1_000;
                    if (!guarded(task)) {
                      LockSupport.parkNanos(due - System.nanoTime());
                    }
                  }
                });
    loops.add(thread);
    thread.start();
  }

  private boolean guarded(BooleanSupplier task) {
    try {
      return task.getAsBoolean();
    } catch (RuntimeException | Error e) {
      counters.bug(e);
      return false;
    }
  }

  void stopLoops() {
    closed = true;
    try {
      for (Thread loop : loops) {
        LockSupport.unpark(loop);
        loop.join(5_000);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    pools.forEach(ExecutorService::shutdown);
    try {
      for (ExecutorService pool : pools) {
        var unused = pool.awaitTermination(2, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private ThreadFactory factory(String name) {
    ThreadFactory named = new DefaultThreadFactory("causeline-" + name, true);
    return task -> {
      Thread thread = named.newThread(task);
      thread.setUncaughtExceptionHandler((failed, failure) -> counters.bug(failure));
      return thread;
    };
  }
}
