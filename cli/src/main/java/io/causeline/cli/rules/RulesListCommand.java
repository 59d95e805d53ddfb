package io.causeline.cli.rules;

import io.causeline.api.SetInfo;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Table;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List the installed sets, with their rules and labels.")
final class RulesListCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    List<SetInfo> sets = cluster.client().sets().all();
    if (json) {
      sets.forEach(Out::json);
      return Exit.OK;
    }
    Table table = new Table("set", "version", "rule", "labels");
    for (SetInfo set : sets) {
      for (SetInfo.Rule rule : set.rules()) {
        String name = rule.name() + (rule.shadow() ? " (shadow)" : "");
        table.row(set.name(), set.version(), name, labels(rule));
      }
    }
    Out.lines(sets.isEmpty() ? "No rules are installed" : table.toString());
    return Exit.OK;
  }

  private static String labels(SetInfo.Rule rule) {
    return rule.labels().entrySet().stream()
        .map(label -> label.getKey() + " \"" + label.getValue() + "\"")
        .collect(Collectors.joining(", "));
  }
}
