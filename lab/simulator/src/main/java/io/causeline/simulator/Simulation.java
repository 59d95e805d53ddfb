package io.causeline.simulator;

import io.causeline.recorder.RecorderConfig;
import io.causeline.truth.TruthClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Runs this process's part of a simulated actor cluster. */
public final class Simulation {
  /**
   * What is particular to one process.
   *
   * @param firstWorker the first of the {@code workers} that it runs, counted in {@link Settings}
   * @param truth the folder for the ground-truth logs
   * @param recorder the recorder's settings for a node of the given name
   * @param slowLinks by node, the milliseconds that a round trip to the monitors takes more
   */
  public record Host(
      int firstWorker,
      int workers,
      Path truth,
      Function<String, RecorderConfig> recorder,
      Map<Integer, Integer> slowLinks,
      TruthClock clock,
      Fleet fleet) {
    public Host(
        int firstWorker,
        int workers,
        Path truth,
        Function<String, RecorderConfig> recorder,
        TruthClock clock,
        Fleet fleet) {
      this(firstWorker, workers, truth, recorder, Map.of(), clock, fleet);
    }
  }

  /** How long a process waits for the others to start. */
  public static final Duration START_LIMIT = Duration.ofMinutes(5);

  private Simulation() {}

  /** Stands for the addresses of a simulation that has one process, which opens no port. */
  public static List<InetSocketAddress> oneProcess(int workers) {
    return Collections.nCopies(workers, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  /** Returns when every process has finished or died, with the figures of those that finished. */
  public static Figures run(Settings settings, Host host) throws IOException, InterruptedException {
    var siblings = new Siblings(host.workers());
    ExecutorService threads = Executors.newFixedThreadPool(host.workers(), Simulation::daemon);
    try {
      CompletionService<Figures> results = new ExecutorCompletionService<>(threads);
      for (int i = 0; i < host.workers(); i++) {
        int worker = host.firstWorker() + i;
        var unused = results.submit(() -> new Worker(settings, worker, host, siblings).call());
      }
      Figures figures = results.take().get();
      for (int i = 1; i < host.workers(); i++) {
        figures.add(results.take().get());
      }
      return figures;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UncheckedIOException unchecked) {
        throw unchecked.getCause();
      } else if (e.getCause() instanceof IOException
          || e.getCause() instanceof IllegalArgumentException) {
        throw new IOException(e.getCause().getMessage(), e);
      }
      throw new IllegalStateException(e);
    } finally {
      threads.shutdownNow();
    }
  }

  private static Thread daemon(Runnable task) {
    Thread thread = new Thread(task, "simulator");
    thread.setDaemon(true);
    return thread;
  }
}
