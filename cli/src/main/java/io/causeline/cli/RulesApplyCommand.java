package io.causeline.cli;

import io.causeline.rules.RuleException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "apply", description = "Install a rule file in place of the cluster's present one.")
final class RulesApplyCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Parameters(paramLabel = "FILE", description = "The rule file. A bad one changes nothing.")
  Path file;

  @Override
  public Integer call() throws IOException, RuleException {
    CheckedRules.read(file).install(cluster.client());
    return Exit.OK;
  }
}
