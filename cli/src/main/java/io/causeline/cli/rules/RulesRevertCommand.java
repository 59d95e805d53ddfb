package io.causeline.cli.rules;

import io.causeline.api.ApiClient;
import io.causeline.cli.cluster.ChangeOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.rules.RuleException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "revert", description = "Install an earlier version of one set as its next.")
final class RulesRevertCommand implements Callable<Integer> {
  @Mixin ChangeOptions cluster;
  @Mixin SetOption set;
  @Mixin SetOption.Restart restart;

  @Parameters(paramLabel = "VERSION", description = "One that 'rules history' lists.")
  int version;

  @Override
  public Integer call() throws IOException, RuleException {
    ApiClient client = cluster.client();
    String text = client.sets().file(set.name, version).text();
    List<String> changes = RuleChanges.on(client, set.name, "version " + version, text);
    long next = client.sets().revert(set.name, version, restart.others).version();
    Out.line("Installed version " + version + " again, as " + SetOption.version(set.name, next));
    RuleChanges.print(changes);
    return Exit.OK;
  }
}
