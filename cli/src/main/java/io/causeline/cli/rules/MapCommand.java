package io.causeline.cli.rules;

import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Table;
import io.causeline.cli.terminal.Text;
import io.causeline.report.study.Mapped;
import io.causeline.report.study.Study;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "map",
    description = "Show which kinds of actor send which messages to which. It needs no rule.")
public final class MapCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin PeriodOptions time;

  @Option(
      names = "--from",
      paramLabel = "MESSAGE",
      description = "Only this message and what it causes, in the order of time.")
  @Nullable String start;

  @Option(names = "--json", description = "Print one JSON object for each row.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    var study = new Study.OfMessages(start, time.period());
    Mapped map = time.studies(cluster.client()).map(study);
    if (json) {
      map.edges().forEach(Out::json);
      notes(map).forEach(System.err::println);
    } else {
      if (!map.edges().isEmpty()) {
        Out.paragraph(table(map).toString());
      }
      notes(map).forEach(Out::line);
    }
    return Exit.OK;
  }

  private Table table(Mapped map) {
    Table table =
        new Table("from", "message", "to", "count", "median", "p99", start == null ? "" : "after");
    for (Mapped.Edge edge : map.edges()) {
      table.row(
          edge.from(),
          edge.message(),
          edge.to(),
          edge.count(),
          length(edge.medianMicros()),
          length(edge.p99Micros()),
          length(edge.afterMicros()));
    }
    return table;
  }

  private static String length(@Nullable Long micros) {
    return micros == null
        ? ""
        : micros < 1_000_000
            ? String.format(Locale.ROOT, "%.1f ms", micros / 1e3)
            : String.format(Locale.ROOT, "%.1f s", micros / 1e6);
  }

  private Stream<String> notes(Mapped map) {
    String what =
        map.edges().isEmpty()
            ? "No messages"
            : map.flows() == null ? "Messages" : Text.count(map.flows(), "flow") + " of " + start;
    String time =
        "%s from %s to %s."
            .formatted(what, PeriodOptions.seconds(map.from()), PeriodOptions.seconds(map.to()));
    String sample =
        map.shareRead() < 1
            ? String.format(
                Locale.ROOT,
                " The counts are estimated from %.1f%% of that time.",
                100 * map.shareRead())
            : "";
    return Stream.concat(Stream.of(time + sample), map.notes().stream()).map(Text::safe);
  }
}
