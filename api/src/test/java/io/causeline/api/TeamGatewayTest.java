package io.causeline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.oauth2.sdk.util.URLUtils;
import io.causeline.api.server.ApiServer;
import io.causeline.api.server.TeamGateway;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With a {@link TestProvider}. The page's tests have a real one. */
@Timeout(60)
class TeamGatewayTest {
  private static final String PUBLIC = "https://causeline.example";
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  @TempDir static Path dir;
  private static TestProvider provider;
  private static TestMonitor monitor;
  private static ApiServer server;
  private static ApiClient cluster;
  private static TeamGateway gateway;
  private static volatile Duration ahead = Duration.ZERO;

  @BeforeAll
  static void start() throws Exception {
    provider = new TestProvider(dir);
    monitor = new TestMonitor(dir.resolve("ledger"));
    server = monitor.serve();
    cluster = new ApiClient(List.of("127.0.0.1:" + server.port()), null);
    gateway =
        new TeamGateway(
            cluster,
            TestMonitor.ANY_PORT,
            "https://Causeline.example:443/",
            provider.settings(
                "readers = staff\r\nadmins = ACME\\sre\r\nset.docks = docks, yard\r\n"),
            () -> Instant.now().plus(ahead));
  }

  @AfterAll
  static void stop() {
    gateway.close();
    server.close();
    monitor.close();
    provider.close();
  }

  @Test
  void aSessionOpensTheScreenThatWasAskedForAndEndsInAnHourOrOnRequest() throws Exception {
    assertThat(get("api/v1/status").statusCode()).isEqualTo(401);
    HttpResponse<String> back = signIn("sound", "%23/reports/9f");
    assertThat(back.headers().firstValue("Location")).contains(PUBLIC + "/#/reports/9f");
    assertThat(back.headers().allValues("Set-Cookie"))
        .allMatch(it -> it.matches("__Host-.*; HttpOnly; SameSite=Lax; Secure"));
    String session = cookie(back, "session");
    assertThat(get("api/v1/status", "Cookie", session).statusCode()).isEqualTo(200);

    ahead = ahead.plusMinutes(61);
    assertThat(get("api/v1/status", "Cookie", session).statusCode()).isEqualTo(401);

    HttpResponse<String> again = signIn("sound", "//elsewhere.example");
    assertThat(again.headers().firstValue("Location")).contains(PUBLIC + "/");
    assertThat(post("auth/logout", "{}", "Cookie", cookie(again, "session"))).isEqualTo(200);
    assertThat(get("api/v1/status", "Cookie", cookie(again, "session")).statusCode())
        .isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"expired", "endless", "audience", "issuer", "forged", "unsigned", "symmetric"})
  void aBadTokenLetsNobodyIn(String fault) throws Exception {
    HttpResponse<String> back = signIn(fault, "");
    assertThat(back.statusCode()).as(back.body()).isEqualTo(401);
    assertThat(back.headers().allValues("Set-Cookie")).noneMatch(it -> it.contains("session"));
    assertThat(get("api/v1/status", "Authorization", "Bearer " + provider.idToken).statusCode())
        .isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(strings = {"just expired", "null expiry"})
  void aProgramsTokenGetsNoGrace(String fault) throws Exception {
    String bearer = "Bearer " + provider.token(fault, "", "staff");

    assertThat(get("api/v1/status", "Authorization", bearer).statusCode()).isEqualTo(401);
  }

  @Test
  void aRequestThatWaitsDoesNotOutlastItsSession() throws Exception {
    String session = cookie(signIn("sound", ""), "session");
    var waiting =
        HTTP.sendAsync(
            request("api/v1/changes?kinds=report&waitMs=20000", "Cookie", session).build(),
            HttpResponse.BodyHandlers.ofString());
    // However late that request arrives, it must be refused.
    Thread.sleep(300);
    assertThat(post("auth/logout", "{}", "Cookie", session)).isEqualTo(200);
    monitor.store(Samples.reports(0, 1, "paid"));

    assertThat(waiting.get().statusCode()).isEqualTo(401);
    assertThat(waiting.get().body()).doesNotContain("paid");
  }

  @Test
  void aSignInMustBeTheOneThatThisBrowserBegan() throws Exception {
    assertThat(signIn("nonce", "").statusCode()).isEqualTo(401);
    HttpResponse<String> begun = get("auth/login");
    provider.idToken = provider.token("sound", parameter(begun, "nonce"), "docks");
    String callback = "auth/callback?code=c&state=" + parameter(begun, "state");
    assertThat(get(callback, "Cookie", cookie(get("auth/login"), "")).statusCode()).isEqualTo(401);
    assertThat(get(callback, "Cookie", cookie(begun, "")).statusCode()).isEqualTo(302);
  }

  @ParameterizedTest
  @CsvSource({
    "guests, 403, 403, 403",
    "staff, 200, 403, 403",
    "yard, 200, 200, 403",
    "ACME\\sre, 200, 200, 200"
  })
  void groupsSayWhatSomeoneMayDo(String group, int reading, int docks, int payments)
      throws Exception {
    String bearer = "Bearer " + provider.token("sound", "", group);
    String file = "{\"name\": \"f\", \"text\": \"%d\"}".formatted(group.hashCode());

    assertThat(get("api/v1/sets", "Authorization", bearer).statusCode()).isEqualTo(reading);
    assertThat(
            post(
                "api/v1/sets/docks",
                file,
                "Authorization",
                bearer,
                "Origin",
                "https://evil.example"))
        .isEqualTo(403);
    assertThat(post("api/v1/sets/docks", file, "Authorization", bearer, "Origin", PUBLIC))
        .isEqualTo(docks);
    assertThat(
            post(
                "api/v1/sets/payments",
                file,
                "Authorization",
                bearer,
                Requests.SETS,
                "payments",
                Requests.FOR,
                "bo"))
        .isEqualTo(payments);
    assertThat(cluster.audit(null, Long.MAX_VALUE, 9)).allMatch(it -> it.by().equals("ana"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "reader = staff | no setting 'reader'",
        "readers = | lets nobody in",
        "set.a/b = x | name has 1 to 63",
        "issuer = http://login.example | must be an https address",
        "client-id = | needs the setting 'client-id'"
      })
  void aBadSettingIsNamed(String line, String cause) {
    assertThatThrownBy(() -> provider.settings(line)).hasMessageContaining(cause);
  }

  private static HttpResponse<String> signIn(String fault, String screen) throws Exception {
    HttpResponse<String> begun = get("auth/login?to=" + screen);
    provider.idToken =
        provider.token(
            fault, fault.equals("nonce") ? "another" : parameter(begun, "nonce"), "docks");
    return get(
        "auth/callback?code=c&state=" + parameter(begun, "state"), "Cookie", cookie(begun, ""));
  }

  private static String parameter(HttpResponse<String> redirect, String name) {
    URI address = URI.create(redirect.headers().firstValue("Location").orElseThrow());
    Map<String, List<String>> all = URLUtils.parseParameters(address.getRawQuery());
    return Objects.requireNonNull(all.get(name)).get(0);
  }

  private static String cookie(HttpResponse<String> response, String name) {
    return response.headers().allValues("Set-Cookie").stream()
        .filter(it -> it.startsWith("__Host-causeline-" + name))
        .map(it -> it.substring(0, it.indexOf(';')))
        .findAny()
        .orElseThrow();
  }

  private static HttpResponse<String> get(String path, String... headers) throws Exception {
    return HTTP.send(request(path, headers).build(), HttpResponse.BodyHandlers.ofString());
  }

  @Test
  void aChangeWithNoBasisIsRefusedAsByAMonitor() throws Exception {
    String bearer = "Bearer " + provider.token("sound", "", "ACME\\sre");

    assertThat(postAsItIs("api/v1/sets/docks/clear", "{}", "Authorization", bearer)).isEqualTo(428);
  }

  private static int post(String path, String body, String... headers) throws Exception {
    Stream<String> basis = Stream.of(Requests.BASIS, "" + monitor.ledger().latestChange());
    return postAsItIs(path, body, Stream.concat(Stream.of(headers), basis).toArray(String[]::new));
  }

  private static int postAsItIs(String path, String body, String... headers) throws Exception {
    HttpRequest.Builder request = request(path, headers).header("Content-Type", "application/json");
    request.POST(HttpRequest.BodyPublishers.ofString(body));
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  private static HttpRequest.Builder request(String path, String... headers) {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + gateway.port() + "/" + path));
    return headers.length == 0 ? request : request.headers(headers);
  }
}
