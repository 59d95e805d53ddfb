package io.causeline.api.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.causeline.api.ApiClient;
import io.causeline.api.Caller;
import io.causeline.api.Connection;
import io.causeline.api.Guard;
import io.causeline.api.Query;
import io.causeline.api.Refusal;
import io.causeline.api.StudiesClient;
import io.causeline.api.signin.OidcSettings;
import io.causeline.api.signin.Person;
import io.causeline.api.signin.SignIn;
import io.causeline.report.Json;
import io.javalin.Javalin;
import io.javalin.http.Context;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;

/**
 * Serves the web page and the API to a team, at a public address. It passes each request to a
 * cluster with its own credentials, and says for whom. The monitors then keep them to their sets.
 */
public final class TeamGateway implements AutoCloseable {
  /** Tells the page who is signed in. */
  private static final String PERSON = "Causeline-Person";

  private final ApiClient cluster;
  private final SignIn signIn;
  private final Javalin server;

  public TeamGateway(
      ApiClient cluster,
      InetSocketAddress listen,
      String publicUrl,
      OidcSettings settings,
      InstantSource clock)
      throws IOException {
    this.cluster = cluster;
    String origin = originOf(publicUrl);
    signIn = new SignIn(settings, URI.create(origin + "/"), clock);
    server =
        WebServer.start(
            listen,
            null,
            http -> Guard.ofPublicAddress(http, origin),
            routes -> {
              signIn.addTo(routes);
              // This moves on to another monitor by itself.
              routes.get("/api/v1/pages", http -> http.json(List.of()));
              routes.get("/api/v1/*", this::read);
              routes.head(Connection.READY, this::read);
              routes.post(StudiesClient.TRY, this::read);
              routes.post("/api/v1/*", this::change);
            });
  }

  /** As a browser writes it. */
  private static String originOf(String publicUrl) {
    URI url = OidcSettings.secure("--public-url", publicUrl);
    if (!url.getRawPath().matches("/?")
        || url.getRawQuery() != null
        || url.getRawFragment() != null
        || url.getRawUserInfo() != null) {
      throw Refusal.badInput(
          "--public-url has only a host and a port, as https://causeline.example");
    }
    return (url.getScheme() + "://" + url.getRawAuthority())
        .toLowerCase(Locale.ROOT)
        .replaceFirst("^(https://.*):443$|^(http://.*):80$", "$1$2");
  }

  private void read(Context http) throws IOException {
    http.header(PERSON, Query.encode(Json.MAPPER.writeValueAsString(signIn.senderOf(http))));
    Guard.checkWhileItLasts(http, () -> signIn.senderOf(http));
    WebGateway.passQuestion(http, cluster);
  }

  private void change(Context http) throws IOException {
    Person person = signIn.senderOf(http);
    ApiClient theirs =
        cluster.speakingFor(person.name(), person.sets()).noting(Caller.noteOf(http));
    JsonNode body = WriteRoutes.body(http, JsonNode.class);
    String path = WebGateway.pathOf(http);
    http.contentType("application/json")
        .result(theirs.passOn(path, body, WriteRoutes.basisOf(http)));
  }

  public int port() {
    return server.port();
  }

  @Override
  public void close() {
    server.stop();
  }
}
