package io.causeline.cli;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.report.Report;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "suspects",
    description = "Show unchecked triggers that look like violations, latest first.")
final class SuspectsCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin SearchOptions selection;

  @Option(names = "--limit", paramLabel = "N", description = "Only the latest N.")
  long limit = Long.MAX_VALUE;

  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  private boolean found;

  @Override
  public Integer call() throws IOException {
    if (limit < 1) {
      throw Refusal.badInput("--limit must be at least 1");
    }
    ApiClient client = cluster.client();
    client.suspects(selection.checked(client), limit, this::print);
    if (!found && !json) {
      Out.line(selection.picksAll() ? "No suspects" : "No suspect fits");
    }
    return Exit.OK;
  }

  private void print(Report suspect) {
    found = true;
    if (json) {
      Out.json(suspect);
    } else {
      Out.paragraph(ReportText.of("SUSPECT", suspect));
    }
  }
}
