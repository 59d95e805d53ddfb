package io.causeline.simulation;

import io.causeline.engine.host.ArchiveFiles;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.WorkGuard;
import io.causeline.monitor.Exchange;
import io.causeline.monitor.Machine;
import io.causeline.monitor.Stages;
import io.causeline.monitor.checkpoint.ChainFiles;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.monitor.runaway.Lookout;
import io.causeline.monitor.runaway.WarningStore;
import io.causeline.monitor.sim.SimDisk;
import io.causeline.monitor.store.PieceStore;
import io.causeline.monitor.store.SegmentFiles;
import io.causeline.wire.Slices;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A machine that runs a monitor's real stages and engine, with its own clocks and disk. */
final class SimMonitor {
  private static final int SLICES_TOGETHER = new EngineConfig(0).slicesTogether;

  private static final long WAKE_MICROS = 4 * Timeline.MILLI;
  private static final long RAFT_TIMEOUT_MICROS = Timeline.SECOND;

  final String name;
  final Counters counters = new Counters();
  SimDisk disk = new SimDisk();
  @Nullable Jvm process;

  /** How long linking takes for one message, in which no question is answered. */
  long microsPerMessage;

  /** How long linking takes for one message, on a thread of its own. */
  long microsPerLinkedMessage;

  /** How long judging takes for one slice. */
  long microsPerSlice;

  /** How many slices it has judged while that took time. */
  long slicesJudgedSlowly;

  /** Its disk is so full that it has left the ledger. */
  boolean cannotVote;

  /** Nothing reaches its port for records, though the ledger's works. */
  boolean deafToPeers;

  /** The thread that judges keys takes no turn. */
  boolean keysStandStill;

  /** Its disk does not answer, so the thread for checkpoints takes no turn. */
  boolean checkpointsHang;

  /** Its writes wait, though it sees those of the others. */
  boolean writesHang;

  /** The engine's state cannot grow. */
  boolean outOfRoom;

  /** Stands between the engine and its guard. */
  Function<Lookout, WorkGuard> guard = lookout -> lookout;

  private final World world;
  private final Timeline timeline;
  private final long wallClockError;

  /** When it last lost its processor, if it still waits for one; otherwise 0. */
  private long stalledAt;

  SimMonitor(World world, String name) {
    this.world = world;
    this.timeline = world.timeline;
    this.name = name;
    wallClockError = world.dice.between(-20 * Timeline.MILLI, 20 * Timeline.MILLI);
  }

  /** Whether it is up and not paused. */
  boolean isCheckingLate() {
    return process != null && process.stages.partitionsCheckedLate() > 0;
  }

  boolean running() {
    return process != null && !process.paused;
  }

  void start() {
    if (process == null) {
      process = new Jvm();
      process.stages.start();
      process.exchange();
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

  /** No thread of it gets a processor for so long. Those that are at work count that as work. */
  void stall(long micros) {
    stalledAt = timeline.now();
    pause(true);
    timeline.after(
        micros,
        () -> {
          stalledAt = 0;
          if (process != null) {
            process.loops.forEach(loop -> loop.busyMicros += loop.toiling ? micros : 0);
          }
          pause(false);
        });
  }

  /** Whether the other voters count on it. They do not notice a short stall. */
  boolean staysInRaft() {
    return running() || (process != null && timeline.now() - stalledAt < RAFT_TIMEOUT_MICROS);
  }

  void recoverSpeed() {
    microsPerMessage = 0;
    microsPerSlice = 0;
  }

  /** One run of the monitor's JVM. */
  final class Jvm implements Machine {
    private final long origin = world.dice.between(0, 1_000 * Timeline.SECOND) - timeline.now();
    private final long driftPerMillion = world.dice.between(-40, 40);
    private final long startedAt = timeline.now();
    private final ArrayDeque<Runnable> whilePaused = new ArrayDeque<>();
    private final Map<String, Long> lastArrivals = new HashMap<>();
    private final List<Turns> loops = new ArrayList<>();
    final ClusterClock clock = new ClusterClock(this::monotonic);
    final SimLedger.Replica ledger = world.ledger.replica(SimMonitor.this, this::run);
    final Stages stages;
    private boolean paused;
    private long linkingMicros;
    private long linkedAt;
    private long messagesLinked;

    Jvm() {
      Peers peers = new Peers(name, world.names(), this::monotonic);
      var around = new Surroundings(this::monotonic, clock, ledger, peers, this::send, counters);
      var log =
          new PieceStore.Limits(
              16 << 10, 64 << 10, world.logBytes, world.logPieces, 30 * Timeline.SECOND);
      stages = new Stages(around, this, new Stages.Limits(log, 16 << 20, new HeapPool(192 << 20)));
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

    @Override
    public long monotonic() {
      long drift = (timeline.now() - startedAt) * driftPerMillion / Timeline.SECOND;
      return timeline.now() + origin + drift;
    }

    @Override
    public long wallClock() {
      return timeline.now() + wallClockError + world.wallClockStep;
    }

    @Override
    public Executor exchangeThread() {
      return task -> timeline.after(0, () -> run(task));
    }

    @Override
    public Executor readerThread() {
      return task -> timeline.after(world.dice.between(0, 3 * Timeline.MILLI), () -> run(task));
    }

    @Override
    public Executor compilerThread() {
      return Runnable::run;
    }

    @Override
    public Loop loop(String stage) {
      return switch (stage) {
        case "slices" ->
            new Turns(() -> stages.messages(), Long.MAX_VALUE, 1, () -> microsPerMessage);
        case "keys" ->
            new Turns(
                    () -> stages.judging().frontier(),
                    SLICES_TOGETHER,
                    Slices.MICROS,
                    () -> microsPerSlice)
                .unless(() -> keysStandStill);
        case "checkpoints" -> new Turns(() -> 0, 0, 1, () -> 0).unless(() -> checkpointsHang);
        default -> new Turns(() -> 0, 0, 1, () -> 0);
      };
    }

    @Override
    public SegmentFiles segmentFiles() {
      return disk;
    }

    @Override
    public ChainFiles chainFiles() {
      return disk;
    }

    @Override
    public WarningStore warningStore() {
      return disk;
    }

    @Override
    public ArchiveFiles archiveFiles(long cluster) {
      return disk.archive;
    }

    /** Its ledger never lacks room, so its archive is never read while it is closed. */
    @Override
    public long archivedLineage() {
      return 0;
    }

    @Override
    public EngineConfig engineConfig(boolean forKeys, Lookout lookout) {
      var config = new EngineConfig(64 << 20);
      config.guard = guard.apply(lookout);
      config.timeIsReal = true;
      config.slicesMove = true;
      config.archiving = world.archives ? config.archiving : EngineConfig.Archiving.NONE;
      config.sliceCellBytesMax = 11 << 20;
      config.recordsWorthAThread = 0;
      config.executor = this::link;
      config.searchMicros = Workload.SEARCH_MICROS;
      config.stateMemory = longs -> outOfRoom ? null : LongBuffer.allocate(longs);
      return config;
    }

    /** Here the exchange takes no time, so it cannot be starved. */
    @Override
    public void lowerPriority(boolean lower) {}

    @Override
    public long linkingMicros() {
      return linkingMicros;
    }

    @Override
    public Map<String, Long> figures() {
      return Map.of();
    }

    /** What a slice held is known only afterwards, so it is the next one that waits for it. */
    private void link(Runnable task) {
      long counted = stages.messages() - messagesLinked;
      messagesLinked += counted;
      if (microsPerLinkedMessage == 0) {
        task.run();
        return;
      }
      // A slice that is linked again is not counted again, and costs as much as an average one.
      long cost = microsPerLinkedMessage * (counted > 0 ? counted : Workload.MESSAGES_PER_SLICE);
      linkingMicros += cost;
      linkedAt = Math.max(timeline.now(), linkedAt + cost);
      timeline.at(linkedAt, () -> run(task));
    }

    private void exchange() {
      stages.tick();
      long pause = Exchange.TICK_MICROS + world.dice.between(0, Timeline.MILLI);
      timeline.after(pause, () -> run(this::exchange));
    }

    private void pause(boolean pause) {
      paused = pause;
      while (!paused && !whilePaused.isEmpty()) {
        run(whilePaused.remove());
      }
    }

    private void send(String to, Topic topic, byte[] body) {
      Jvm receiver = world.monitor(to).process;
      if (receiver == null
          || !isAlive()
          || !world.reaches(name, to)
          || world.monitor(to).deafToPeers
          || world.lostTopics.contains(topic)
          || world.dice.chance(world.lossRate)) {
        return;
      }
      // A paused receiver's socket fills up, and then all but heartbeats are dropped.
      if (receiver.whilePaused.size() > 200 && topic != Topic.HEARTBEAT) {
        return;
      }
      long arrival = lastArrivals.merge(to, timeline.now() + world.latency(), Math::max);
      timeline.at(arrival, () -> receiver.run(() -> receiver.stages.received(name, topic, body)));
    }

    /** A thread that, after each turn, spends the time that the turn's work would have taken. */
    private final class Turns implements Loop {
      private final LongSupplier work;
      private final long workPerTurnMax;
      private final long unit;
      private final LongSupplier price;
      private LongSupplier turn = () -> Timeline.SECOND;
      private BooleanSupplier standsStill = () -> false;
      private long begunAt;
      private long dueAt;
      private long generation;
      private long busyMicros;
      private boolean toiling;
      private boolean woken;

      Turns(LongSupplier work, long workPerTurnMax, long unit, LongSupplier price) {
        this.unit = unit;
        this.work = work;
        this.workPerTurnMax = workPerTurnMax;
        this.price = price;
      }

      Turns unless(BooleanSupplier stalled) {
        standsStill = stalled;
        return this;
      }

      @Override
      public void start(LongSupplier given) {
        turn = given;
        loops.add(this);
        schedule(timeline.now());
      }

      @Override
      public void wake() {
        if (!woken && !toiling && begunAt + WAKE_MICROS < dueAt) {
          schedule(begunAt + WAKE_MICROS);
        }
        woken = true;
      }

      @Override
      public long busyMicros() {
        return busyMicros;
      }

      private void schedule(long at) {
        long scheduled = ++generation;
        dueAt = at;
        timeline.at(
            Math.max(at, timeline.now() + world.dice.between(1, 200)),
            () -> run(() -> takeTurn(scheduled)));
      }

      private void takeTurn(long scheduled) {
        if (scheduled != generation) {
          return;
        }
        if (standsStill.getAsBoolean()) {
          schedule(timeline.now() + Exchange.TICK_MICROS);
          return;
        }
        begunAt = timeline.now();
        woken = false;
        toiling = true;
        long before = work.getAsLong();
        long next = begunAt + turn.getAsLong();
        long moved = work.getAsLong() - before;
        long units = moved <= 0 ? 0 : Math.max(1, (moved + unit / 2) / unit);
        long done = Math.min(workPerTurnMax, units);
        slicesJudgedSlowly += unit == Slices.MICROS && microsPerSlice > 0 ? done : 0;
        toil(done * price.getAsLong(), next);
      }

      /** It lasts only for as long as the machine is slow. */
      private void toil(long micros, long next) {
        if (micros <= 0 || price.getAsLong() == 0) {
          toiling = false;
          schedule(woken ? Math.min(next, begunAt + WAKE_MICROS) : next);
        } else {
          long part = Math.min(micros, Exchange.TICK_MICROS);
          busyMicros += part;
          timeline.after(part, () -> run(() -> toil(micros - part, next)));
        }
      }
    }
  }
}
