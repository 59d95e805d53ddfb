package io.causeline.simulator;

import io.causeline.recorder.MemoryNode;
import io.causeline.truth.TruthLog;
import io.causeline.wire.CapturePlan;
import io.causeline.workload.FreightTruth;
import io.causeline.workload.Generator;
import io.causeline.workload.Kind;
import io.causeline.workload.Load;
import io.causeline.workload.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The simulated nodes on one thread and a simulated clock, with no sockets. A seed gives the same
 * batches every time, at any rate, so that engines can be timed on them.
 */
public final class VirtualRun implements Node.Network {
  public static final long START_MICROS = 1_800_000_000_000_000L;

  /** Each message takes one round, as it takes about a millisecond between real workers. */
  private static final long ROUND_MICROS = 1_000;

  private static final int ROUNDS_PER_BATCH = 100;
  private static final int RING_RECORDS = 1 << 15;

  private record Timer(long dueMicros, long turn, Runnable task) {}

  private final Placement placement;
  private final Generator generator;
  private final List<MemoryNode> recorders = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final Queue<Envelope> inbox = new ArrayDeque<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueMicros).thenComparingLong(Timer::turn));
  private final List<Queue<Envelope>> delayed = new ArrayList<>();
  private long rounds;
  private long turns;
  private long now = START_MICROS;

  /** The monitors know node {@code n} as {@code n + 1}. */
  public VirtualRun(
      long seed, int nodeCount, Load load, CapturePlan plan, Consumer<byte[]> batches) {
    World world = new World(seed, load, World.referenceActors(load.rate()));
    placement = new Placement(nodeCount, load);
    generator = new Generator(world, load, 0, 1);
    Figures figures = new Figures(load);
    for (int number = 0; number < nodeCount; number++) {
      MemoryNode recorder =
          new MemoryNode(number + 1, plan, RING_RECORDS, () -> now * 1_000, batches);
      TruthLog truth = TruthLog.inMemory(number, "sim-" + number, FreightTruth.SCHEMA, () -> now);
      recorders.add(recorder);
      nodes.add(new Node(number, world, recorder.recorder(), truth, this, figures));
    }
  }

  /**
   * Makes hops slower by this much on average, as on busy machines. Each node has a delay of its
   * own, so its messages keep their order. Call it before the run begins.
   */
  public VirtualRun withHopDelay(int millis) {
    while (delayed.size() < 2 * millis) {
      delayed.add(new ArrayDeque<>());
    }
    return this;
  }

  /** Runs on to this second. */
  public void runTo(double seconds) {
    while (rounds * ROUND_MICROS < seconds * 1e6) {
      long began = now;
      while (!timers.isEmpty() && timers.element().dueMicros() <= now) {
        timers.remove().task().run();
      }
      generator.advanceTo(
          (now - START_MICROS) / 1e6,
          Integer.MAX_VALUE,
          (key, message) -> nodes.get(Math.floorMod(World.mix(key), nodes.size())).inject(message));
      if (!delayed.isEmpty()) {
        inbox.addAll(delayedBy(0));
        delayedBy(0).clear();
      }
      int due = inbox.size();
      for (int at = 0; at < due; at++) {
        now = began + at * ROUND_MICROS / due;
        Envelope envelope = inbox.remove();
        nodes.get(envelope.node()).deliver(envelope);
      }
      now = began + ROUND_MICROS;
      if (++rounds % ROUNDS_PER_BATCH == 0) {
        for (MemoryNode recorder : recorders) {
          recorder.setClock();
          recorder.flushWholeSlices();
        }
      }
    }
  }

  @Override
  public int locate(Kind kind, long id) {
    return placement.nodeOf(kind, id);
  }

  @Override
  public void post(Envelope envelope) {
    if (delayed.isEmpty()) {
      inbox.add(envelope);
    } else {
      delayedBy(1 + Math.floorMod(World.mix(envelope.node()), delayed.size())).add(envelope);
    }
  }

  private Queue<Envelope> delayedBy(int moreRounds) {
    return delayed.get((int) ((rounds + moreRounds) % delayed.size()));
  }

  @Override
  public void after(long delayMs, Runnable task) {
    timers.add(new Timer(now + delayMs * 1_000, turns++, task));
  }
}
