import io.causeline.engine.Engine;
import io.causeline.engine.host.Checkpoint;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.InstalledRule;
import io.causeline.report.NodeState;
import io.causeline.report.Report;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.wire.BatchHeader;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Five monitors' engines of one build. A run plays one slice, and a get gives the figures. */
public final class Build implements Runnable, Supplier<String> {
  private static final long START = 1_800_000_000_000_000L;
  private static final long SLICE = 100_000;
  private static final int PARTITIONS = 60;
  private static final int SLICES_PER_CHECKPOINT = 50;
  private static final int SLICES_PER_ROUND = Integer.getInteger("round", 1);

  private final Engine engine;
  private final List<byte[]> batches;
  private final List<NodeState> roster = new ArrayList<>();
  private final Set<String> reports = new HashSet<>();
  private final long[] wholeBytes = new long[PARTITIONS];
  private final long[] changeBytes = new long[PARTITIONS];
  private int played;
  private int slice;
  private long messagesBefore;
  private long allNanos;
  private long checkpointNanos;
  private long checkpointBytes;

  public Build(String rules, int nodes, List<byte[]> batches) throws Exception {
    this.batches = batches;
    var config = new EngineConfig(260L << 20);
    config.stateMemory =
        longs -> ByteBuffer.allocateDirect(8 * longs).order(ByteOrder.nativeOrder()).asLongBuffer();
    config.archiveBytes = 0;
    config.archiveCopies = 1;
    engine = new Engine(config, 5);
    List<InstalledRule> installed = new ArrayList<>();
    for (Rule rule : RuleCompiler.compile("bench.rules", rules).rules()) {
      installed.add(new InstalledRule(rule, installed.size() + 1, 1, START - 1));
    }
    engine.install(installed);
    for (int id = 1; id <= nodes; id++) {
      roster.add(new NodeState(id, "node-" + id, START, NodeState.Status.LIVE, 0));
    }
    engine.roster(roster, START);
  }

  @Override
  public void run() {
    long now = START + ++slice * SLICE;
    int first = played;
    while (BatchHeader.read(batches.get(played)).watermark() <= now) {
      played++;
    }
    long began = threadNanos();
    engine.roster(roster, now);
    engine.ingest(batches.subList(first, played));
    if (slice % SLICES_PER_ROUND == 0) {
      engine.advance().reports().stream().map(Report::id).forEach(reports::add);
    }
    long judged = threadNanos();
    for (int partition = 0; slice > SLICES_PER_ROUND && partition < PARTITIONS; partition++) {
      if (slice % SLICES_PER_CHECKPOINT == partition * SLICES_PER_CHECKPOINT / PARTITIONS) {
        checkpoint(partition);
      }
    }
    checkpointNanos += threadNanos() - judged;
    allNanos += threadNanos() - began;
  }

  private void checkpoint(int partition) {
    boolean whole = changeBytes[partition] >= 2 * wholeBytes[partition];
    Checkpoint made = engine.checkpoint(partition, whole);
    long bytes = made.pages().length();
    checkpointBytes += bytes;
    wholeBytes[partition] = made.whole() ? bytes : wholeBytes[partition];
    changeBytes[partition] = made.whole() ? 0 : changeBytes[partition] + bytes;
  }

  /** For each message since the last call. */
  @Override
  public String get() {
    double messages = Math.max(1, engine.messages() - messagesBefore);
    String figures =
        "keys_ns=%.0f checkpoint_ns=%.0f checkpoint_bytes=%.1f other_ns=%.0f state_mb=%d reports=%08x"
            .formatted(
                Engine.keyNanos / messages,
                checkpointNanos / messages,
                checkpointBytes / messages,
                (allNanos - checkpointNanos - Engine.keyNanos) / messages,
                engine.stateBytes() >> 20,
                reports.hashCode());
    messagesBefore = engine.messages();
    Engine.keyNanos = allNanos = checkpointNanos = checkpointBytes = 0;
    return figures;
  }

  public static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
