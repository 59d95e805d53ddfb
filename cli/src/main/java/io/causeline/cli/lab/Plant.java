package io.causeline.cli.lab;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.api.Refusal;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Sighting;
import java.util.ArrayList;
import java.util.List;

/** A fault that is put into the monitors' claims, to show that verifying finds it. */
enum Plant {
  /** The latest report was never made. */
  MISS,
  /** The latest report has the earliest one's bindings. */
  WRONG;

  Claims in(Claims claims) {
    List<Report> reports = new ArrayList<>(claims.reports());
    if (reports.size() < 2) {
      throw Refusal.badInput("the run has too few reports to plant a fault among them");
    }
    Report spoilt = reports.remove(reports.size() - 1);
    if (this == WRONG) {
      ObjectNode json = Json.MAPPER.valueToTree(spoilt);
      json.set("bindings", Json.MAPPER.valueToTree(reports.get(0).bindings()));
      reports.add(Json.MAPPER.convertValue(json, Report.class));
    }
    List<Sighting> others =
        claims.sightings().stream()
            .filter(seen -> seen.report() == null || !seen.report().id().equals(spoilt.id()))
            .toList();
    return new Claims(
        reports,
        claims.gaps(),
        others,
        claims.recordsLost(),
        claims.installedAt(),
        claims.checkedThrough());
  }
}
