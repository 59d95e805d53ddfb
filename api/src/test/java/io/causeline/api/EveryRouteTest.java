package io.causeline.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.api.server.ApiServer;
import io.causeline.api.server.TeamGateway;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Retention;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.StoredFindings;
import io.causeline.wire.protocol.Credentials;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends each of the server's routes repeated, late, with a lesser credential, with one that is
 * revoked meanwhile, and through {@code web}. {@link AuditTest} keeps the list of changes whole.
 */
@Timeout(180)
class EveryRouteTest {
  private static final String ROOT = "/api/v1/";

  /** Holds each request just after the look at the revocations with which it is let in. */
  private record Pause(CountDownLatch arrived, CountDownLatch goOn) {}

  private record Sent(String path, String body, long id, long basis) {}

  /** One holder of a credential, and where they send requests. */
  private record Sender(HttpClient http, String origin, List<String> headers) {
    CompletableFuture<HttpResponse<String>> send(
        String method, String path, String body, String... more) {
      var request =
          HttpRequest.newBuilder(URI.create(origin + path))
              .method(method, HttpRequest.BodyPublishers.ofString(body))
              .headers(headers.toArray(String[]::new));
      return http.sendAsync(
          (more.length == 0 ? request : request.headers(more)).build(),
          HttpResponse.BodyHandlers.ofString());
    }

    CompletableFuture<HttpResponse<String>> post(Sent change, long id, long seen) {
      String basis = id + " " + change.basis + " " + seen;
      return send("POST", change.path, change.body, Requests.BASIS, basis);
    }
  }

  @TempDir Path dir;
  private X509Bundle authority;
  private TestMonitor monitor;
  private ApiServer server;
  private ApiClient admin;
  private TestProvider provider;
  private TeamGateway gateway;
  private volatile @Nullable Pause pause;

  @BeforeEach
  void start() throws Exception {
    authority =
        new CertificateBuilder()
            .subject("CN=test")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    monitor = new TestMonitor(dir.resolve("ledger"));
    AuditTest.furnish(monitor);
    Ledger pausing = around(Ledger.class, monitor.ledger(), "unconfirmed", this::pauseAfter);
    server =
        ApiServer.start(
            new ApiConfig(TestMonitor.ANY_PORT, issue("OU=monitor"), List.of()),
            around(Backend.class, monitor, "ledger", real -> pausing));
    admin =
        new ApiClient(List.of("127.0.0.1:" + server.port()), Credentials.load(issue("OU=admin")));
    provider = new TestProvider(dir);
    var settings = provider.settings("readers = staff\nadmins = sre\nset.yard = yard");
    gateway =
        new TeamGateway(
            admin, TestMonitor.ANY_PORT, "https://web.example", settings, InstantSource.system());
  }

  @AfterEach
  void stop() {
    gateway.close();
    provider.close();
    server.close();
    monitor.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noChangeTakesEffectTwiceOrLateOrForALesserCredential(boolean throughWeb) throws Exception {
    Sender allowed = throughWeb ? signedIn("sre") : holding(issue("OU=admin"));
    List<Sender> lesser =
        throughWeb
            ? List.of(signedIn("staff"), signedIn("yard"), signedIn("guests"), anonymous())
            : List.of(
                holding(issue("OU=reader")),
                holding(issue("OU=agent")),
                holding(issue("OU=monitor")),
                holding(issue("CN=cy,OU=admin of yard,OU=reader")),
                holding(revoked(issue("CN=bo,OU=admin"))),
                speakingForBo(holding(issue("CN=ada,OU=admin of docks,OU=reader"))));
    List<Sent> made = new ArrayList<>();
    for (String line : AuditTest.REQUESTS.replace("REPORT", Samples.id(1)).lines().toList()) {
      String[] cell = line.split(" *\\| *", -1);
      Sent change = change(cell[0], cell[1], made.size());
      for (Sender other : lesser) {
        assertThat(other.post(change, -1, change.basis).get().statusCode()).as(line).isIn(401, 403);
      }
      HttpResponse<String> answer = allowed.post(change, change.id, change.basis).get();
      assertThat(answer.statusCode()).as(line + answer.body()).isEqualTo(200);
      made.add(change);
    }

    long last = latest();
    Map<String, CompletableFuture<HttpResponse<String>>> repeats = new HashMap<>();
    for (Sent change : made) {
      repeats.put(change.path + change.body, allowed.post(change, change.id, last));
      for (long seen : List.of(change.basis, last)) {
        HttpResponse<String> late = allowed.post(change, -1, seen).get();
        assertThat(late.statusCode()).as("late " + change).isIn(400, 404, 409, 503);
      }
    }
    repeats.forEach(
        (change, answer) -> assertThat(answer.join().statusCode()).as(change).isLessThan(500));
    assertThat(latest()).as("the latest change").isEqualTo(last);
  }

  @Test
  void aFirstAttemptDoesNotUndoARemovalThatCameSinceItBegan() throws Exception {
    Sender sender = holding(issue("OU=admin"));
    String id = admin.sets().addWebhook("http://127.0.0.1:1/a", null).id();
    Sent add = change("webhooks", "{\"url\": \"http://127.0.0.1:1/a#values\"}", 1);
    admin.sets().removeWebhook(id);

    assertThat(sender.post(add, add.id, latest()).get().statusCode()).isEqualTo(409);
    assertThat(admin.sets().webhooks()).isEmpty();
  }

  @Test
  void aCommandsChangeDoesNotUndoOneThatCameAfterItsRead() {
    ApiClient command = admin.forOneCommand();
    Retention read = command.stored().retention();
    Retention later = new Retention(0, 0, 864_000, 0);
    admin.retain(later);

    assertThatThrownBy(() -> command.retain(read))
        .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.httpStatus()).isEqualTo(409));
    assertThat(admin.stored().retention()).isEqualTo(later);
  }

  @Test
  void noReadIsAnsweredOnceItsCertificateIsRevoked() throws Exception {
    Path folder = issue("CN=ada,OU=reader");
    Sender ada = holding(folder);
    List<String> paths = readPaths();
    var held = new Pause(new CountDownLatch(paths.size() + 1), new CountDownLatch(1));
    pause = held;
    List<CompletableFuture<HttpResponse<String>>> answers = new ArrayList<>();
    paths.forEach(path -> answers.add(ada.send("GET", path, "")));
    answers.add(ada.send("POST", StudiesClient.TRY, "{\"name\": \"f\", \"text\": \"\"}"));
    held.arrived.await();
    pause = null;
    revoked(folder);
    held.goOn.countDown();

    assertThat(answers)
        .map(CompletableFuture::join)
        .filteredOn(it -> it.statusCode() != 403 || !it.body().contains("revoked"))
        .isEmpty();
  }

  @Test
  void noReadIsAnsweredWithoutTheRightToRead() throws Exception {
    Sender reader = holding(issue("OU=reader"));
    Sender staff = signedIn("staff");
    List<Sender> others = List.of(holding(issue("OU=agent")), anonymous(), signedIn("guests"));
    for (String path : readPaths()) {
      if (!path.startsWith(ROOT) || path.equals(ROOT + "pages")) {
        continue;
      }
      for (Sender other : others) {
        assertThat(other.send("GET", path, "").get().statusCode()).as(path).isIn(401, 403);
        assertThat(other.send("HEAD", path, "").get().statusCode()).as(path).isIn(401, 403, 405);
      }
      for (Sender allowed : List.of(reader, staff)) {
        assertThat(allowed.send("HEAD", path, "").get().statusCode())
            .as(path)
            .isEqualTo(path.equals(Connection.READY) ? 200 : 405);
      }
    }
  }

  @Test
  void noReadShowsTheSecretOfKeysAndIds() throws Exception {
    Sender reader = holding(issue("OU=reader"));
    long secret = monitor.ledger().view().clusterId();
    for (String path : readPaths()) {
      if (!path.equals(ROOT + "stream")) {
        assertThat(reader.send("GET", path, "").get().body())
            .as(path)
            .doesNotContain(
                Long.toHexString(secret), Long.toString(secret), Long.toUnsignedString(secret));
      }
    }
  }

  private List<String> readPaths() {
    List<String> paths = new ArrayList<>(server.readPaths());
    paths.replaceAll(it -> it.replace("{set}", "docks").replace("{id}", Samples.id(1)));
    paths.add(ROOT + "changes?waitMs=1");
    return paths;
  }

  private long latest() {
    return monitor.ledger().latestChange();
  }

  private Sent change(String route, String body, long id) {
    String group =
        monitor.ledger().archive().groups().stream()
            .filter(it -> it.rule().equals("paid"))
            .map(StoredFindings.Group::id)
            .findAny()
            .orElse("");
    String hook = admin.sets().webhooks().stream().map(WebhookInfo::id).findAny().orElse("");
    String path = ROOT + route.replace("{set}", "docks").replace("{id}", group);
    return new Sent(path, body.replace("HOOK", hook), id, latest());
  }

  private Path issue(String subject) throws Exception {
    X509Bundle own =
        new CertificateBuilder()
            .subject(subject)
            .addSanIpAddress("127.0.0.1")
            .buildIssuedBy(authority);
    Path folder = Files.createTempDirectory(dir, "credentials");
    Files.writeString(folder.resolve(Credentials.AUTHORITY_FILE), authority.getCertificatePEM());
    Files.writeString(folder.resolve(Credentials.CERTIFICATE_FILE), own.getCertificatePEM());
    Files.writeString(folder.resolve(Credentials.KEY_FILE), own.getPrivateKeyPEM());
    return folder;
  }

  private Path revoked(Path folder) throws Exception {
    String serial = Credentials.serialOf(Credentials.load(folder).chain()[0]);
    admin.revoke(List.of(new Revocation(serial, "somebody", Instant.now().plusSeconds(3_600))));
    return folder;
  }

  private Sender holding(Path folder) throws Exception {
    Credentials own = Credentials.load(folder);
    SSLContext tls = SSLContext.getInstance("TLSv1.3");
    tls.init(own.keys().getKeyManagers(), own.trust().getTrustManagers(), null);
    return new Sender(
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls).build(),
        "https://127.0.0.1:" + server.port(),
        List.of("Content-Type", "application/json"));
  }

  private static Sender speakingForBo(Sender sender) {
    return new Sender(
        sender.http,
        sender.origin,
        List.of("Content-Type", "application/json", Requests.FOR, "bo"));
  }

  private Sender signedIn(String group) throws Exception {
    return atWeb("Authorization", "Bearer " + provider.token("sound", "", group));
  }

  private Sender anonymous() {
    return atWeb(Requests.FOR, "ana");
  }

  private Sender atWeb(String header, String value) {
    return new Sender(
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(),
        "http://127.0.0.1:" + gateway.port(),
        List.of("Content-Type", "application/json", header, value));
  }

  private Object pauseAfter(Object view) {
    Pause held = pause;
    if (held != null) {
      held.arrived.countDown();
      try {
        held.goOn.await();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
    return view;
  }

  /** The real thing, but the result of one method passes through {@code after}. */
  private static <T> T around(Class<T> type, T real, String name, Function<Object, Object> after) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              try {
                Object result = method.invoke(real, arguments);
                return method.getName().equals(name) ? after.apply(result) : result;
              } catch (InvocationTargetException e) {
                throw requireNonNull(e.getCause());
              }
            }));
  }
}
