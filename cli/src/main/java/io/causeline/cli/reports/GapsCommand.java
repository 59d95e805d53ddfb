package io.causeline.cli.reports;

import io.causeline.api.ApiClient;
import io.causeline.api.GapSurvey;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.report.Gap;
import io.causeline.report.Incident;
import io.causeline.report.coverage.LeftTriggers;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "gaps", description = "Show what was left unchecked, and why.")
public final class GapsCommand implements Callable<Integer> {
  private final Set<String> shownEarly = new HashSet<>();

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
    boolean wantsAll = json || id != null;
    GapSurvey survey = wantsAll ? new GapSurvey() : client.surveyGaps(this::printWhileStalled);
    List<Incident> all =
        Incident.of(wantsAll ? client.gaps(this::printWhileStalled) : survey.gaps());
    List<Incident> incidents =
        all.stream()
            .filter(it -> id == null ? !onlyOpen || it.isOpen() : it.id().equals(id))
            .toList();
    if (id != null && (json || incidents.isEmpty())) {
      incidents = List.of(new Incident(id, List.of(client.gap(id))));
    }
    LeftTriggers left = json || incidents.isEmpty() ? LeftTriggers.UNKNOWN : client.leftTriggers();
    for (Incident incident : incidents) {
      print(incident, left.in(incident, all), survey, client);
    }
    if (incidents.isEmpty() && !json) {
      Out.line(onlyOpen ? "No open gaps" : "No gaps");
    }
    return Exit.OK;
  }

  /** The whole list follows once the ledger answers, with this gap as it is by then. */
  private void printWhileStalled(List<Gap> overdue) {
    if (id != null) {
      return;
    }
    List<Gap> news = overdue.stream().filter(part -> shownEarly.add(part.id())).toList();
    if (json) {
      news.forEach(Out::json);
    } else {
      Incident.of(news).forEach(it -> Out.paragraph(ReportText.of(it)));
    }
  }

  private void print(
      Incident incident, Optional<LeftTriggers.Count> left, GapSurvey survey, ApiClient client) {
    if (json) {
      incident.parts().stream()
          .filter(part -> !onlyOpen || part.to() == null)
          .map(client::withChains)
          .forEach(Out::json);
      return;
    }
    Out.paragraph(ReportText.of(incident, left, survey));
    if (id != null) {
      new Incident(incident.id(), incident.parts().stream().map(client::withChains).toList())
          .suspects()
          .forEach(suspect -> Out.paragraph(ReportText.of("SUSPECT", suspect)));
    }
  }
}
