package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.causeline.api.ApiClient;
import io.causeline.api.RuleFile;
import io.causeline.api.SetsClient;
import io.causeline.ledger.SetVersion;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.shipper.Sender;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.Triage;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Several teams' sets of rules and webhooks on one cluster. */
class TeamsTest extends WithMonitors {
  private static final String PAYMENTS =
      """
      label team "payments", runbook "https://wiki.example/paid"
      rule paid {
        when any sends Release(id: s)
        must be preceded by any receives Ack(id: s) within 1h
      }
      rule released {
        when any receives Ack(id: s)
        must be followed by any sends Release(id: s) within 1h
      }
      """;
  private static final String DOCKS =
      "rule dropped { label severity \"ticket\" never any sends Drop(crate: c) }";

  record Drop(long crate) {}

  /** By path, each call's body. */
  private final Map<String, List<JsonNode>> calls = new ConcurrentHashMap<>();

  private HttpServer receiver;

  @BeforeEach
  void listen() throws IOException {
    receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          callsTo(exchange.getRequestURI().getPath())
              .add(Json.MAPPER.readTree(exchange.getRequestBody()));
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    receiver.start();
  }

  @AfterEach
  void stopListening() {
    receiver.stop(0);
  }

  @Test
  void oneTeamsEditsLeaveAnothersMatchesOpenThroughTheLossOfTwoMonitors() throws Exception {
    ApiClient client = start(5);
    SetsClient sets = client.sets();
    var together = CompletableFuture.runAsync(() -> sets.apply("docks", "d.rules", DOCKS, false));
    sets.apply("payments", "p.rules", PAYMENTS, false);
    together.get();
    sets.addWebhook(url("/payments"), "payments");
    sets.addWebhook(url("/docks"), "docks");
    sets.removeWebhook(sets.addWebhook(url("/removed"), null).id());

    try (Sender sender = Sender.start()) {
      Recorder recorder = open(sender);
      Context context = new Context();
      ActorState dock = dock(recorder);
      for (int id = 1; id <= 100; id++) {
        recorder.root(context, "main", new Ack(id));
        recorder.step(context, dock, new Ack(id), context.stampId(), context.stampBits());
      }
      eventually().until(() -> counts(client, "released").open() == 100);
      String waits =
          "rule waits { when any sends Drop(crate: c) must cause any sends Ack(id: c) within 1h }";
      sets.apply("docks", "d.rules", "show id actor Crane = name \"*\" " + DOCKS + waits, false);
      stopTheLeaderAndAnother(client);
      recorder.send(context, new Drop(7));
      eventually().until(() -> counts(client, "waits").open() == 1);
      assertThat(sets.revert("docks", 1, false)).isEqualTo(new RuleFile(3, DOCKS));
      IntStream.rangeClosed(1, 101).forEach(id -> recorder.send(context, new Release(id)));
      eventually().until(() -> counts(client, "released").held() == 100);
      eventually().until(() -> !posted("/payments", "reports").isEmpty());
      eventually().until(() -> !posted("/docks", "gaps").isEmpty());
      recorder.close();
    }

    assertThat(client.reports()).extracting(Report::rule).containsExactly("dropped", "paid");
    assertThat(client.gaps()).flatMap(Gap::rules).containsOnly("waits");
    assertThat(posted("/payments", "gaps")).isEmpty();
    assertThat(posted("/payments", "reports"))
        .map(it -> it.get("set").asText() + " " + it.get("labels"))
        .containsOnly("payments {\"runbook\":\"https://wiki.example/paid\",\"team\":\"payments\"}");
    assertThat(posted("/docks", "reports"))
        .map(it -> it.get("rule").asText())
        .containsOnly("dropped");
    assertThat(callsTo("/removed")).isEmpty();
    assertThat(sets.history("docks")).extracting(SetVersion::version).containsExactly(1, 2, 3);
    assertThat(sets.file("payments", null)).isEqualTo(new RuleFile(1, PAYMENTS));
  }

  @Test
  void shadowRulesAndMutedGroupsAlertNobodyThroughTheLossOfTwoMonitors() throws Exception {
    ApiClient client = start(5);
    client.sets().apply("payments", "p.rules", PAYMENTS.replace("rule ", "shadow rule "), false);
    client.sets().addWebhook(url("/all"), null);

    try (Sender sender = Sender.start()) {
      Recorder recorder = open(sender);
      Context context = new Context();
      ActorState dock = dock(recorder);
      recorder.root(context, "main", new Ack(1));
      recorder.step(context, dock, new Ack(1), context.stampId(), context.stampBits());
      recorder.send(context, new Release(2));
      eventually().until(() -> client.reports().size() == 1);
      String group = client.muteGroup(client.groups().get(0).id().substring(0, 8), 0, "FRT-212");
      stopTheLeaderAndAnother(client);
      client.sets().apply("payments", "p.rules", PAYMENTS, false);
      recorder.send(context, new Release(1));
      recorder.send(context, new Release(3));
      eventually().until(() -> client.reports().size() == 2);
      client.resolveGroup(group, "");
      recorder.send(context, new Release(4));
      eventually()
          .until(() -> posted("/all", "reports").stream().anyMatch(it -> it.has("regressed")));
      eventually().until(() -> counts(client, "released").held() == 1);
      recorder.close();
    }

    List<Report> reports = client.reports();
    assertThat(reports)
        .map(Report::triage)
        .containsExactly(Triage.SHADOW, Triage.MUTED, Triage.REGRESSED);
    assertThat(posted("/all", "reports"))
        .map(it -> it.get("ids").toString())
        .containsOnly("[\"" + reports.get(2).id() + "\"]");
    assertThat(posted("/all", "reports").stream().dropWhile(it -> !it.has("regressed")))
        .isNotEmpty()
        .allMatch(it -> it.path("regressed").asBoolean());
    assertThat(client.gaps()).isEmpty();
  }

  @Test
  void whatIsRefusedChangesNothing() throws Exception {
    ApiClient client = start(1);
    SetsClient sets = client.sets();
    sets.apply("payments", "p.rules", PAYMENTS, false);
    sets.addWebhook(url("/secret"), "payments");
    SetsClient reader =
        new ApiClient(
                List.of(addresses.get(0).member().httpAddress()),
                Credentials.load(credentials(Access.READER)))
            .sets();
    String hashing = "hash field id rule lost { never dead letter Ack(id: i) }";

    try (Sender sender = Sender.start()) {
      open(sender).close();
    }
    Map<String, ThrowingCallable> refused = new LinkedHashMap<>();
    refused.put("already has a rule named 'paid'", () -> client.applyRules("a.rules", RULES));
    refused.put("payments (paid, released)", () -> sets.apply("docks", "d", hashing, false));
    refused.put("holds no rule", () -> sets.apply("payments", "p.rules", "", false));
    refused.put("a set's name", () -> sets.apply("a/b", "d.rules", DOCKS, false));
    refused.put("has no version 2", () -> sets.revert("payments", 2, false));
    refused.put("the sets are: payments", () -> sets.clear("payment", false));
    refused.put("named 'docks'", () -> sets.addWebhook(url("/docks"), "docks"));
    refused.put("http or https", () -> sets.addWebhook("docks", "payments"));
    refused.put("port must be", () -> sets.addWebhook("http://127.0.0.1:99999", null));
    refused.put("no webhook has the id", () -> sets.removeWebhook("7"));
    refused.put("cannot change anything", () -> reader.clear("payments", false));
    refused.put("use an admin's", () -> reader.addWebhook(url("/reader"), null));
    refused.put("no group of reports", () -> client.muteGroup("abcdef", 0, ""));
    refused.put("no group's id", () -> client.resolveGroup("../7", ""));
    refused.put("a mute lasts", () -> client.muteGroup("abcdef", -1, ""));
    refused.forEach((cause, call) -> assertThatThrownBy(call).hasMessageContaining(cause));

    assertThat(client.rules()).isEqualTo(new RuleFile(1, ""));
    assertThat(reader.webhooks()).singleElement().asString().doesNotContain("secret");
    assertThat(sets.apply("docks", "d", hashing, true).version()).isEqualTo(1);
    client.clearRules();
    assertThat(reader.texts()).containsOnlyKeys("docks", "payments");
  }

  private Recorder open(Sender sender) throws IOException {
    Recorder recorder =
        sender.open(
            RecorderConfig.of("app", addresses.stream().map(MonitorAddress::toString).toList())
                .withCredentials(credentials(Access.AGENT)));
    assertThat(recorder.awaitPlan(Duration.ofSeconds(30))).isTrue();
    return recorder;
  }

  private void stopTheLeaderAndAnother(ApiClient client) {
    List<String> names = addresses.stream().map(MonitorAddress::toString).toList();
    client.status().monitors().stream()
        .sorted(Comparator.comparing(it -> !it.leader()))
        .limit(2)
        .forEach(it -> monitors.get(names.indexOf(it.name())).close());
  }

  private static RuleCounts counts(ApiClient client, String rule) {
    return client.status().rules().stream()
        .filter(it -> it.name().equals(rule))
        .findAny()
        .orElseThrow()
        .counts();
  }

  private String url(String path) {
    return "http://127.0.0.1:" + receiver.getAddress().getPort() + path;
  }

  private List<JsonNode> callsTo(String path) {
    return calls.computeIfAbsent(path, unused -> new CopyOnWriteArrayList<>());
  }

  private List<JsonNode> posted(String path, String part) {
    return callsTo(path).stream().flatMap(body -> body.path(part).valueStream()).toList();
  }
}
