package io.causeline.cli;

import io.causeline.rules.RuleException;
import io.causeline.rules.SourceText;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "show", description = "Print the rule file that the cluster runs.")
final class RulesShowCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, RuleException {
    Out.lines(SourceText.normalize("the cluster's rules", cluster.client().rules().text()));
    return Exit.OK;
  }
}
