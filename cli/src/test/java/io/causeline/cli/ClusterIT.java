package io.causeline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.causeline.api.ApiClient;
import io.causeline.api.Status;
import io.causeline.cli.cluster.Authority;
import io.causeline.cli.cluster.Clients;
import io.causeline.cli.cluster.LocalCluster;
import io.causeline.cli.cluster.Ports;
import io.causeline.cli.cluster.Processes;
import io.causeline.cli.terminal.Exit;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/**
 * An operator's day with five monitors under TLS. The steps share one cluster and build on each
 * other.
 */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClusterIT {
  private static final Set<String> posted = ConcurrentHashMap.newKeySet();

  @TempDir static Path dir;
  @TempDir static Path scratch;
  private static HttpServer webhook;
  private static LocalCluster cluster;
  private static volatile boolean webhookAccepts;

  @BeforeAll
  @Timeout(180)
  static void up() throws Exception {
    webhook = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    webhook.createContext(
        "/",
        exchange -> {
          boolean accepts = webhookAccepts;
          if (accepts) {
            Json.MAPPER
                .readTree(exchange.getRequestBody())
                .findValues("ids")
                .forEach(ids -> ids.forEach(id -> posted.add(id.asText())));
          }
          exchange.sendResponseHeaders(accepts ? 204 : 503, -1);
          exchange.close();
        });
    webhook.start();
    causeline(
            "up",
            "--tls",
            "--memory=384m",
            "--webhook=http://127.0.0.1:" + webhook.getAddress().getPort())
        .succeeded();
    cluster = LocalCluster.open(dir);
    Authority.issueMissing(scratch.resolve("other"), List.of());
    // This stranger trusts the cluster, so it is the monitor that must refuse.
    Files.write(
        scratch.resolve("other/monitor/ca.pem"),
        Files.readAllBytes(role("admin").resolve("ca.pem")));
    Files.write(
        scratch.resolve("other/admin/ca.pem"), Files.readAllBytes(role("admin").resolve("ca.pem")));
  }

  @AfterAll
  static void down() throws Exception {
    webhook.stop(0);
    causeline("down").succeeded();
    assertThat(LocalCluster.open(dir).isRunning()).isFalse();
  }

  @Test
  @Order(0)
  void strictInstallsNothingThatTheCatalogCannotVouchFor() throws Exception {
    Path file = Files.writeString(scratch.resolve("early.rules"), "rule x { never Dock fails }");
    Packaged.Result strict = causeline("rules", "apply", "--strict", file);

    assertThat(strict.exit()).isEqualTo(Exit.FAILED);
    assertThat(strict.err()).contains("the catalog is empty");
    assertThat(cluster.client().rules().version()).isZero();
  }

  @Test
  @Order(1)
  void simulatedNodesAreReported() throws Exception {
    causeline(
            "sim",
            "--truth",
            scratch.resolve("truth"),
            "--nodes=3",
            "--rate=2000",
            "--seconds=2",
            "--bug-rate=0.2")
        .succeeded();
    Report report = cluster.client().reports().get(0);

    assertThat(causeline("reports", report.id()).succeeded())
        .contains(report.summary(), "<== trigger");
    assertThat(
            Json.MAPPER
                .readValue(causeline("reports", report.id(), "--json").succeeded(), Report.class)
                .id())
        .isEqualTo(report.id());
    assertThat(causeline("status").succeeded())
        .contains("Checked through", "leader", report.rule());
  }

  @Test
  @Order(2)
  void aBadRuleFileChangesNothing() throws Exception {
    long version = cluster.client().rules().version();
    Path file = Files.writeString(scratch.resolve("bad.rules"), "rule x {\n  when nothing\n}");
    Packaged.Result result = causeline("rules", "apply", file);

    assertThat(result.exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(result.err()).containsPattern("bad.rules:\\d+:\\d+: ");
    assertThatThrownBy(() -> cluster.client().applyRules("api.rules", "rule {"))
        .hasMessageStartingWith("api.rules:1:");
    assertThatThrownBy(() -> cluster.client().applyRules("empty.rules", "# nothing yet"))
        .hasMessageContaining("holds no rule");
    assertThat(cluster.client().rules().version()).isEqualTo(version);
  }

  @Test
  @Order(3)
  void aPersonChangesOnlyTheirSetUnderTheirNameUntilTheyAreRevoked() throws Exception {
    Packaged.run("credentials", dir.resolve("credentials"), "--person=Zoe O'Neil", "--set=yard")
        .succeeded();
    Path own = role("people/Zoe O'Neil");
    ApiClient zoe = Clients.of(cluster.monitors(), own).noting("FRT-1");
    assertThat(Credentials.load(own).chain()[0].getNotAfter())
        .isBefore(Instant.now().plus(Duration.ofDays(8)));

    zoe.sets().apply("yard", "f", "rule yard { never any sends Weighed(tare: t) }", false);
    assertThatThrownBy(zoe::clearRules).hasMessageContaining("may change only the set yard");
    assertThatThrownBy(() -> zoe.speakingFor("root", List.of("default")).clearRules())
        .hasMessageContaining("only an admin's credential");
    zoe.sets().clear("yard", false);
    causeline("revoke", role("authority/issued/Zoe O'Neil"), "--note=left").succeeded();

    assertThatThrownBy(zoe::reports).hasMessageContaining("revoked");
    assertThat(causeline("audit", "--limit=3").succeeded().lines().skip(1))
        .satisfiesExactly(
            line -> assertThat(line).contains("Zoe O'Neil", "\"FRT-1\"  now reads: Weighed.tare"),
            line -> assertThat(line).contains("rules clear  yard"),
            line -> assertThat(line).contains("causeline-admin", "revoke", "O'Neil (", "left"));
  }

  @Test
  @Order(3)
  void eachRoleGetsOnlyItsPartOfTheApi() throws Exception {
    ApiClient reader = Clients.of(cluster.monitors(), role("reader"));
    ApiClient agent = Clients.of(cluster.monitors(), role("agent"));

    assertThat(reader.reports()).isNotEmpty();
    assertThatThrownBy(() -> reader.applyRules("x", "")).hasMessageContaining("cannot change");
    assertThatThrownBy(() -> reader.deleteReports(List.of())).hasMessageContaining("cannot change");
    assertThatThrownBy(agent::reports).hasMessageContaining("cannot use the API");
    assertThatThrownBy(() -> agent.applyRules("x", "")).hasMessageContaining("cannot use the API");
    assertThatThrownBy(Clients.of(cluster.monitors(), null)::status)
        .hasMessageContaining("--credentials");
    assertThatThrownBy(Clients.of(cluster.monitors(), scratch.resolve("other/admin"))::status)
        .hasMessageContaining("--credentials");
  }

  @Test
  @Order(4)
  void everyPortHangsUpOnAMissingWrongOrLesserCredential() throws Exception {
    MonitorAddress monitor = cluster.monitors().get(0);
    SSLContext anonymous = SSLContext.getInstance("TLSv1.3");
    anonymous.init(
        new KeyManager[0], Credentials.load(role("reader")).trust().getTrustManagers(), null);
    for (int port = monitor.port(); port < monitor.port() + MonitorAddress.PORTS; port++) {
      assertThat(hangsUp(port, anonymous)).as("no credential on %d", port).isTrue();
      assertThat(hangsUp(port, tls(scratch.resolve("other/monitor"))))
          .as("a stranger on %d", port)
          .isTrue();
    }
    for (int port : List.of(monitor.peerPort(), monitor.ledgerPort())) {
      assertThat(hangsUp(port, tls(role("monitor")))).as("a monitor on %d", port).isFalse();
      for (String lesser : List.of("agent", "reader", "admin")) {
        assertThat(hangsUp(port, tls(role(lesser)))).as("%s on %d", lesser, port).isTrue();
      }
    }
    assertThat(hangsUp(monitor.agentPort(), tls(role("agent")))).isFalse();
    assertThat(hangsUp(monitor.agentPort(), tls(role("reader")))).isTrue();
  }

  @Test
  @Order(5)
  @EnabledIf("hasPrometheus")
  void prometheusScrapesTheExampleConfiguration() throws Exception {
    Path examples = Path.of("../deploy/prometheus");
    String targets =
        cluster.monitors().stream().map(it -> it.host() + ":" + it.httpPort()).toList().toString();
    Path config = dir.resolve("credentials/prometheus.yml");
    Files.writeString(
        config,
        Files.readString(examples.resolve("prometheus.yml")).replaceFirst("\\[m0.*]", targets));
    Files.copy(examples.resolve("alerts.yml"), config.resolveSibling("alerts.yml"));
    String address = "127.0.0.1:" + Ports.findFree(1);
    List<String> command =
        List.of(
            "prometheus",
            "--config.file=" + config,
            "--web.listen-address=" + address,
            "--storage.tsdb.path=" + scratch.resolve("tsdb"));
    Process prometheus = Processes.logged(command, scratch.resolve("prometheus.log")).start();
    int agentPort = cluster.monitors().get(0).agentPort();
    var agent =
        (SSLSocket) tls(role("agent")).getSocketFactory().createSocket("127.0.0.1", agentPort);
    try (agent) {
      agent.startHandshake();
      String api = "http://" + address + "/api/v1/";
      Packaged.await(
          () ->
              prometheus.isAlive()
                  && get(api + "query?query=sum(causeline_ready)").contains("\"5\"]"));
      assertThat(get(api + "query?query=causeline_verdicts_total"))
          .contains("\"verdict\":\"violated\"");
      assertThat(get(api + "label/__name__/values"))
          .as("the metrics that the alerts use")
          .contains(
              Pattern.compile("causeline_\\w+")
                  .matcher(Files.readString(examples.resolve("alerts.yml")))
                  .results()
                  .map(name -> '"' + name.group() + '"')
                  .toList());
      assertThat(get(api + "rules"))
          .contains("CauselineViolation")
          .doesNotContain("\"health\":\"err\"");
    } finally {
      prometheus.destroyForcibly().waitFor();
    }
  }

  @Test
  @Order(6)
  void theNextLeaderPostsWhatTheCrashedOneCouldNot() throws Exception {
    ApiClient client = cluster.client();
    List<String> ids = client.reports().stream().map(Report::id).toList();
    int leader =
        cluster.monitors().stream()
            .map(Object::toString)
            .toList()
            .indexOf(
                client.status().monitors().stream()
                    .filter(Status.Monitor::leader)
                    .findAny()
                    .orElseThrow()
                    .name());
    long pid = Long.parseLong(Files.readString(dir.resolve("monitor-" + leader + "/pid")).strip());
    Processes.kill(List.of(ProcessHandle.of(pid).orElseThrow()));
    webhookAccepts = true;

    Packaged.await(() -> posted.containsAll(ids));
    assertThat(client.reports()).extracting(Report::id).containsAll(ids);
    assertThat(causeline("up").succeeded()).contains("(1 started)");
  }

  @Test
  @Order(7)
  void switchingARuleOffIsAGap() throws Exception {
    causeline("off", "rule", "paid-release").succeeded();
    assertThat(causeline("gaps", "--open").succeeded()).contains("OPEN GAP", "paid-release");

    causeline("on", "rule", "paid-release").succeeded();
    Packaged.await(() -> cluster.client().status().openGaps() == 0);
  }

  @Test
  @Order(8)
  void deletesOneRulesReports() throws Exception {
    List<Report> before = cluster.client().reports();
    String rule = before.get(0).rule();
    assertThat(causeline("reports", "--rule", rule + "x").err()).contains("did you mean '" + rule);
    causeline("reports", "delete", "--rule", rule).succeeded();

    assertThat(cluster.client().reports())
        .extracting(Report::id)
        .containsExactlyInAnyOrderElementsOf(
            before.stream().filter(it -> !it.rule().equals(rule)).map(Report::id).toList());
  }

  @Test
  @Order(9)
  void clearsTheRulesOnlyWhenAskedTo() throws Exception {
    String text = "rule r {\n  when A sends Ping must cause B stops within 1s\n}\n";
    Path windows = Files.writeString(scratch.resolve("crlf.rules"), text.replace("\n", "\r\n"));
    assertThat(causeline("up", "--rules", windows).succeeded()).contains("paid-release: removed");
    assertThat(causeline("rules", "show").succeeded()).isEqualTo(text);

    causeline("rules", "clear").succeeded();
    assertThat(cluster.client().rules().text()).isEmpty();
  }

  @Test
  @Order(10)
  void otherUsersCannotReadAMonitorsFolder() throws Exception {
    assertThat(Files.getPosixFilePermissions(dir.resolve("monitor-0/ledger")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  static boolean hasPrometheus() {
    return Stream.of(System.getenv("PATH").split(":"))
        .anyMatch(folder -> Files.exists(Path.of(folder, "prometheus")));
  }

  private static Packaged.Result causeline(Object... arguments) throws Exception {
    return Packaged.run(Stream.concat(Stream.of(arguments), Stream.of("--dir", dir)).toArray());
  }

  private static Path role(String name) {
    return dir.resolve("credentials").resolve(name);
  }

  private static SSLContext tls(Path folder) throws IOException {
    return Credentials.load(folder).context();
  }

  /** Whether the monitor ends a connection on which the client has only shaken hands. */
  private static boolean hangsUp(int port, SSLContext tls) throws IOException {
    try (SSLSocket socket =
        (SSLSocket) tls.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
      SSLParameters forGrpc = socket.getSSLParameters();
      forGrpc.setApplicationProtocols(new String[] {"h2"});
      socket.setSSLParameters(forGrpc);
      socket.setSoTimeout(2000);
      try {
        socket.getInputStream().readAllBytes();
        return true;
      } catch (IOException e) {
        return !(e instanceof SocketTimeoutException);
      }
    }
  }

  private static String get(String url) {
    try (var body = URI.create(url).toURL().openStream()) {
      return new String(body.readAllBytes(), UTF_8);
    } catch (IOException notUpYet) {
      return "";
    }
  }
}
