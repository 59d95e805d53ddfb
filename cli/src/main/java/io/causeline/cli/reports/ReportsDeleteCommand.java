package io.causeline.cli.reports;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ChangeOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "delete",
    description = "Delete reports for good. 'retention' does so by age or size.")
final class ReportsDeleteCommand implements Callable<Integer> {
  private static final int BATCH = 1000;

  @Mixin ChangeOptions cluster;
  @Mixin SearchOptions selection;

  @Parameters(paramLabel = "ID", description = "The reports.")
  List<String> ids = new ArrayList<>();

  @Option(names = "--all", description = "Every report.")
  boolean all;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws IOException {
    // They would go to 'reports' and be ignored, and the wrong reports would be deleted.
    if (!command.parent().commandLine().getParseResult().matchedArgs().isEmpty()) {
      throw Refusal.badInput("put every option and id after the word 'delete'");
    }
    if (Stream.of(!ids.isEmpty(), all, !selection.picksAll()).filter(given -> given).count() != 1) {
      throw Refusal.badInput("give one of: ids, --all, or options that select, such as --rule");
    }
    ApiClient client = cluster.client();
    if (ids.isEmpty()) {
      selection.find(client, Long.MAX_VALUE, report -> ids.add(report.id()));
    } else {
      ids.forEach(client::report);
    }
    long deleted = 0;
    for (int first = 0; first < ids.size(); first += BATCH) {
      deleted += client.deleteReports(ids.subList(first, Math.min(ids.size(), first + BATCH)));
    }
    Out.line("Deleted " + Text.count(deleted, "report"));
    return Exit.OK;
  }
}
