package io.causeline.api.server;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.api.Backend;
import io.causeline.api.Query;
import io.causeline.api.Refusal;
import io.causeline.api.Requests;
import io.causeline.api.StudiesClient;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.report.outline.ChainGraph;
import io.causeline.report.outline.Outline;
import io.causeline.report.study.Period;
import io.causeline.report.study.Progress;
import io.causeline.report.study.Study;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.Map;

/** The paths of studies, which read recorded traffic and change nothing. */
final class StudyRoutes {
  private StudyRoutes() {}

  static void addTo(RoutesConfig routes, Backend backend) {
    routes.get(
        StudiesClient.MAP,
        http ->
            answer(
                http, backend, new Study.OfMessages(Query.text(http, "message"), periodOf(http))));
    routes.get(
        StudiesClient.SUGGEST,
        http -> {
          int limit = Query.limit(http, Study.OfFlows.LIMIT_USUAL, Study.OfFlows.LIMIT_MOST);
          answer(http, backend, new Study.OfFlows(Query.text(http, "key"), limit, periodOf(http)));
        });
    routes.post(
        StudiesClient.TRY,
        http -> {
          var file = WriteRoutes.body(http, Requests.ApplyRules.class);
          answer(http, backend, new Study.OfRules(file.name(), file.text(), periodOf(http)));
        });
  }

  private static void answer(Context http, Backend backend, Study study) {
    Record answer = backend.study(study, Query.text(http, "job"));
    JsonNode json =
        Json.MAPPER.valueToTree(answer instanceof Progress ? Map.of("progress", answer) : answer);
    if (Query.flag(http, "outline", false)) {
      json.findParents("clauseText").forEach(StudyRoutes::addOutline);
    }
    http.json(json);
  }

  private static void addOutline(JsonNode json) {
    Report report = Json.MAPPER.convertValue(json, Report.class);
    ((ObjectNode) json)
        .putPOJO("events", new ChainGraph(report.events(), report.links()).events())
        .putPOJO("outline", Outline.of(report));
  }

  private static Period periodOf(Context http) {
    try {
      return new Period(
          Query.text(http, "since"),
          Query.time(http, "from"),
          Query.time(http, "to"),
          Query.text(http, "for"));
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
  }
}
