package io.causeline.cli.reports;

import io.causeline.api.ApiClient;
import io.causeline.api.Change;
import io.causeline.api.Refusal;
import io.causeline.api.export.Export;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.StoredFindings;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "reports",
    description =
        "Show violations with their chains: all, oldest first, or a selection, latest first.",
    synopsisSubcommandLabel = "[COMMAND]",
    subcommands = ReportsDeleteCommand.class)
public final class ReportsCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin SearchOptions selection;

  @Parameters(paramLabel = "ID", arity = "0..1", description = "One report.")
  @Nullable String id;

  @Option(names = "--limit", paramLabel = "N", description = "Only the latest N.")
  @Nullable Long limit;

  @Option(
      names = {"-f", "--follow"},
      description = "Go on printing. A report that grows is printed again.")
  boolean follow;

  @Option(names = "--groups", description = "Count the reports that look like one bug.")
  boolean groups;

  @Option(names = "--full", description = "Print every event, with none folded.")
  boolean full;

  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  @Option(names = "--format", paramLabel = "json|mermaid|otlp", description = "Export the chains.")
  @Nullable Export format;

  private final Set<String> printed = new HashSet<>();
  private long position;

  @Override
  public Integer call() throws IOException {
    boolean selects = limit != null || !selection.picksAll();
    selection.requireOneWay(id, follow, groups, limit);
    if (format != null && format != Export.JSON && (json || groups)) {
      throw Refusal.badInput("with --json or --groups, the only --format is json");
    }
    if (json) {
      format = Export.JSON;
    }
    ApiClient client = cluster.client();
    if (id != null) {
      print(client.report(id));
      if (format == null) {
        Out.lines(GroupsText.of(client.contextOf(id)));
      }
    } else if (follow) {
      client.follow(
          0,
          this::printChange,
          outage -> System.err.println(Text.safeLines(outage)),
          this::startAgain);
    } else if (groups) {
      printGroups(selection.groups(client));
    } else {
      list(client, selects);
    }
    return Exit.OK;
  }

  private void list(ApiClient client, boolean selects) {
    ReportSearch search = selects ? selection.checked(client) : ReportSearch.ALL.fromTheEarliest();
    long most = Objects.requireNonNullElse(limit, Long.MAX_VALUE);
    if (format == Export.JSON) {
      // The ledger escapes the characters beyond 16 bits, which should be there for grep.
      client.searchJson(
          search,
          most,
          it -> Out.line(it.contains("\\uD8") ? Export.JSON.of(ApiClient.parseReport(it)) : it));
    } else {
      client.search(search, most, this::printOnce);
    }
    if (printed.isEmpty() && format == null) {
      Out.line(
          (selects ? "No report fits." : "No reports.")
              + " 'causeline status' shows what has been checked.");
    }
  }

  private void startAgain() {
    System.err.println(
        "The cluster was restored or made again, so its reports follow from the first.");
    printed.clear();
    position = 0;
  }

  void printChange(Change change) {
    Gap gap = change.gap();
    // A notice lacks the gap's keys and suspects, so the gap is printed in its turn as well.
    boolean isNotice = change.position() == position && gap != null && gap.cause() != Cause.BEHIND;
    position = change.position();
    if (change.report() != null) {
      print(change.report());
    } else if (gap != null
        && format == null
        && printed.add(gap.incidentOrId() + (gap.to() == null) + isNotice)) {
      Out.paragraph(isNotice ? ReportText.ofNotice(gap) : ReportText.of(gap));
    }
  }

  private void printOnce(Report report) {
    if (printed.add(report.id())) {
      print(report);
    }
  }

  private void print(Report report) {
    if (format == null) {
      Out.paragraph(
          id == null
              ? ReportText.of("VIOLATION", report, full)
              : ReportText.withRule(report, full));
    } else if (format == Export.MERMAID) {
      Out.lines(format.of(report, full));
    } else {
      Out.line(format.of(report, full));
    }
  }

  private void printGroups(List<StoredFindings.Group> all) {
    if (format != null) {
      all.forEach(Out::json);
      return;
    }
    Out.lines(GroupsText.of("reports", all));
  }
}
