package io.causeline.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "clear", description = "Remove every rule. Their reports stay.")
final class RulesClearCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    cluster.client().clearRules();
    Out.line("Removed every rule; nothing is checked");
    return Exit.OK;
  }
}
