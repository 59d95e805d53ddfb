package io.causeline.api.server;

import io.causeline.api.Backend;
import io.causeline.api.Query;
import io.causeline.api.Requests;
import io.javalin.config.RoutesConfig;
import java.util.Objects;

/** The paths for the changes that a recovery gave up, and that wait for a person. */
final class GivenUpRoutes {
  private final Backend backend;

  GivenUpRoutes(Backend backend) {
    this.backend = backend;
  }

  void addTo(RoutesConfig routes, WriteRoutes writes) {
    routes.get(
        "/api/v1/given-up",
        http -> {
          String after = Objects.requireNonNullElse(Query.text(http, "after"), "");
          http.json(backend.ledger().archive().givenUp(after));
        });
    writes.change(
        routes,
        "given-up/apply",
        Requests.GivenUp.class,
        (http, it, to) ->
            backend.applyGivenUp(it.ids(), Query.flag(http, "restartOthers", false), to));
    writes.change(
        routes,
        "given-up/discard",
        Requests.GivenUp.class,
        (it, to) -> to.discardGivenUp(it.ids()));
  }
}
