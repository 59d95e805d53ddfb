package io.causeline.cli.rules;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import io.causeline.report.study.Study;
import io.causeline.report.study.Tried;
import io.causeline.rules.RuleException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "try",
    description = "Judge a rule file on recorded or live traffic. Nothing is stored or sent.")
final class RulesTryCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin PeriodOptions.WithFrom time;

  @Option(
      names = "--chains",
      paramLabel = "N",
      description = "Print a chain of each rule's N largest groups. Default: ${DEFAULT-VALUE}.")
  int chains = 1;

  @Option(names = "--json", description = "Print one JSON object for each rule.")
  boolean json;

  @Parameters(paramLabel = "FILE", description = "The rule file.")
  Path file;

  @Override
  public Integer call() throws IOException, RuleException {
    if (chains < 0) {
      throw Refusal.badInput("--chains must be 0 or more");
    }
    CheckedRules rules = CheckedRules.read(file);
    var study = new Study.OfRules(file.toString(), rules.text(), time.period());
    ApiClient client = cluster.client();
    CheckedRules.warn(rules.unseenNames(client.catalog()));
    Tried tried = time.studies(client).tryRules(study);
    if (json) {
      tried.rules().forEach(Out::json);
      tried.notes().forEach(note -> System.err.println(Text.safe(note)));
    } else {
      Out.lines(TriedText.of(tried, chains));
    }
    return Exit.OK;
  }
}
