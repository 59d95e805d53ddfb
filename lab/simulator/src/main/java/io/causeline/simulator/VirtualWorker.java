package io.causeline.simulator;

import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Slices;
import io.causeline.workload.FreightTruth;
import io.causeline.workload.Generator;
import io.causeline.workload.Kind;
import io.causeline.workload.World;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Some nodes of a {@link VirtualRun} and their share of the load. One thread runs it. */
final class VirtualWorker implements Node.Network {
  /** Each message takes one round, as it takes about a millisecond between real workers. */
  static final long ROUND_MICROS = 1_000;

  /** Often enough that one node can take two million messages a second. */
  private static final int ROUNDS_PER_DRAIN = 10;

  private static final int RING_RECORDS = 1 << 15;

  /** Each such period, another of so many parts of the nodes stalls. */
  private static final long STALL_PERIOD_MICROS = 10_000_000;

  private static final int STALLING_PARTS = 7;

  private record Timer(long dueMicros, long turn, Runnable task) {}

  private final Settings settings;
  private final int self;
  private final Placement placement;
  private final Generator generator;
  private final Figures figures;
  private final List<MemoryNode> recorders = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueMicros).thenComparingLong(Timer::turn));

  /** Two for each worker: one is filled in this round, while that worker empties the other. */
  private final List<List<Envelope>> outboxes = new ArrayList<>();

  private final List<Envelope> inbox = new ArrayList<>();
  private final List<Queue<Envelope>> delayed = new ArrayList<>();
  private long stallMicros;
  private int clockErrorMicros;
  private long rounds;
  private long turns;
  private long now = VirtualRun.START_MICROS;
  private long busyAt = now;

  VirtualWorker(Settings settings, int self, CapturePlan plan, VirtualRun.Output output) {
    this.settings = settings;
    this.self = self;
    int workers = settings.workers().size();
    World world = new World(settings.seed(), settings.load(), settings.actors());
    placement = new Placement(settings.nodes(), settings.load());
    generator = new Generator(world, settings.load(), self, workers);
    figures = new Figures(settings.load());
    for (int number = self; number < settings.nodes(); number += workers) {
      var recorder =
          new MemoryNode(number + 1, plan, RING_RECORDS, () -> now * 1_000, output.batches(number));
      var truth = output.truth(number, FreightTruth.schema(settings.load()), () -> now);
      recorders.add(recorder);
      nodes.add(new Node(number, world, recorder.recorder(), truth, this, figures));
    }
    while (outboxes.size() < 2 * workers) {
      outboxes.add(new ArrayList<>());
    }
  }

  List<Node> nodes() {
    return nodes;
  }

  long messages() {
    return figures.messages();
  }

  /** Whether it has nothing left to do, and nothing that it sent is on its way. */
  boolean isDone() {
    return generator.isDone()
        && timers.isEmpty()
        && now - busyAt > (2 + delayed.size()) * ROUND_MICROS;
  }

  void delayHops(int millis) {
    while (delayed.size() < 2 * millis) {
      delayed.add(new ArrayDeque<>());
    }
  }

  void stallFor(int millis) {
    stallMicros = 1_000L * millis;
  }

  void stateClockError(int micros) {
    clockErrorMicros = micros;
  }

  /** Lets time pass before the load begins. */
  void idle(long micros) {
    now += micros;
    drain();
  }

  /** Every worker must have finished the last round before any begins the next. */
  void runRound(List<VirtualWorker> all) {
    long began = now;
    for (VirtualWorker other : all) {
      List<Envelope> sent = other.outbox(self, rounds - 1);
      inbox.addAll(sent);
      sent.clear();
    }
    while (!timers.isEmpty() && timers.element().dueMicros() <= now) {
      timers.remove().task().run();
    }
    generator.advanceTo(
        rounds * ROUND_MICROS / 1e6 - settings.load().rampSeconds(),
        Integer.MAX_VALUE,
        (key, message) -> nodes.get(Math.floorMod(World.mix(key), nodes.size())).inject(message));
    while (!delayed.isEmpty() && !delayedBy(0).isEmpty()) {
      send(delayedBy(0).remove());
    }
    inbox.addAll(outbox(self, rounds));
    outbox(self, rounds).clear();
    for (int at = 0; at < inbox.size(); at++) {
      now = began + at * ROUND_MICROS / inbox.size();
      Envelope envelope = inbox.get(at);
      nodes.get(envelope.node() / all.size()).deliver(envelope);
    }
    inbox.clear();
    now = began + ROUND_MICROS;
    if (++rounds % ROUNDS_PER_DRAIN == 0) {
      drain();
    }
  }

  private void drain() {
    for (MemoryNode recorder : recorders) {
      if (now % Slices.MICROS == 0) {
        recorder.setClock(clockErrorMicros);
      }
      recorder.flushWholeSlices();
    }
  }

  /** Lets every node exit cleanly. */
  void close() throws IOException {
    for (Node node : nodes) {
      node.closeTruth();
      node.recorder().close();
    }
  }

  @Override
  public int locate(Kind kind, long id) {
    return placement.nodeOf(kind, id);
  }

  @Override
  public void post(Envelope envelope) {
    busyAt = now;
    long stalledUntil = stalledUntil(envelope.node());
    if (stalledUntil > now) {
      timers.add(new Timer(stalledUntil, turns++, () -> send(envelope)));
    } else if (delayed.isEmpty()) {
      send(envelope);
    } else {
      delayedBy(1 + Math.floorMod(World.mix(envelope.node()), delayed.size())).add(envelope);
    }
  }

  /** A node that has stalled catches up at three times the rate at which its messages come. */
  private long stalledUntil(int node) {
    long period = (now - VirtualRun.START_MICROS) / STALL_PERIOD_MICROS;
    long since = (now - VirtualRun.START_MICROS) % STALL_PERIOD_MICROS;
    boolean stalls = stallMicros > 0 && period > 0 && (node + period) % STALLING_PARTS == 0;
    return stalls ? now - since + stallMicros + since / 3 : 0;
  }

  private void send(Envelope envelope) {
    outbox(settings.workerOf(envelope.node()), rounds).add(envelope);
  }

  private List<Envelope> outbox(int worker, long round) {
    return outboxes.get(2 * worker + (int) (round & 1));
  }

  private Queue<Envelope> delayedBy(int moreRounds) {
    return delayed.get((int) ((rounds + moreRounds) % delayed.size()));
  }

  @Override
  public void after(long delayMs, Runnable task) {
    timers.add(new Timer(now + delayMs * 1_000, turns++, task));
  }
}
