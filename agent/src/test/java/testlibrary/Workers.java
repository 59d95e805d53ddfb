package testlibrary;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/** A library that the agent does not know, and that has threads and tasks of its own. */
public final class Workers {
  private Workers() {}

  public static void start(Runnable work) {
    new Thread(work).start();
  }

  public static Runnable wrap(Runnable work) {
    return () -> work.run();
  }

  public static void runAll(List<Runnable> steps) {
    for (Runnable step : steps) {
      step.run();
    }
  }

  /** A task that gives the handler whatever waits in the queue. */
  public static Runnable drain(Queue<String> jobs, Consumer<String> handler) {
    return () -> jobs.forEach(handler);
  }

  /** A task that is made for one call, as a database's driver makes them. */
  public static Runnable answer(CompletableFuture<String> result) {
    return () -> result.complete("row");
  }

  /** Gives each task to the pool inside a wrapper, as a library for metrics does. */
  public record Timed(Executor pool) implements Executor {
    @Override
    public void execute(Runnable task) {
      var unused = submit(task);
    }

    public Future<?> submit(Runnable task) {
      FutureTask<String> future = new FutureTask<>(wrap(task), "");
      pool.execute(future);
      return future;
    }
  }

  /** Queues its tasks, and runs them inside one of its own. */
  public static final class Serial implements Executor {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    public void runOn(Executor pool) {
      pool.execute(() -> tasks.forEach(Runnable::run));
    }
  }
}
