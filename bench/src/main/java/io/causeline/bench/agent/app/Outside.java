package io.causeline.bench.agent.app;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.apache.pekko.actor.ActorRef;

/** Work that touches no actor, in a JVM that has an actor system. */
public final class Outside implements Workload {
  private static final int UNITS = 50_000;
  private static final int ROUND_TRIPS = 1_000;

  /** What each unit is. */
  public enum Unit {
    /** An empty task that is given to a pool of one thread, and waited for before the next. */
    TASK,
    /** The same, from a thread that has sent a message, which each task must come after. */
    TASK_AFTER_SEND,
    /** As {@link #TASK}, but all are queued, then all run, then all are read. No thread waits. */
    QUEUED_TASK,
    /** The same for a lambda that is executed, and has no future. */
    QUEUED_RUNNABLE,
    /** The read of a future that another thread has completed. */
    READ
  }

  private final ActorRef actor = Systems.runner(Systems.withOneThread());
  private final ExecutorService pool = Executors.newFixedThreadPool(1);
  private final List<CompletableFuture<Integer>> complete = new ArrayList<>();
  private final Unit unit;

  /** Keeps the compiler from dropping the reads. */
  long sum;

  public Outside(Unit unit) {
    this.unit = unit;
    for (int i = 0; unit == Unit.READ && i < UNITS; i++) {
      complete.add(CompletableFuture.supplyAsync(() -> 1, pool));
    }
    complete.forEach(CompletableFuture::join);
    // The reads should not depend on what garbage lies between the futures.
    System.gc();
  }

  @Override
  public int units() {
    return unit == Unit.TASK || unit == Unit.TASK_AFTER_SEND ? ROUND_TRIPS : UNITS;
  }

  @Override
  public void spurt(Runnable ended) throws Exception {
    switch (unit) {
      case TASK, TASK_AFTER_SEND -> runOneByOne();
      case QUEUED_TASK -> runQueued();
      case QUEUED_RUNNABLE -> executeQueued();
      case READ -> complete.forEach(future -> sum += future.join());
    }
    ended.run();
  }

  private void runOneByOne() throws Exception {
    if (unit == Unit.TASK_AFTER_SEND) {
      actor.tell((Runnable) () -> {}, ActorRef.noSender());
    }
    for (int i = 0; i < ROUND_TRIPS; i++) {
      sum += pool.submit(() -> 1).get();
    }
  }

  private void executeQueued() throws Exception {
    Semaphore queued = new Semaphore(0);
    pool.execute(queued::acquireUninterruptibly);
    for (int i = 0; i < UNITS; i++) {
      int number = i;
      pool.execute(() -> sum += number);
    }
    queued.release();
    pool.submit(() -> 1).get();
  }

  private void runQueued() throws Exception {
    Semaphore queued = new Semaphore(0);
    pool.execute(queued::acquireUninterruptibly);
    List<Future<Integer>> results = new ArrayList<>(UNITS);
    for (int i = 0; i < UNITS; i++) {
      results.add(pool.submit(() -> 1));
    }
    queued.release();
    results.get(UNITS - 1).get();
    for (Future<Integer> result : results) {
      sum += result.get();
    }
  }
}
