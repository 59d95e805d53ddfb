package io.causeline.api;

import io.causeline.report.Json;
import io.javalin.Javalin;
import io.javalin.json.JavalinJackson;

/** Serves one monitor's HTTP API. */
public final class ApiServer implements AutoCloseable {
  private final Javalin javalin;

  private ApiServer(Javalin javalin) {
    this.javalin = javalin;
  }

  public static ApiServer start(ApiConfig config, Backend backend) {
    if (config.credentials() != null || !config.listen().getAddress().isLoopbackAddress()) {
      throw Refusal.badInput("the API listens only on loopback, without credentials");
    }
    Javalin javalin =
        Javalin.create(
            setup -> {
              setup.showJavalinBanner = false;
              setup.startupWatcherEnabled = false;
              setup.jsonMapper(new JavalinJackson(Json.MAPPER, false));
            });
    new Routes(backend).addTo(javalin);
    javalin.exception(
        Refusal.class,
        (refusal, http) ->
            http.status(refusal.httpStatus())
                .json(new Requests.Failure(String.valueOf(refusal.getMessage()))));
    return new ApiServer(javalin.start(config.listen().getHostString(), config.listen().getPort()));
  }

  public int port() {
    return javalin.port();
  }

  @Override
  public void close() {
    javalin.stop();
  }
}
