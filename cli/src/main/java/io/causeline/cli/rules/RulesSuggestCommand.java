package io.causeline.cli.rules;

import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.reports.ReportText;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Table;
import io.causeline.cli.terminal.Text;
import io.causeline.report.Report;
import io.causeline.report.study.Study;
import io.causeline.report.study.Suggested;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "suggest",
    description =
        "Propose shadow rules from recorded traffic: races, exceptions and what always holds.")
final class RulesSuggestCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin PeriodOptions.WithFrom time;

  @Option(
      names = "--key",
      paramLabel = "FIELD",
      description = "The field that ties a flow together. Without it, likely fields are listed.")
  @Nullable String key;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most rules. Default: ${DEFAULT-VALUE}.")
  int limit = Study.OfFlows.LIMIT_USUAL;

  @Option(names = "--json", description = "Print one JSON object for each rule or field.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    var study = new Study.OfFlows(key, limit, time.period());
    Suggested found = time.studies(cluster.client()).suggest(study);
    if (json) {
      found.keys().forEach(Out::json);
      found.proposals().forEach(Out::json);
      found.notes().forEach(note -> System.err.println(Text.safe(note)));
    } else {
      Out.lines(key == null ? keys(found.keys()) : file(found));
    }
    return Exit.OK;
  }

  private static String keys(List<Suggested.LikelyKey> keys) {
    if (keys.isEmpty()) {
      return "No field of the catalog is a number or a text that several messages have.";
    }
    Table table = new Table("field", "messages", "kinds of actor", "recorded");
    keys.forEach(
        it -> table.row(it.field(), it.messages(), it.kinds(), it.isShown() ? "yes" : "no"));
    Suggested.LikelyKey best = keys.get(0);
    String first =
        best.isShown()
            ? ""
            : "Install a file with `show " + best.field() + "`, and let some traffic pass. ";
    return table
        + "\n\n"
        + Text.safe(first + "Then run: causeline rules suggest --key " + best.field());
  }

  private static String file(Suggested found) {
    var file = new StringBuilder();
    found.notes().forEach(note -> file.append(comment(Text.safe(note))));

    file.append('\n').append(Text.safeLines(found.declarations()).strip()).append('\n');
    for (Suggested.Proposal proposal : found.proposals()) {
      file.append('\n');
      String evidence =
          proposal.evidence().stream().map(Text::safe).collect(Collectors.joining("\n"));
      file.append(comment(proposal.kind() + ". " + evidence));
      Report example = proposal.example();
      if (example != null) {
        String label = example.hangsOn() == null ? "VIOLATION" : "SUSPECT";
        boolean isRace = proposal.kind() == Suggested.Kind.RACE;
        file.append(
            comment(
                isRace
                    ? "\n" + ReportText.of(label, example)
                    : Text.safe(label + ": " + example.summary())));
      }
      file.append(Text.safeLines(proposal.text()).strip()).append('\n');
    }
    return file.toString().stripTrailing();
  }

  private static String comment(String text) {
    return text.lines()
        .map(line -> ("# " + line).stripTrailing() + "\n")
        .collect(Collectors.joining());
  }
}
