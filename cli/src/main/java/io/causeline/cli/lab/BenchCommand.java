package io.causeline.cli.lab;

import com.fasterxml.jackson.databind.JsonNode;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.Home;
import io.causeline.cli.cluster.LocalCluster;
import io.causeline.cli.cluster.Ports;
import io.causeline.cli.cluster.ScratchCluster;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Size;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.report.Json;
import io.causeline.workload.RuleFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    showDefaultValues = true,
    description = "Measure messages checked per monitor core-second, on five monitors of its own.")
public final class BenchCommand implements Callable<Integer> {
  private static final int SEED = 1;

  @Option(
      names = "--reference",
      description = "Check the 20 reference rules, not paid-release alone.")
  boolean reference;

  @Option(names = "--rate", paramLabel = "N", description = "Messages a second.")
  long rate = 150_000;

  @Option(names = "--nodes", paramLabel = "N", description = "Simulated nodes.")
  int nodes = 40;

  @Option(names = "--seconds", paramLabel = "N", description = "How long flows are started.")
  int seconds = 60;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Size.class,
      defaultValue = "2g",
      description = "Each monitor's heap.")
  long heapBytes;

  @Option(names = "--tls", description = "Put every connection to a monitor under mutual TLS.")
  boolean tls;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int port = Ports.findFree(ScratchCluster.MONITORS * MonitorAddress.PORTS);
    LocalCluster cluster = ScratchCluster.create("bench", port, heapBytes >> 20, tls, () -> {});
    Path dir = cluster.dir();
    cluster.startOnAnyPorts(List.of());
    RuleFile ruleFile = reference ? RuleFile.REFERENCE : RuleFile.PAID_RELEASE;
    Path rules = Files.writeString(dir.resolve(ruleFile.fileName()), ruleFile.text());

    Duration before = cluster.cpuTime();
    JsonNode load =
        run(
            dir,
            "sim",
            "--rules=" + rules,
            "--rate=" + rate,
            "--nodes=" + nodes,
            "--seconds=" + seconds,
            "--seed=" + SEED);
    double coreSeconds = cluster.cpuTime().minus(before).toMillis() / 1e3;
    Out.json(load);
    JsonNode outcome = run(dir, "verify");
    Out.json(outcome);
    if (outcome.get("gaps").asLong() > 0) {
      throw Refusal.unavailable("the run has gaps, so it gives no figure");
    }
    Out.line(String.format(Locale.ROOT, "%.1f monitor core-seconds", coreSeconds));
    Out.line(
        Math.round(load.get("messages").asLong() / coreSeconds)
            + " messages checked per monitor core-second");
    return Exit.OK;
  }

  /** Runs a subcommand in a JVM of its own, and returns what it printed if it succeeded. */
  private static JsonNode run(Path dir, String... arguments)
      throws IOException, InterruptedException {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--dir=" + dir, "--truth=" + dir.resolve("truth"), "--json"));
    Process process =
        new ProcessBuilder(Home.causeline(List.of("-XX:MaxRAMPercentage=50"), all))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != Exit.OK) {
      throw Refusal.unavailable(output + arguments[0] + " failed, so the run gives no figure");
    }
    return Json.MAPPER.readTree(output);
  }
}
