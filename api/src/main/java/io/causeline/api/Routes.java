package io.causeline.api;

import io.javalin.Javalin;
import io.javalin.http.Context;
import java.time.Duration;

/** The API's paths. */
final class Routes {
  private final Backend backend;
  private final Feed feed;

  Routes(Backend backend) {
    this.backend = backend;
    this.feed = new Feed(backend);
  }

  void addTo(Javalin server) {
    server.get("/api/v1/status", http -> http.json(backend.status()));
    server.get("/api/v1/changes", this::changes);
    server.get("/api/v1/ready", http -> backend.awaitCurrent());
    server.get(
        "/api/v1/reports/{id}",
        http ->
            http.json(
                current()
                    .report(http.pathParam("id"))
                    .orElseThrow(() -> Refusal.notFound("no such report"))));
    server.get("/api/v1/gaps", http -> http.json(current().gaps()));
    server.get("/api/v1/rules", http -> http.json(current().rules()));
    server.post(
        "/api/v1/rules",
        http -> {
          Requests.ApplyRules file = http.bodyAsClass(Requests.ApplyRules.class);
          http.json(backend.applyRules(file.name(), file.text()));
        });
  }

  private void changes(Context http) throws InterruptedException {
    backend.awaitCurrent();
    http.json(
        feed.after(
            http.queryParamAsClass("after", Long.class).getOrDefault(0L),
            200,
            Duration.ofMillis(http.queryParamAsClass("waitMs", Long.class).getOrDefault(0L))));
  }

  private Backend current() {
    backend.awaitCurrent();
    return backend;
  }
}
