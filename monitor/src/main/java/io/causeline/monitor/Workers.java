package io.causeline.monitor;

import io.causeline.monitor.peer.Counters;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A monitor's threads, apart from the network's. Every failure goes to {@link Counters#bug}. */
final class Workers implements AutoCloseable {
  /**
   * The priorities at which checking runs while the exchange thread is starved. Linking is the
   * lowest, since slices that are linked and then put aside are wasted. monitor.options makes
   * priorities count.
   */
  private static final Map<String, Integer> LOWERED =
      Map.of("keys", 3, "judging", 3, "slices", 3, "archive", 3, "checkpoints", 3, "linking", 2);

  private static final Set<String> JUDGING = Set.of("keys", "judging");

  private final Counters counters;
  private final ProcessorTime judging = new ProcessorTime();
  private final List<ExecutorService> pools = new ArrayList<>();
  private final List<Thread> loops = new ArrayList<>();
  private final Map<String, BusyTime> busyByLoop = new ConcurrentHashMap<>();
  private volatile boolean closed;
  private volatile boolean priorityIsLow;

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

  /** Starts every task of checking at once. */
  Executor growingPool(String name) {
    pools.add(Executors.newCachedThreadPool(factory(name)));
    Executor usual = pools.get(pools.size() - 1);
    Executor lowered = loweredPool(name);
    // A thread that is started by a lowered one could never be raised.
    return task ->
        (priorityIsLow || Thread.currentThread().getPriority() < Thread.NORM_PRIORITY
                ? lowered
                : usual)
            .execute(task);
  }

  /** Starts every task at once, on threads that yield to all others. */
  Executor sparePool(String name) {
    pools.add(Executors.newCachedThreadPool(factory(name, Thread.MIN_PRIORITY)));
    return pools.get(pools.size() - 1);
  }

  /** The processor time that judging keys has taken so far. */
  long judgingMicros() {
    return judging.micros();
  }

  /** A line for each loop, with the time that its turns have taken, running or blocked. */
  void writeTurns(StringBuilder out) {
    busyByLoop.forEach((name, busy) -> out.append("turns " + name + " " + busy.micros() + "\n"));
  }

  void lowerPriority(boolean lower) {
    priorityIsLow = lower;
  }

  /** Only a privileged process may raise a thread again, so a low priority takes other threads. */
  private Executor loweredPool(String name) {
    pools.add(
        Executors.newCachedThreadPool(factory(name, Objects.requireNonNull(LOWERED.get(name)))));
    return pools.get(pools.size() - 1);
  }

  Machine.Loop loop(String name) {
    return new Turns(name);
  }

  private final class Turns implements Machine.Loop {
    /** Wakings that come sooner than this share a turn, and so do the messages that it sends. */
    private static final long WAKE_NANOS_MIN = 4_000_000;

    private static final long AFTER_FAILURE_MICROS = 100_000;

    private final String name;
    private final @Nullable Executor lowered;
    private final BusyTime busy = new BusyTime();
    private final AtomicBoolean woken = new AtomicBoolean();
    private volatile @Nullable Thread thread;

    Turns(String name) {
      this.name = name;
      busyByLoop.put(name, busy);
      lowered = LOWERED.containsKey(name) ? loweredPool(name) : null;
    }

    @Override
    public void start(LongSupplier turn) {
      Thread started = factory(name).newThread(() -> run(turn));
      thread = started;
      loops.add(started);
      started.start();
    }

    @Override
    public void wake() {
      if (!woken.get() && !woken.getAndSet(true)) {
        LockSupport.unpark(thread);
      }
    }

    @Override
    public long busyMicros() {
      return busy.micros();
    }

    private void run(LongSupplier turn) {
      while (!closed) {
        long began = System.nanoTime();
        woken.set(false);
        long due = began + take(turn) * 1_000;
        while (!closed) {
          long left =
              (woken.get() ? Math.min(due, began + WAKE_NANOS_MIN) : due) - System.nanoTime();
          if (left <= 0) {
            break;
          }
          LockSupport.parkNanos(left);
        }
      }
    }

    private long take(LongSupplier turn) {
      return priorityIsLow && lowered != null
          ? CompletableFuture.supplyAsync(() -> guarded(turn), lowered).join()
          : guarded(turn);
    }

    private long guarded(LongSupplier turn) {
      busy.begin();
      try {
        return turn.getAsLong();
      } catch (RuntimeException | Error e) {
        counters.bug(e);
        return AFTER_FAILURE_MICROS;
      } finally {
        busy.end();
      }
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
    return factory(name, Thread.NORM_PRIORITY);
  }

  private ThreadFactory factory(String name, int priority) {
    ThreadFactory named = new DefaultThreadFactory("causeline-" + name, true, priority);
    return task -> {
      Thread thread = named.newThread(JUDGING.contains(name) ? () -> judging.run(task) : task);
      thread.setUncaughtExceptionHandler((failed, failure) -> counters.bug(failure));
      return thread;
    };
  }
}
