package io.causeline.cli.rules;

import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Table;
import io.causeline.cli.terminal.Text;
import io.causeline.ledger.SetVersion;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "history", description = "List the last 50 versions of one set, oldest first.")
final class RulesHistoryCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin SetOption set;

  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    List<SetVersion> versions = cluster.client().sets().history(set.name);
    if (json) {
      versions.forEach(Out::json);
      return Exit.OK;
    }
    Table table = new Table("version", "applied", "by", "rules");
    for (SetVersion it : versions) {
      String rules = it.rules().isEmpty() ? "(cleared)" : String.join(", ", it.rules());
      table.row(
          it.version(),
          it.appliedAt().truncatedTo(ChronoUnit.SECONDS),
          Text.author(it.by(), it.via()),
          Text.change(rules, it.note(), it.reads()));
    }
    Out.lines(
        versions.isEmpty()
            ? "The default set has had no rules. 'rules list' shows the others"
            : table.toString());
    return Exit.OK;
  }
}
