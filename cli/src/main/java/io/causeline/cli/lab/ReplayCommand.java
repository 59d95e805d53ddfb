package io.causeline.cli.lab;

import io.causeline.cli.reports.ReportText;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Table;
import io.causeline.cli.terminal.Text;
import io.causeline.engine.host.EngineConfig;
import io.causeline.replay.Outcome;
import io.causeline.replay.Replay;
import io.causeline.report.Incident;
import io.causeline.report.Report;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.truth.Truth;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "replay",
    description = "Feed a ground-truth log through the engine, and print the reports.")
public final class ReplayCommand implements Callable<Integer> {
  @Option(names = "--truth", paramLabel = "T", required = true, description = "The log's folder.")
  Path truth;

  @Option(names = "--rules", paramLabel = "FILE", required = true, description = "The rule file.")
  Path ruleFile;

  @Option(names = "--json", description = "Print one JSON object a line, and the rest on stderr.")
  boolean json;

  @Override
  public Integer call() throws IOException, RuleException {
    RuleSet rules = RuleCompiler.compile(ruleFile);
    EngineConfig config = new EngineConfig(Runtime.getRuntime().maxMemory() / 3);
    Outcome outcome = Replay.run(Truth.open(truth), rules, config, this::print);
    Incident.of(outcome.gaps()).forEach(gap -> note(ReportText.of(gap) + "\n"));
    Table table = new Table("rule", "triggers", "held", "violated", "unchecked");
    outcome
        .counts()
        .forEach(
            (rule, counts) -> {
              table.row(
                  rule, counts.triggers(), counts.held(), counts.violated(), counts.unchecked());
              counts.errors().forEach(error -> note(rule + ": " + error));
            });
    note(table + "\n" + outcome.messages() + " messages replayed");
    return Exit.OK;
  }

  private void print(Report report) {
    if (json) {
      Out.json(report);
    } else {
      Out.paragraph(ReportText.of(report));
    }
  }

  private void note(String text) {
    (json ? System.err : System.out).println(Text.safeLines(text));
  }
}
