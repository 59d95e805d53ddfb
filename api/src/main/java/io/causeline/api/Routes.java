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
    this.feed = new Feed(backend.ledger());
  }

  void addTo(Javalin server) {
    server.get("/api/v1/status", http -> http.json(backend.status()));
    server.get("/api/v1/changes", this::changes);
  }

  private void changes(Context http) throws InterruptedException {
    http.json(feed.after(0, 200, Duration.ZERO));
  }
}
