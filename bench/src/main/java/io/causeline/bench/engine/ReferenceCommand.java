package io.causeline.bench.engine;

import io.causeline.engine.Engine;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.CountBook;
import io.causeline.report.Findings;
import io.causeline.report.NodeState;
import io.causeline.report.Report;
import io.causeline.report.RuleCost;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.simulator.VirtualRun;
import io.causeline.wire.BatchHeader;
import io.causeline.workload.Hardships;
import io.causeline.workload.Load;
import io.causeline.workload.RuleFile;
import io.causeline.workload.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** All monitors' engines on the reference load, on one thread, with no network and no ledger. */
@Command(
    name = "reference",
    description = "Nanoseconds for each message of the reference load, in all monitors' engines.")
public final class ReferenceCommand implements Callable<Integer> {
  private static final long ROUND_MICROS = 100_000;
  private static final long SLICE_BYTES = 1L << 30;
  private static final int GAPS_SHOWN = 5;
  private static final int SECONDS_PER_LINE = 10;
  private static final List<Script> BUGS =
      Stream.of(Script.values()).filter(script -> script.outcome() == Script.Outcome.BUG).toList();

  @Option(names = "--rate", description = "Messages a second.")
  long rate = 1_500_000;

  @Option(names = "--nodes", description = "Simulated nodes.")
  int nodes = 400;

  @Option(names = "--seconds", description = "Simulated seconds.")
  int seconds = 100;

  @Option(names = "--until", description = "Play only up to this second.")
  int until = Integer.MAX_VALUE;

  @Option(names = "--seed", description = "The workload's seed.")
  long seed = 1;

  @Option(names = "--monitors", description = "How many share the work.")
  int monitors = 5;

  @Option(names = "--awkward", description = "The load with slow hops and long chains.")
  boolean awkward;

  @Option(names = "--fleet", description = "Text ids, and hops of up to 400 ms.")
  boolean fleet;

  @Option(names = "--hop-delay", description = "Milliseconds that a hop is slower, on average.")
  int hopMillis;

  @Option(names = "--stall", description = "Milliseconds for which some nodes stall, every 10 s.")
  int stallMillis;

  @Option(names = "--clock-error", description = "Microseconds that each node states as its error.")
  int clockErrorMicros;

  @Option(names = "--old-acks", description = "A third of the acks are so many seconds old.")
  int oldAckSeconds;

  @Option(names = "--flood", description = "Only the main rule, and every flow has this bug.")
  @Nullable Script flood;

  @Option(names = "--rules", split = ",", description = "Files in place of the reference rules.")
  List<Path> ruleFiles = new ArrayList<>();

  @Option(names = "--by-rule", description = "Also print each rule's counts and questions.")
  boolean byRule;

  @Option(names = "--tapes", description = "Where recorded runs are kept for the next time.")
  Path tapes = Path.of(System.getProperty("causeline.root", "."), "bench", "target");

  @Option(names = "--tape", description = "Play this folder of 'causeline tape', with its rules.")
  @Nullable Path played;

  private final Set<String> reportIds = new HashSet<>();
  private final CountBook counts = new CountBook();
  private int unplanted;
  private int incompleteChains;
  private int gaps;

  @Override
  public Integer call() throws IOException, RuleException {
    var folder = played == null ? null : io.causeline.simulator.Tape.open(played);
    nodes = folder == null ? nodes : folder.nodes();
    String text = folder == null ? ruleText() : folder.rules();
    RuleSet rules = RuleCompiler.compile("bench.rules", text);
    Path file = folder != null ? merged(folder) : simulated(text, rules);
    var config = new EngineConfig(SLICE_BYTES);
    config.stateMemory = Rig::offHeap;
    config.archiveBytes = Archives.BYTES / monitors;
    Archives archives = new Archives();
    Engine engine = new Engine(config, monitors, archives);
    engine.install(Rig.installed(rules, VirtualRun.START_MICROS));
    try (Tape tape = new Tape(file)) {
      play(tape, engine);
    }
    if (byRule) {
      new TreeMap<>(engine.takeCosts()).forEach(this::printRule);
    }
    System.out.printf(
        "triggers=%d held=%d reports=%d (digest %08x) unplanted=%d incomplete_chains=%d gaps=%d"
            + " archive_mb=%d messages=%d questions=%d%n",
        counts.ofAllRules().triggers(),
        counts.ofAllRules().held(),
        reportIds.size(),
        reportIds.hashCode(),
        unplanted,
        incompleteChains,
        gaps,
        archives.megabytes(),
        engine.messages(),
        engine.questions());
    boolean foundPlanted = unplanted == 0 && !reportIds.isEmpty();
    return gaps == 0 && (foundPlanted || !ruleFiles.isEmpty() || folder != null) ? 0 : 1;
  }

  private static Path merged(io.causeline.simulator.Tape folder) throws IOException {
    Path file = folder.folder().resolve("merged.tape");
    if (!Files.exists(file)) {
      Tape.merge(file, folder);
    }
    return file;
  }

  private Path simulated(String text, RuleSet rules) throws IOException {
    Path file =
        tapes.resolve(
            "%s-v%d-%08x-%d-%d-%d-%d-%d-%d-%d-%d.tape"
                .formatted(
                    (flood != null ? flood : awkward ? "awkward" : "reference")
                        + (fleet ? "-fleet" : ""),
                    BatchHeader.FORMAT_VERSION,
                    text.hashCode(),
                    rate,
                    nodes,
                    seconds,
                    seed,
                    oldAckSeconds,
                    hopMillis,
                    stallMillis,
                    clockErrorMicros));
    if (!Files.exists(file)) {
      Load load =
          new Load(
                  rate,
                  seconds,
                  flood == null ? Load.REFERENCE_BUG_RATE : 1,
                  flood == null ? List.of() : List.of(flood),
                  Load.Burst.NONE)
              .with(new Hardships(awkward, oldAckSeconds, fleet, fleet));
      Tape.record(
          file,
          out ->
              new VirtualRun(seed, nodes, load, rules.capturePlan(Nodes.PLAN_VERSION), out)
                  .withHopDelay(hopMillis)
                  .withStalls(stallMillis)
                  .withClockError(clockErrorMicros),
          seconds);
    }
    return file;
  }

  private void printRule(String name, RuleCost cost) {
    RuleCounts own = counts.of(name);
    System.out.printf(
        "%s: triggers=%d violated=%d unchecked=%d state_kb=%d questions=%d%n",
        name,
        own.triggers(),
        own.violated(),
        own.unchecked(),
        cost.stateBytes() >> 10,
        cost.questions());
  }

  private String ruleText() throws IOException {
    StringBuilder text = new StringBuilder();
    for (Path file : ruleFiles) {
      text.append(Files.readString(file)).append('\n');
    }
    RuleFile usual = flood == null ? RuleFile.REFERENCE : RuleFile.PAID_RELEASE;
    return ruleFiles.isEmpty() ? usual.text() : text.toString();
  }

  private void play(Tape tape, Engine engine) throws IOException {
    // A folder's tracks begin a moment later, and a node that had joined before would have a gap.
    long joinedAt =
        played == null ? VirtualRun.START_MICROS : io.causeline.simulator.Tape.START_MICROS;
    List<NodeState> roster = Rig.roster(nodes, joinedAt);
    engine.roster(roster, VirtualRun.START_MICROS);
    List<byte[]> round = new ArrayList<>();
    long now = VirtualRun.START_MICROS;
    Meter line = new Meter(engine);
    Meter whole = new Meter(engine);
    for (byte[] batch = tape.next(); batch != null; batch = tape.next()) {
      if (BatchHeader.read(batch).watermark() > now + ROUND_MICROS) {
        now += ROUND_MICROS;
        engine.roster(roster, now);
        engine.ingest(round);
        take(engine.advance());
        round.clear();
        long elapsed = now - VirtualRun.START_MICROS;
        if (elapsed % (SECONDS_PER_LINE * 1_000_000L) == 0) {
          line.print("second " + elapsed / 1_000_000);
          line = new Meter(engine);
        }
        if (elapsed >= until * 1_000_000L) {
          break;
        }
      }
      round.add(batch);
    }
    whole.print("whole run");
  }

  private void take(Findings findings) {
    for (Report report : findings.reports()) {
      if (reportIds.add(report.id())) {
        unplanted += isPlanted(report) ? 0 : 1;
        incompleteChains += report.complete() ? 0 : 1;
      }
    }
    findings.gaps().stream()
        .limit(Math.max(0, GAPS_SHOWN - gaps))
        .forEach(gap -> System.out.println(gap.withSuspects(List.of())));
    gaps += findings.gaps().size();
    counts.add(findings);
  }

  /** A bay's rival holder has no script, so any shipment of the chain may show the bug. */
  private static boolean isPlanted(Report report) {
    return report.events().stream()
        .map(event -> event.fields().get("shipment"))
        .anyMatch(
            number ->
                number instanceof Long shipment
                    && BUGS.stream()
                        .anyMatch(bug -> bug.shipment(Script.flowOf(shipment)) == shipment));
  }

  /** The cost of a stretch of the run. */
  private static final class Meter {
    private final Engine engine;
    private final long messagesBefore;
    private final long questionsBefore;
    private final long processBefore = Rig.processNanos();
    private final long threadBefore = Rig.threadNanos();

    Meter(Engine engine) {
      this.engine = engine;
      messagesBefore = engine.messages();
      questionsBefore = engine.questions();
    }

    void print(String stretch) {
      long messages = Math.max(1, engine.messages() - messagesBefore);
      System.out.printf(
          "%s: thread_ns=%d process_ns=%d state_mb=%d questions_in_1000=%.1f%n",
          stretch,
          (Rig.threadNanos() - threadBefore) / messages,
          (Rig.processNanos() - processBefore) / messages,
          engine.stateBytes() >> 20,
          1000.0 * (engine.questions() - questionsBefore) / messages);
    }
  }
}
