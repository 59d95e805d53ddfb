package io.causeline.bench.engine;

import com.sun.management.OperatingSystemMXBean;
import io.causeline.engine.Engine;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.InstalledRule;
import io.causeline.report.CountBook;
import io.causeline.report.Findings;
import io.causeline.report.NodeState;
import io.causeline.report.Report;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** One engine on one thread, with its answers checked and its costs counted. */
final class Rig {
  final Engine engine;

  /** State memory that the engine has taken, used or not. A monitor's is off-heap or on disk. */
  long reservedBytes;

  /** This thread's CPU time inside the engine. */
  long engineNanos;

  private final List<NodeState> roster = roster(Nodes.COUNT, Nodes.START);
  private final Set<Violation> planted = new HashSet<>();
  private final Set<Violation> reported = new HashSet<>();
  private final CountBook counts = new CountBook();
  private int incompleteChains;
  private int gaps;

  private record Violation(long shipment, int clause) {}

  Rig(String rules) throws IOException, RuleException {
    var config = new EngineConfig(1L << 30);
    config.stateMemory = this::reserve;
    config.archiveBytes = Archives.BYTES;
    engine = new Engine(config, 1, new Archives());
    engine.install(installed(RuleCompiler.compile("bench.rules", rules), Nodes.START));
    engine.roster(roster, Nodes.START);
  }

  private LongBuffer reserve(int longs) {
    reservedBytes += (long) longs * Long.BYTES;
    return offHeap(longs);
  }

  /** The rules as installed just before nodes that join at that time. */
  static List<InstalledRule> installed(RuleSet rules, long joinedAt) {
    List<InstalledRule> installed = new ArrayList<>();
    for (Rule rule : rules.rules()) {
      installed.add(
          new InstalledRule(rule, installed.size() + 1, Nodes.PLAN_VERSION, joinedAt - 1));
    }
    return installed;
  }

  static List<NodeState> roster(int nodes, long joinedAt) {
    return IntStream.rangeClosed(1, nodes)
        .mapToObj(id -> new NodeState(id, "node-" + id, joinedAt, NodeState.Status.LIVE, 0))
        .toList();
  }

  static LongBuffer offHeap(int longs) {
    return ByteBuffer.allocateDirect(longs * Long.BYTES)
        .order(ByteOrder.nativeOrder())
        .asLongBuffer();
  }

  void expect(long shipment, int clause) {
    planted.add(new Violation(shipment, clause));
  }

  /** Gives the engine one round of batches, and lets it judge. */
  void feed(List<byte[]> batches, long now) {
    long before = threadNanos();
    engine.roster(roster, now);
    engine.ingest(batches);
    Findings findings = engine.advance();
    engineNanos += threadNanos() - before;
    for (Report report : findings.reports()) {
      reported.add(new Violation((Long) report.bindings().getOrDefault("s", -1L), report.clause()));
      incompleteChains += report.complete() ? 0 : 1;
    }
    gaps += findings.gaps().size();
    counts.add(findings);
  }

  long openMatches() {
    return counts.ofAllRules().open();
  }

  /** Prints how the reports compare with the planted violations, and returns whether they agree. */
  boolean checkAnswers() {
    boolean exact =
        reported.equals(planted) && gaps == 0 && incompleteChains == 0 && openMatches() == 0;
    System.out.printf(
        "reported=%d planted=%d gaps=%d incomplete_chains=%d left_open=%d exact=%b%n",
        reported.size(), planted.size(), gaps, incompleteChains, openMatches(), exact);
    return exact;
  }

  static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  static long processNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  static long liveHeap() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }
}
