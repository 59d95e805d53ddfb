package io.causeline.cli.gate;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.api.Status;
import io.causeline.cli.cluster.LocalCluster;
import io.causeline.cli.cluster.Ports;
import io.causeline.cli.cluster.ScratchCluster;
import io.causeline.cli.operate.StatusText;
import io.causeline.cli.operate.UpCommand;
import io.causeline.cli.reports.ReportText;
import io.causeline.cli.rules.CheckedRules;
import io.causeline.cli.rules.ClasspathOption;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Size;
import io.causeline.cli.terminal.Text;
import io.causeline.ledger.ReportSearch;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.report.Gap;
import io.causeline.report.Incident;
import io.causeline.rules.RuleException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "gate",
    description =
        "Run a command with the agent in each of its JVMs, and fail unless every rule was triggered and held.")
public final class GateCommand implements Callable<Integer> {
  private static final int SHOWN_MOST = 10;

  @Option(names = "--rules", paramLabel = "FILE", required = true, description = "What to check.")
  Path rules;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description =
          "The longest wait for what the command leaves running, and for verdicts. Default: 60.")
  int waitSeconds = 60;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first of the monitor's 4 ports. Default: any free ones.")
  @Nullable Integer port;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Size.class,
      description = "The monitor's heap. Default: 1g.")
  long heapBytes = 1L << 30;

  @Option(
      names = "--strict",
      description = "Also fail on a name that no agent saw, such as a misspelt one under 'never'.")
  boolean strict;

  @Option(
      names = "--allow-untriggered",
      description = "Pass a rule that the command never triggered.")
  boolean allowsUntriggered;

  @Option(
      names = "--allow-not-judged",
      description = "Pass a window that the end of its test cut short.")
  boolean allowsNotJudged;

  @Option(
      names = "--junit-xml",
      paramLabel = "FILE",
      description = "Also write the result there, as JUnit's XML.")
  @Nullable Path xml;

  @Mixin ClasspathOption classpath;

  @Parameters(paramLabel = "COMMAND", arity = "1..*", description = "What to run, after --.")
  List<String> command;

  @Override
  public Integer call() throws IOException, InterruptedException, RuleException {
    if (waitSeconds < 1) {
      throw Refusal.badInput("--wait must be at least 1");
    }
    if (xml != null) {
      // A wrong path should not cost a whole run, nor an old result pass for this one's.
      Files.createDirectories(xml.toAbsolutePath().resolve("..").normalize());
      Files.writeString(xml, "");
    }
    CheckedRules checked = CheckedRules.read(rules);
    CheckedRules.warn(classpath.check(rules, checked.text()));
    var layout =
        new LocalCluster.Layout(
            LocalCluster.FORMAT,
            1,
            Ports.choose(port, MonitorAddress.PORTS),
            UpCommand.heapMib(heapBytes),
            false,
            List.of());
    LocalCluster cluster = ScratchCluster.create("gate", layout, () -> {});
    if (port == null) {
      cluster.startOnAnyPorts(List.of());
    } else {
      cluster.start(List.of());
    }
    ApiClient client = cluster.client();
    client.applyRules(rules.toString(), checked.text());
    Instant installed = client.status().now();
    await(() -> GateResult.isCheckedThrough(client.status(), installed));

    GatedJvms jvms = new GatedJvms(cluster.dir());
    int exit = jvms.run(command, cluster.agentFlag());
    GateWait wait = new GateWait();
    await(
        () -> {
          jvms.watch();
          boolean ended = jvms.left().isEmpty();
          return wait.isOver(jvms.maySendMore(), client.status()) && ended;
        });
    List<ProcessHandle> left = jvms.left();
    List<ProcessHandle> applications =
        left.stream().filter(it -> jvms.hasFramework(it.pid())).toList();
    Status status = wait.status();

    ReportSearch all = new ReportSearch(null, null, null, null, null, null);
    GateViolations violations = new GateViolations(checked.rules(), jvms.ends());
    client.search(all, Long.MAX_VALUE, violations::add);
    violations.shown.forEach(report -> Out.paragraph(ReportText.of(report)));
    List<Gap> gaps = client.gaps();
    Incident.of(gaps).stream().limit(SHOWN_MOST).forEach(gap -> Out.paragraph(ReportText.of(gap)));
    Out.paragraph(StatusText.ofNodesAndRules(status));
    List<RuleException.Problem> unseen = checked.unseenInRun(client.catalog(), client.classNames());
    CheckedRules.warn(unseen);
    List<String> failures =
        new ArrayList<>(GateResult.failures(exit, wait, gaps, allowsUntriggered));
    long unheard = jvms.withActors() - status.nodes().size();
    if (unheard > 0) {
      failures.add(Text.count(unheard, "JVM") + " with an actor system never reached the monitor");
    }
    for (long pid : jvms.withoutAgent()) {
      failures.add(
          "process %d was a JVM with Pekko or Akka and no agent; pass JAVA_TOOL_OPTIONS on to it"
              .formatted(pid));
    }
    if (status.nodes().stream().noneMatch(GateResult::isLive)) {
      applications.forEach(
          jvm ->
              failures.add(
                  "process %d outlived the command, and may yet start an actor system"
                      .formatted(jvm.pid())));
    }
    if (failures.isEmpty() && !left.isEmpty()) {
      List<Long> pids = left.stream().map(ProcessHandle::pid).toList();
      System.err.println("warning: waited in vain for the end of the processes " + pids);
    }
    if (strict && !unseen.isEmpty()) {
      failures.add(Text.count(unseen.size(), "name") + " that no agent saw");
    }
    if (!allowsNotJudged && !violations.cutShort.isEmpty()) {
      failures.add(
          Text.count(violations.countCutShort(), "window")
              + " not judged; let the tests wait, or give --allow-not-judged");
    }
    if (xml != null) {
      new GateXml(status, violations, failures).write(xml);
    }
    return conclude(status, violations, failures);
  }

  private int conclude(Status status, GateViolations violations, List<String> failures) {
    violations.cutShort.forEach(
        (culprit, tally) -> Out.line("NOT JUDGED: " + GateResult.cutShort(culprit, tally)));
    long broken = status.reports() - violations.countCutShort();
    if (broken > 0) {
      Out.line("FAILED: " + Text.count(broken, "violation"));
    }
    if (violations.broken.keySet().stream().anyMatch(it -> !it.tests().isEmpty())) {
      violations.broken.forEach(
          (culprit, tally) -> Out.line("  " + GateResult.broke(culprit, tally)));
    }
    failures.forEach(failure -> Out.line("FAILED: " + failure));
    if (broken > 0 || !violations.broken.isEmpty() || !failures.isEmpty()) {
      return Exit.FAILED;
    }
    Out.line(
        allowsUntriggered || !violations.cutShort.isEmpty()
            ? "PASSED: no rule was broken"
            : "PASSED: every rule held, and each but a 'never' was triggered");
    return Exit.OK;
  }

  /** Gives up without a word when the time is over. */
  private void await(BooleanSupplier done) throws InterruptedException {
    long deadline = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
    while (!done.getAsBoolean() && System.nanoTime() < deadline) {
      Thread.sleep(100);
    }
  }
}
