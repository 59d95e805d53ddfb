package io.causeline.monitor.sim;

import static io.causeline.monitor.sim.Timeline.MILLI;
import static io.causeline.monitor.sim.Timeline.SECOND;

import io.causeline.engine.Engine;
import io.causeline.engine.EngineConfig;
import io.causeline.monitor.check.Checker;
import io.causeline.monitor.check.Outages;
import io.causeline.monitor.check.Rulebook;
import io.causeline.monitor.check.Surroundings;
import io.causeline.monitor.intake.Exchange;
import io.causeline.monitor.intake.LogUpkeep;
import io.causeline.monitor.log.BatchLog;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.PeerMessage;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Standing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A machine that runs the real exchange, checker and engine, with its own clocks and disk. */
final class SimMonitor {
  private static final BatchLog.Limits LOG = new BatchLog.Limits(16 << 10, 64 << 10, 16 << 20);

  final String name;
  final Counters counters = new Counters();
  SimDisk disk = new SimDisk();
  @Nullable Jvm process;

  /** How long the engine takes for one message. */
  long microsPerMessage;

  /** How much longer it takes for each partition that it holds and does not shed. */
  long microsPerPartition;

  /** Its disk is so full that it has left the ledger. */
  boolean cannotVote;

  /** The engine's state cannot grow. */
  boolean outOfRoom;

  private final World world;
  private final Timeline timeline;
  private final long wallClockError;

  SimMonitor(World world, String name) {
    this.world = world;
    this.timeline = world.timeline;
    this.name = name;
    wallClockError = world.dice.between(-20 * MILLI, 20 * MILLI);
  }

  /** Whether it is up and not paused. */
  boolean running() {
    return process != null && !process.paused;
  }

  void start() {
    if (process == null) {
      process = new Jvm();
      process.begin();
    }
  }

  void kill() {
    process = null;
  }

  void pause(boolean paused) {
    if (process != null) {
      process.pause(paused);
    }
  }

  /** One run of the monitor's JVM. */
  final class Jvm {
    private final long origin = world.dice.between(0, 1_000 * SECOND) - timeline.now();
    private final long driftPerMillion = world.dice.between(-40, 40);
    private final long startedAt = timeline.now();
    final ClusterClock clock = new ClusterClock(this::monotonic);
    final SimLedger.Replica ledger = world.ledger.replica(SimMonitor.this, this::run);
    final Checker checker;
    final Exchange exchange;
    private final LogUpkeep upkeep;
    private final ArrayDeque<Runnable> whilePaused = new ArrayDeque<>();
    private final Map<String, Long> lastArrivals = new HashMap<>();
    private boolean paused;
    private @Nullable Engine engine;
    private long messagesPaidFor;

    Jvm() {
      var around =
          new Surroundings(
              // Enough for the checker to see that its turn is over. The rest is spent after it.
              () -> monotonic() + Math.min(busyMicros(), Checker.TICK_MICROS),
              clock,
              ledger,
              new Outages(ledger, clock),
              new Rulebook(Runnable::run, counters),
              openLog(),
              new Peers(name, world.names(), this::monotonic),
              this::send,
              counters);
      checker = new Checker(around, disk, this::newEngine);
      var host =
          new Exchange.Host(
              task -> timeline.after(0, () -> run(task)),
              task -> timeline.after(world.dice.between(0, 3 * MILLI), () -> run(task)),
              this::wallClock,
              Map::of);
      exchange = new Exchange(around, checker, host);
      upkeep = new LogUpkeep(around);
    }

    /** Runs a task in this process: later if it is paused, and never if it has died. */
    void run(Runnable task) {
      if (paused) {
        whilePaused.add(task);
      } else if (isAlive()) {
        task.run();
      }
    }

    boolean isAlive() {
      return equals(process);
    }

    long wallClock() {
      return timeline.now() + wallClockError + world.wallClockStep;
    }

    private void begin() {
      repeat(Exchange.TICK_MICROS, exchange::tick);
      repeat(LogUpkeep.TICK_MICROS, upkeep::tick);
      check();
    }

    private void repeat(long period, Runnable task) {
      task.run();
      timeline.after(period + world.dice.between(0, MILLI), () -> run(() -> repeat(period, task)));
    }

    private void check() {
      boolean more = checker.tick();
      long busy = busyMicros();
      messagesPaidFor = engine == null ? 0 : engine.messages();
      long pause = more ? 0 : Math.max(0, world.checkerTickMicros - busy);
      timeline.after(pause + world.dice.between(1, MILLI), () -> run(() -> toil(busy)));
    }

    /** Spends the time that the engine would have taken, for as long as the machine is slow. */
    private void toil(long micros) {
      if (micros <= 0 || microsPerMessage == 0) {
        check();
      } else {
        long part = Math.min(micros, world.checkerTickMicros);
        timeline.after(part, () -> run(() -> toil(micros - part)));
      }
    }

    private long busyMicros() {
      if (engine == null) {
        return 0;
      }
      Standing standing = checker.standing();
      long matching = microsPerPartition * Long.bitCount(standing.held() & ~standing.shed());
      return (engine.messages() - messagesPaidFor) * (microsPerMessage + matching);
    }

    private Engine newEngine() {
      var config = new EngineConfig(64 << 20);
      config.stepLogMicros = Workload.STEP_LOG_MICROS;
      config.stateMemory = longs -> outOfRoom ? null : LongBuffer.allocate(longs);
      engine = new Engine(config);
      messagesPaidFor = 0;
      return engine;
    }

    private void pause(boolean pause) {
      paused = pause;
      while (!paused && !whilePaused.isEmpty()) {
        run(whilePaused.remove());
      }
    }

    private void send(String to, PeerMessage message) {
      Jvm receiver = world.monitor(to).process;
      if (receiver == null || !world.reaches(name, to) || world.dice.chance(world.lossRate)) {
        return;
      }
      // A paused receiver's socket fills up, and then batches are dropped.
      if (receiver.whilePaused.size() > 200 && message instanceof PeerMessage.Batch) {
        return;
      }
      long arrival = lastArrivals.merge(to, timeline.now() + world.latency(), Math::max);
      timeline.at(arrival, () -> receiver.run(() -> receiver.exchange.received(name, message)));
    }

    private long monotonic() {
      return timeline.now() + origin + (timeline.now() - startedAt) * driftPerMillion / SECOND;
    }

    private BatchLog openLog() {
      try {
        return new BatchLog(disk, LOG);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
