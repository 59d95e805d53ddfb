package io.causeline.cli;

import io.causeline.rules.RuleException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "apply", description = "Install a rule file in place of the cluster's present one.")
final class RulesApplyCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ClasspathOption classpath;

  @Option(
      names = "--dry-run",
      description =
          "Install nothing, and say which clauses would keep their state and which would forget it.")
  boolean dryRun;

  @Parameters(paramLabel = "FILE", description = "The rule file. A bad one changes nothing.")
  Path file;

  @Override
  public Integer call() throws IOException, RuleException {
    CheckedRules rules = CheckedRules.read(file);
    classpath
        .check(file, rules.text())
        .forEach(doubt -> System.err.println("warning: " + Text.safe(doubt.toString())));
    if (dryRun) {
      rules.preview(cluster.client());
    } else {
      rules.install(cluster.client());
    }
    return Exit.OK;
  }
}
