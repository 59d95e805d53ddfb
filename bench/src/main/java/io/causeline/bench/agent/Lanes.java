package io.causeline.bench.agent;

import java.io.IOException;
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

/** Runs jobs side by side, each on cores of its own. */
final class Lanes {
  static final int LOCAL_CORES = 4;
  static final int REMOTE_CORES = 6;

  private static final int MACHINE_CORES = Runtime.getRuntime().availableProcessors();

  @Option(names = "--cores", description = "How many of the machine's cores to run on.")
  int budget = MACHINE_CORES - 2;

  interface Job<T> {
    T run(Jvm.Cores cores) throws Exception;
  }

  /** Uses the last cores, which leaves the first to this process and the kernel. */
  <T> List<T> run(int width, List<Job<T>> jobs)
      throws IOException, InterruptedException, ExecutionException {
    int count = Math.min(budget, MACHINE_CORES) / width;
    if (count < 1) {
      throw new IllegalArgumentException("a run needs " + width + " cores; see --cores");
    }
    keepTo(new Jvm.Cores(0, Math.max(1, MACHINE_CORES - count * width)));
    BlockingQueue<Jvm.Cores> free = new LinkedBlockingQueue<>();
    for (int lane = 1; lane <= count; lane++) {
      free.add(new Jvm.Cores(MACHINE_CORES - lane * width, width));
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

  /** Linux would wake the stand-in for the monitors on the core of the agent that writes to it. */
  private static void keepTo(Jvm.Cores cores) throws IOException, InterruptedException {
    String self = String.valueOf(ProcessHandle.current().pid());
    Process taskset =
        new ProcessBuilder("taskset", "-a", "-p", "-c", cores.toString(), self)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (taskset.waitFor() != 0) {
      throw new IOException("cannot keep this process to cores " + cores);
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
