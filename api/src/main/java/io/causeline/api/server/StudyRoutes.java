package io.causeline.api.server;

import io.causeline.api.Backend;
import io.causeline.api.Query;
import io.causeline.api.Refusal;
import io.causeline.api.Requests;
import io.causeline.api.StudiesClient;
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
    routes.post(
        StudiesClient.TRY,
        http -> {
          var file = WriteRoutes.body(http, Requests.ApplyRules.class);
          answer(http, backend, new Study.OfRules(file.name(), file.text(), periodOf(http)));
        });
  }

  private static void answer(Context http, Backend backend, Study study) {
    Record answer = backend.study(study, Query.text(http, "job"));
    http.json(answer instanceof Progress ? Map.of("progress", answer) : answer);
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
