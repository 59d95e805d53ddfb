package io.causeline.api.server;

import io.causeline.api.ApiClient;
import io.causeline.api.Connection;
import io.causeline.api.Guard;
import io.causeline.api.Refusal;
import io.causeline.api.Requests;
import io.causeline.api.StudiesClient;
import io.javalin.Javalin;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.UUID;

/**
 * Serves the web page on loopback and passes its reads to a cluster, with the user's credentials,
 * so that the browser needs no certificate. A one-run token keeps the machine's other users out.
 */
public final class WebGateway implements AutoCloseable {
  private final String token = UUID.randomUUID().toString();
  private final Javalin server;

  public WebGateway(ApiClient cluster, int port) {
    var listen = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    server =
        WebServer.start(
            listen,
            null,
            new Guard(listen.getHostString(), null, List::of),
            routes -> {
              routes.get("/auth/token", this::checkToken);
              routes.get("/api/v1/*", http -> relay(http, cluster));
              routes.head(Connection.READY, http -> relay(http, cluster));
              routes.post(StudiesClient.TRY, http -> relay(http, cluster));
            });
  }

  private void relay(Context http, ApiClient cluster) throws IOException {
    checkToken(http);
    passQuestion(http, cluster);
  }

  /** Relays a request that changes nothing. */
  static void passQuestion(Context http, ApiClient cluster) throws IOException {
    if (http.method().equals(HandlerType.POST)) {
      http.json(cluster.ask(pathOf(http), WriteRoutes.body(http, Requests.ApplyRules.class)));
    } else if (http.path().equals("/api/v1/stream")) {
      throw Refusal.notFound("'causeline web' passes on no stream; read 'changes' with 'waitMs'");
    } else {
      byte[] answer = cluster.relay(pathOf(http), ReadRoutes.waitOf(http));
      http.contentType(ReadRoutes.format(http).mediaType()).result(answer);
    }
  }

  static String pathOf(Context http) {
    String query = http.queryString() == null ? "" : "?" + http.queryString();
    try {
      return new URI(http.path() + query).toASCIIString();
    } catch (URISyntaxException e) {
      throw Refusal.badInput("the address is not percent-encoded: " + e.getReason());
    }
  }

  /** The page keeps the token for its own origin. A cookie would reach every port of the host. */
  public URI loginAddress() {
    return URI.create("http://127.0.0.1:" + server.port() + "/#token=" + token);
  }

  private void checkToken(Context http) {
    if (!MessageDigest.isEqual(
        ("Bearer " + token).getBytes(StandardCharsets.UTF_8),
        String.valueOf(http.header("Authorization")).getBytes(StandardCharsets.UTF_8))) {
      throw Refusal.forbidden("open the address that 'causeline web' printed to log in");
    }
  }

  @Override
  public void close() {
    server.stop();
  }
}
