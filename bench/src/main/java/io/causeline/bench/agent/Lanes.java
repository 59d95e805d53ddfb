package io.causeline.bench.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import picocli.CommandLine.Option;

/** Runs jobs side by side, each on four cores of its own. */
final class Lanes {
  private static final int WIDTH = 4;

  @Option(names = "--lanes", description = "How many runs at once. Each takes four cores.")
  int count = Math.max(1, (Runtime.getRuntime().availableProcessors() - 2) / WIDTH);

  interface Job<T> {
    T run(Jvm.Cores cores) throws Exception;
  }

  /** Uses the last cores, which leaves the first to this process and the kernel. */
  <T> List<T> run(List<Job<T>> jobs) throws InterruptedException, ExecutionException {
    int cores = Runtime.getRuntime().availableProcessors();
    if (count < 1 || count * WIDTH > cores) {
      throw new IllegalArgumentException(count + " lanes do not fit on " + cores + " cores");
    }
    BlockingQueue<Jvm.Cores> free = new LinkedBlockingQueue<>();
    for (int lane = 1; lane <= count; lane++) {
      free.add(new Jvm.Cores(cores - lane * WIDTH, WIDTH));
    }
    ExecutorService threads = Executors.newFixedThreadPool(count);
    try {
      List<T> results = new ArrayList<>();
      for (Future<T> result : threads.invokeAll(jobs.stream().map(job -> on(free, job)).toList())) {
        results.add(result.get());
      }
      return results;
    } finally {
      threads.shutdown();
    }
  }

  private static <T> Callable<T> on(BlockingQueue<Jvm.Cores> free, Job<T> job) {
    return () -> {
      Jvm.Cores lane = free.take();
      try {
        return job.run(lane);
      } finally {
        free.add(lane);
      }
    };
  }
}
