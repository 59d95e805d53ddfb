package io.causeline.cli.rules;

import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.rules.RuleException;
import io.causeline.rules.SourceText;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "show", description = "Print one set's rule file.")
final class RulesShowCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin SetOption set;

  @Parameters(
      paramLabel = "VERSION",
      arity = "0..1",
      description = "An earlier one, from 'rules history'.")
  @Nullable Integer version;

  @Override
  public Integer call() throws IOException, RuleException {
    String text = cluster.client().sets().file(set.name, version).text();
    Out.lines(SourceText.normalize("the cluster's rules", text));
    return Exit.OK;
  }
}
