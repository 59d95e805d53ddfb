package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;

import io.causeline.monitor.intake.AgentLink;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.SimBatches;
import io.causeline.wire.Slices;
import io.causeline.wire.batch.FinishedBatch;
import io.causeline.wire.protocol.AgentMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An application node: the real recorder, behind a model of the agent's spool and failover. */
final class SimAgent {
  private static final long BATCH_MICROS = 100 * MILLI;
  private static final long PATIENCE = 1_500 * MILLI;

  final String name;

  /** How many batches the spool keeps before it drops the oldest. */
  int spoolBatches = 600;

  boolean cutOff;

  /** If not 0, its link is so slow that each batch takes this long. */
  long microsPerBatch;

  /** How long it ran before it joined. */
  long unheardMicros;

  /** What its next batches state at least. */
  int clockError;

  /** Whether it is killed as it joins, and ended at once by a finder of its files. */
  boolean diesOnJoining;

  /** It takes no part in the workload, and says that it has no peers. */
  boolean isBystander;

  private final World world;
  private final Timeline timeline;
  private final long token;
  private final List<byte[]> spool = new ArrayList<>();
  private int oldest;
  private int planVersion = 1;
  private int node;
  private long joinedAt;
  private long skew;
  private long heldUntil;
  private long linkFreeAt;
  private @Nullable MemoryNode memory;
  private @Nullable Connection connection;
  private int monitorIndex;
  private long acked = -1;
  private boolean exiting;
  private boolean dead;

  SimAgent(World world, String name) {
    this.world = world;
    this.timeline = world.timeline;
    this.name = name;
    token = world.dice.between(1, Long.MAX_VALUE);
    monitorIndex = world.dice.below(world.monitors.size());
    timeline.every(BATCH_MICROS, this::work);
  }

  /** Whether its application is at work. */
  boolean running() {
    return memory != null && !exiting && !dead;
  }

  /** Whether it sends to this monitor. */
  boolean isAt(SimMonitor monitor) {
    return connection != null
        && !connection.broken
        && connection.cursor >= 0
        && connection.process.equals(monitor.process);
  }

  Recorder recorder() {
    return Objects.requireNonNull(memory).recorder();
  }

  /** The node's idea of cluster time. */
  long clock() {
    return Math.max(joinedAt + 1, timeline.now() + skew);
  }

  /** It runs on and stays connected, and sends what it has recorded only afterwards. */
  void holdBatchesFor(long micros) {
    heldUntil = timeline.now() + micros;
  }

  void kill() {
    dead = true;
  }

  /** Its machine lives on, and so closes the connection. */
  void killProcess() {
    kill();
    if (connection != null) {
      connection.hangUp();
    }
  }

  void exit() {
    if (running()) {
      recorder().close();
      exiting = true;
    }
  }

  private boolean work() {
    if (memory != null && running()) {
      memory.flushWholeSlices();
    }
    oldest = Math.max(oldest, spool.size() - spoolBatches);
    if (dead) {
      return false;
    }
    if (connection == null || connection.broken || timeline.now() - connection.heardAt > PATIENCE) {
      moveOn();
    } else {
      connection.transmit();
    }
    return true;
  }

  private void store(byte[] made) {
    byte[] batch = clockError == 0 ? made : FinishedBatch.withClockError(made, clockError);
    boolean says = spool.isEmpty() && unheardMicros > 0;
    spool.add(says ? SimBatches.afterRunningUnheard(batch, unheardMicros) : batch);
  }

  private void moveOn() {
    if (connection != null) {
      connection.hangUp();
    }
    monitorIndex = (monitorIndex + 1) % world.monitors.size();
    SimMonitor.Jvm process = world.monitors.get(monitorIndex).process;
    connection = process == null ? null : new Connection(process);
    if (connection != null) {
      connection.toMonitor(
          new AgentMessage.Hello(
              name, token, node == 0 ? 0 : 1, node, oldest, 0, unheardMicros, 0, 0));
    }
  }

  /** Like TCP: in order, and once something is lost nothing more arrives. */
  private final class Connection implements AgentLink {
    final SimMonitor.Jvm process;
    long heardAt = timeline.now();
    boolean broken;
    private boolean stalled;
    private long cursor = -1;
    private long lastUp;
    private long lastDown;
    private byte @Nullable [] plan;

    Connection(SimMonitor.Jvm process) {
      this.process = process;
    }

    @Override
    public void send(AgentMessage... messages) {
      down(() -> List.of(messages).forEach(this::received));
    }

    @Override
    public void setPaused(boolean paused) {
      throw new AssertionError("the load is too small to fill a relay");
    }

    @Override
    public void close() {
      down(() -> broken = true);
    }

    void transmit() {
      broken |= !process.isAlive();
      boolean awaitsEndOfRound =
          process.ledger.hasLongRounds && Slices.of(timeline.now()) % Slices.IN_A_LONG_ROUND != 0;
      if (awaitsEndOfRound) {
        return;
      } else if (timeline.now() < heldUntil) {
        heardAt = timeline.now();
        return;
      }
      for (cursor = cursor < 0 ? -1 : Math.max(cursor, oldest);
          cursor >= 0 && cursor < spool.size() && linkFreeAt <= timeline.now();
          cursor++) {
        linkFreeAt = Math.max(linkFreeAt, timeline.now() - BATCH_MICROS) + microsPerBatch;
        toMonitor(new AgentMessage.Batch(spool.get((int) cursor)));
      }
      if (exiting && cursor >= 0 && acked == spool.size() - 1) {
        long watermark = BatchHeader.read(spool.get((int) acked)).watermark();
        toMonitor(new AgentMessage.Goodbye(acked, true, watermark));
        dead = true;
      }
    }

    void toMonitor(AgentMessage message) {
      up(() -> process.stages.intake().received(this, message));
    }

    void hangUp() {
      up(() -> process.stages.intake().closed(this));
      broken = true;
    }

    private void received(AgentMessage message) {
      if (message instanceof AgentMessage.Welcome welcome) {
        node = welcome.node();
        joinedAt = welcome.joinedAt();
        cursor = Math.min(welcome.nextBatch(), spool.size());
        heardAt = timeline.now();
        if (diesOnJoining) {
          toMonitor(new AgentMessage.Goodbye(-1, false, joinedAt + MILLI));
          kill();
        }
      } else if (message instanceof AgentMessage.Plan planned && memory == null) {
        plan = planned.plan();
        toMonitor(new AgentMessage.Ping(0));
      } else if (message instanceof AgentMessage.Plan planned && memory != null) {
        use(memory, CapturePlan.decode(planned.plan()));
      } else if (message instanceof AgentMessage.Pong pong && memory == null && plan != null) {
        skew = pong.time() - timeline.now() + world.dice.between(-2 * MILLI, 2 * MILLI);
        memory =
            new MemoryNode(
                node, CapturePlan.decode(plan), 1 << 12, this::nanos, SimAgent.this::store);
        if (isBystander) {
          memory.recorder().watchesPeers();
        }
      } else if (message instanceof AgentMessage.Ack ack) {
        acked = Math.max(acked, Math.min(ack.batch(), spool.size() - 1));
        heardAt = timeline.now();
      } else if (message instanceof AgentMessage.Resend resend) {
        cursor = Math.min(cursor, resend.fromBatch());
      } else if (message instanceof AgentMessage.Refused refused) {
        if (refused.reason() == AgentMessage.Reason.REJECTED) {
          throw new AssertionError(name + " was rejected: " + refused.detail());
        }
        if (exiting
            && refused.detail().equals("this node has ended")
            && world.ledger.hasExited(node)) {
          throw new AssertionError(name + " was disowned as it exited");
        }
        dead |= refused.reason() == AgentMessage.Reason.UNKNOWN_NODE;
      }
    }

    private void use(MemoryNode recording, CapturePlan next) {
      if (next.version() > planVersion) {
        planVersion = next.version();
        recording.use(next, false);
      }
    }

    private long nanos() {
      return clock() * 1_000;
    }

    private void up(Runnable arrival) {
      if (passes()) {
        lastUp = Math.max(lastUp, timeline.now() + world.latency());
        timeline.at(lastUp, () -> process.run(arrival));
      }
    }

    private void down(Runnable arrival) {
      if (passes()) {
        lastDown = Math.max(lastDown, timeline.now() + world.latency());
        timeline.at(
            lastDown,
            () -> {
              if (!broken && !dead) {
                arrival.run();
              }
            });
      }
    }

    private boolean passes() {
      stalled |= cutOff || world.dice.chance(world.lossRate / 20);
      return !stalled;
    }
  }
}
