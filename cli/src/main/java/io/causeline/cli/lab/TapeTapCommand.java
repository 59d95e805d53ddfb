package io.causeline.cli.lab;

import io.causeline.api.Refusal;
import io.causeline.cli.cluster.AgentFlag;
import io.causeline.cli.cluster.Home;
import io.causeline.cli.rules.CheckedRules;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.simulator.Tap;
import io.causeline.simulator.TapeFigures;
import io.causeline.wire.CapturePlan;
import io.causeline.workload.RuleFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "tap",
    description = {
      "Print an agent's flag, and store the batches of the JVMs that use it until all have exited.",
      "Their names end in -0, -1 and so on, and they write their ground truth to TAPE."
    })
final class TapeTapCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TAPE", description = "A new folder.")
  Path folder;

  @Option(names = "--nodes", paramLabel = "N", required = true, description = "How many JVMs.")
  int nodes;

  @Option(names = "--port", paramLabel = "P", description = "On loopback. Default: any free one.")
  int port;

  @Option(names = "--rules", paramLabel = "FILE", description = "Default: the 20 reference rules.")
  @Nullable Path rules;

  @Override
  public Integer call() throws IOException, InterruptedException, RuleException {
    if (nodes < 1 || Files.exists(folder)) {
      throw Refusal.badInput("a tap needs a new folder, and at least one node");
    }
    String text = rules == null ? RuleFile.REFERENCE.text() : CheckedRules.read(rules).text();
    CapturePlan plan = RuleCompiler.compile("rules", text).capturePlan(1);
    if (!plan.hashedFields().isEmpty() || !plan.hashedKinds().isEmpty()) {
      throw Refusal.badInput("a tape has no cluster's key, so its rules cannot hash anything");
    }
    try (var tap = new Tap(folder, nodes, text, plan, port)) {
      Out.line(
          new AgentFlag(Home.agentJar(), List.of(MonitorAddress.parse(tap.address()))).toString());
      Out.json(TapeFigures.of(tap.finish()));
    }
    return Exit.OK;
  }
}
