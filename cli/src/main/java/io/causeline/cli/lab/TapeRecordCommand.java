package io.causeline.cli.lab;

import io.causeline.api.Refusal;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.simulator.Settings;
import io.causeline.simulator.Tape;
import io.causeline.simulator.TapeRecorder;
import io.causeline.wire.CapturePlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "record",
    sortOptions = false,
    showDefaultValues = true,
    description = "Simulate a run in virtual time, and store its batches and ground truth.")
final class TapeRecordCommand implements Callable<Integer> {
  /** That of a new cluster's first rules. */
  private static final int PLAN_VERSION = 1;

  @Parameters(
      paramLabel = "TAPE",
      description = "A new folder. One that holds this very tape is left as it is.")
  Path folder;

  @Mixin LoadOptions workload;

  @Option(names = "--threads", paramLabel = "N", description = "Threads that simulate.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Override
  public Integer call() throws IOException, RuleException {
    int workers = Math.min(threads, workload.nodes);
    if (workers < 1) {
      throw Refusal.badInput("--nodes and --threads must be at least 1");
    }
    String rules = workload.ruleText();
    CapturePlan plan = RuleCompiler.compile(workload.rulesName(), rules).capturePlan(PLAN_VERSION);
    Settings settings =
        Settings.faultless(
            workload.seed, workload.nodes, workload.actors(), workload.load(), workers);
    Tape tape = TapeRecorder.record(folder, settings, rules, plan);
    Out.line(
        String.format(
            Locale.ROOT,
            "%s holds %,d messages in %d s",
            folder,
            tape.messages(),
            tape.messagesBySecond().size()));
    return Exit.OK;
  }
}
