package io.causeline.api.server;

import io.causeline.api.ApiConfig;
import io.causeline.api.Backend;
import io.causeline.api.Guard;
import io.causeline.api.PageAddress;
import io.causeline.api.Refusal;
import io.causeline.api.webhook.Webhooks;
import io.causeline.ledger.security.RenewedCredentials;
import io.javalin.Javalin;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves one monitor's HTTP API, web page and metrics, and calls its webhooks. */
public final class ApiServer implements AutoCloseable {
  private final Javalin server;
  private final Webhooks webhooks;

  private ApiServer(Javalin server, Webhooks webhooks) {
    this.server = server;
    this.webhooks = webhooks;
  }

  public static ApiServer start(ApiConfig config, Backend backend) {
    RenewedCredentials credentials = credentialsOf(config);
    PageAddress page = new PageAddress(backend, credentials != null);
    Webhooks webhooks = new Webhooks(config.webhooks(), backend, page);
    PageFailover pages = new PageFailover(backend.ledger(), credentials != null);
    Javalin server =
        WebServer.start(
            config.listen(),
            credentials,
            new Guard(config.listen().getHostString(), credentials, pages::origins),
            routes -> {
              routes.beforeMatched(KnownParameters.ROOT + "*", KnownParameters::require);
              ReadRoutes reads = new ReadRoutes(backend, pages);
              reads.addTo(routes);
              StudyRoutes.addTo(routes, backend);
              WriteRoutes writes = new WriteRoutes(backend);
              writes.addTo(routes, config.webhooks());
              new LinkRoutes(backend.ledger(), page).addTo(routes, reads.turns, writes);
              routes.get("/metrics", http -> Metrics.write(http, backend, webhooks, page));
            });
    webhooks.start();
    return new ApiServer(server, webhooks);
  }

  /** Holds the port for a monitor that cannot start yet, and gives the reason to all who ask. */
  public static Closeable excusing(ApiConfig config, Supplier<String> reason) {
    RenewedCredentials credentials = credentialsOf(config);
    Guard guard = new Guard(config.listen().getHostString(), credentials, List::of);
    Handler refusal =
        http -> {
          guard.handle(http);
          throw Refusal.unavailable(reason.get());
        };
    return WebServer.start(config.listen(), credentials, refusal, routes -> {})::stop;
  }

  private static @Nullable RenewedCredentials credentialsOf(ApiConfig config) {
    RenewedCredentials credentials = load(config.credentials());
    if (credentials == null && !config.listen().getAddress().isLoopbackAddress()) {
      throw Refusal.badInput("listening on " + config.listen() + " needs credentials");
    }
    return credentials;
  }

  private static @Nullable RenewedCredentials load(@Nullable Path folder) {
    try {
      return folder == null ? null : new RenewedCredentials(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public int port() {
    return server.port();
  }

  @Override
  public void close() {
    webhooks.close();
    server.stop();
  }

  /** The paths that take a POST, for the test that each is in the record of changes. */
  public List<String> postedPaths() {
    return paths(
        it -> it.isHttpMethod() && !List.of(HandlerType.GET, HandlerType.HEAD).contains(it));
  }

  /** The paths that take a GET, for the test that none answers a revoked certificate. */
  public List<String> readPaths() {
    return paths(HandlerType.GET::equals);
  }

  private List<String> paths(Predicate<HandlerType> method) {
    return server.unsafe.internalRouter.allHttpHandlers().stream()
        .map(it -> it.endpoint)
        .filter(it -> method.test(it.method))
        .map(it -> it.path)
        .toList();
  }
}
