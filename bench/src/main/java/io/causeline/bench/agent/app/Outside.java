package io.causeline.bench.agent.app;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.pekko.actor.ActorRef;

/** Work that touches no actor, in a JVM that has an actor system. */
public final class Outside implements Workload {
  private static final int UNITS = 50_000;

  /** What each unit is. */
  public enum Unit {
    /** An empty task, given to a pool of one thread and then waited for. */
    TASK,
    /** The same, from a thread that has sent a message, which each task must come after. */
    TASK_AFTER_SEND,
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
  }

  @Override
  public int units() {
    return UNITS;
  }

  @Override
  public void spurt(Runnable ended) throws Exception {
    if (unit == Unit.READ) {
      for (CompletableFuture<Integer> future : complete) {
        sum += future.join();
      }
    } else {
      runTasks();
    }
    ended.run();
  }

  private void runTasks() throws Exception {
    if (unit == Unit.TASK_AFTER_SEND) {
      actor.tell((Runnable) () -> {}, ActorRef.noSender());
    }
    List<Future<Integer>> results = new ArrayList<>(UNITS);
    for (int i = 0; i < UNITS; i++) {
      results.add(pool.submit(() -> 1));
    }
    for (Future<Integer> result : results) {
      sum += result.get();
    }
  }
}
