package io.causeline.cli.reports;

import io.causeline.api.ApiClient;
import io.causeline.api.Change;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import io.causeline.ledger.StoredFindings;
import io.causeline.report.Report;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "suspects",
    description = "Show unchecked triggers that look like violations, latest first.")
public final class SuspectsCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin SearchOptions selection;

  @Parameters(paramLabel = "ID", arity = "0..1", description = "One suspect.")
  @Nullable String id;

  @Option(names = "--limit", paramLabel = "N", description = "Only the latest N.")
  @Nullable Long limit;

  @Option(
      names = {"-f", "--follow"},
      description = "Print all, oldest first, and go on. Says when one is cleared or reported.")
  boolean follow;

  @Option(names = "--groups", description = "Count the suspects that look like one bug.")
  boolean groups;

  @Option(names = "--full", description = "Print every event, with none folded.")
  boolean full;

  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  private final Set<String> printed = new HashSet<>();

  @Override
  public Integer call() throws IOException {
    selection.requireOneWay(id, follow, groups, limit);
    ApiClient client = cluster.client();
    if (id != null) {
      print(client.suspect(id));
    } else if (follow) {
      client.follow(
          Set.of(StoredFindings.Written.Kind.SUSPECT, StoredFindings.Written.Kind.REPORT),
          0,
          this::printChange,
          outage -> System.err.println(Text.safeLines(outage)),
          this::startAgain);
    } else if (groups) {
      printGroups(client.suspectGroups(selection.checked(client)));
    } else {
      list(client);
    }
    return Exit.OK;
  }

  private void list(ApiClient client) {
    long most = Objects.requireNonNullElse(limit, Long.MAX_VALUE);
    client.suspects(selection.checked(client), most, this::print);
    if (printed.isEmpty() && !json) {
      Out.line(selection.picksAll() ? "No suspects" : "No suspect fits");
    }
  }

  private void startAgain() {
    System.err.println(
        "The cluster was restored or made again, so its suspects follow from the first.");
    printed.clear();
  }

  private void printChange(Change change) {
    if (change.suspect() != null) {
      print(change.suspect());
    } else if (change.cleared() != null) {
      printEnd(change.cleared().id(), change.cleared().rule(), "cleared");
    } else if (change.report() != null) {
      printEnd(change.report().id(), change.report().rule(), "reported");
    }
  }

  private void printEnd(String suspect, String rule, String outcome) {
    if (!printed.remove(suspect)) {
      return;
    }
    if (json) {
      Out.json(new End(suspect, rule, outcome));
    } else {
      Out.paragraph(
          "%s %s: suspect %s\n".formatted(outcome.toUpperCase(Locale.ROOT), rule, suspect));
    }
  }

  private void printGroups(List<StoredFindings.Group> all) {
    if (json) {
      all.forEach(Out::json);
    } else {
      Out.lines(GroupsText.of("suspects", all));
    }
  }

  private void print(Report suspect) {
    printed.add(suspect.id());
    if (json) {
      Out.json(suspect);
    } else {
      Out.paragraph(ReportText.of("SUSPECT", suspect, full));
    }
  }

  private record End(String id, String rule, String outcome) {}
}
