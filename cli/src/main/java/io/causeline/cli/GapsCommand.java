package io.causeline.cli;

import io.causeline.api.ApiClient;
import io.causeline.report.Gap;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "gaps", description = "Show what was left unchecked, and why.")
final class GapsCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Parameters(
      paramLabel = "ID",
      arity = "0..1",
      description = "One gap, with its suspects' chains.")
  @Nullable String id;

  @Option(names = "--open", description = "Only gaps that have not ended.")
  boolean onlyOpen;

  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    ApiClient client = cluster.client();
    List<Gap> gaps =
        id != null
            ? List.of(client.gap(id))
            : client.gaps().stream().filter(gap -> !onlyOpen || gap.to() == null).toList();
    gaps.forEach(json ? Out::json : this::print);
    if (gaps.isEmpty() && !json) {
      Out.line(onlyOpen ? "No open gaps" : "No gaps");
    }
    return Exit.OK;
  }

  private void print(Gap gap) {
    Out.paragraph(ReportText.of(gap));
    if (id != null) {
      gap.suspects().forEach(suspect -> Out.paragraph(ReportText.of("SUSPECT", suspect)));
    }
  }
}
