package io.causeline.simulator;

import io.causeline.truth.Schema;
import io.causeline.truth.TruthClock;
import io.causeline.truth.TruthLog;
import io.causeline.wire.CapturePlan;
import io.causeline.workload.Load;
import io.causeline.workload.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Phaser;
import java.util.function.Consumer;

/**
 * The simulated nodes on a simulated clock, with no sockets. A seed and a number of threads give
 * the same batches every time, at any rate, so that engines and monitors can be timed on them.
 */
public final class VirtualRun {
  public static final long START_MICROS = 1_800_000_000_000_000L;

  /** Where each node writes. */
  interface Output {
    Consumer<byte[]> batches(int node);

    default TruthLog truth(int node, Schema schema, TruthClock clock) {
      return TruthLog.inMemory(node, Node.name(node), schema, clock);
    }
  }

  private final List<VirtualWorker> workers = new ArrayList<>();
  private long rounds;

  /** A run on the caller's thread. The monitors know node {@code n} as {@code n + 1}. */
  public VirtualRun(
      long seed, int nodeCount, Load load, CapturePlan plan, Consumer<byte[]> batches) {
    this(
        Settings.faultless(seed, nodeCount, World.referenceActors(load.rate()), load, 1),
        plan,
        node -> batches);
  }

  VirtualRun(Settings settings, CapturePlan plan, Output output) {
    for (int worker = 0; worker < settings.workers().size(); worker++) {
      workers.add(new VirtualWorker(settings, worker, plan, output));
    }
  }

  List<VirtualWorker> workers() {
    return workers;
  }

  /**
   * Makes hops slower by this much on average, as on busy machines. Each node has a delay of its
   * own, so its messages keep their order. Call it before the run begins.
   */
  public VirtualRun withHopDelay(int millis) {
    workers.forEach(worker -> worker.delayHops(millis));
    return this;
  }

  /** Every 10 s, a seventh of the nodes takes no message for so long, and then catches up. */
  public VirtualRun withStalls(int millis) {
    workers.forEach(worker -> worker.stallFor(millis));
    return this;
  }

  /** The clocks stay right, but are only known to be so within this error. */
  public VirtualRun withClockError(int micros) {
    workers.forEach(worker -> worker.stateClockError(micros));
    return this;
  }

  /** Runs on to this second, counted from the start of any ramp. */
  public void runTo(double seconds) {
    long count = Math.max(0, (long) Math.ceil(seconds * 1e6 / VirtualWorker.ROUND_MICROS) - rounds);
    rounds += count;
    Phaser barrier = new Phaser(workers.size());
    List<CompletableFuture<Void>> others = new ArrayList<>();
    for (VirtualWorker worker : workers.subList(1, workers.size())) {
      others.add(
          CompletableFuture.runAsync(
              () -> run(worker, count, barrier), task -> new Thread(task, "simulator").start()));
    }
    run(workers.get(0), count, barrier);
    try {
      others.forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void run(VirtualWorker worker, long count, Phaser barrier) {
    try {
      for (long left = count; left > 0 && !barrier.isTerminated(); left--) {
        worker.runRound(workers);
        barrier.arriveAndAwaitAdvance();
      }
    } finally {
      // If this worker has failed, the others must not wait for it.
      barrier.forceTermination();
    }
  }
}
