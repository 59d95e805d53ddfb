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

@Command(name = "clear", description = "Remove every rule of one set. Their reports stay.")
final class RulesClearCommand implements Callable<Integer> {
  @Mixin ChangeOptions cluster;
  @Mixin SetOption set;
  @Mixin SetOption.Restart restart;

  @Override
  public Integer call() throws IOException, RuleException {
    ApiClient client = cluster.client();
    List<String> changes = RuleChanges.on(client, set.name, "", "");
    client.sets().clear(set.name, restart.others);
    if (client.sets().all().isEmpty()) {
      Out.line("Removed every rule; nothing is checked");
    } else {
      Out.line("Removed every rule of the set " + set.name);
      RuleChanges.print(changes);
    }
    return Exit.OK;
  }
}
