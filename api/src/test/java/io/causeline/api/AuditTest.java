package io.causeline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.api.server.ApiServer;
import io.causeline.ledger.AuditEntry;
import io.causeline.ledger.Author;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.RuleTags;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.report.Json;
import io.causeline.report.NodeState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The record of changes, and what a set's admin may change. */
@Timeout(90)
class AuditTest {
  /** A request of each path, and what the record then says. The first words are its route. */
  static final String REQUESTS =
      """
      switches | {"scope":"rule","name":"paid","on":false} | off | docks | rule paid
      groups/{id}/mute | {"seconds":86400,"note":""} | groups mute | docks | of paid, for 1d
      groups/{id}/resolve | {"note":""} | groups resolve | docks | of paid
      groups/{id}/reopen | {} | groups reopen | docks | of paid
      sets/{set}/webhooks | {"url":"http://127.0.0.1:1/secret#values"} | webhooks add | docks | on 127.0.0.1, with values
      webhooks/remove | {"id":"HOOK"} | webhooks remove | docks | on 127.0.0.1
      sets/{set} | {"name":"f","text":"second"} | rules apply | docks | version 2
      sets/{set}/revert | {"version":1} | rules revert | docks | version 3, as version 1
      sets/{set}/clear | {} | rules clear | docks | version 4
      rules | {"name":"f","text":"any"} | rules apply | default | version
      rules/clear | {} | rules clear | default | version
      webhooks | {"url":"http://127.0.0.1:1/secret"} | webhooks add | | on 127.0.0.1
      links | {"name":"logs","url":"https://logs.example/{id}"} | links set | | logs https
      links/remove | {"name":"logs"} | links remove | | logs
      switches | {"scope":"node","name":"node-1","on":false} | off | | node node-1
      switches | {"scope":"fleet","name":"","on":true} | on | | fleet
      nodes/end-seen | {"id":1,"end":"MACHINE"} | nodes end-seen | | node 1: machine
      nodes/ended | {"id":1} | nodes gone | | node-1
      nodes/gone | {"name":"node-2"} | nodes gone | | node-2
      nodes/expected | {"name":"pod","run":{"container":"u/app","boot":"b","startMillis":1,"endMillis":2},"agoMillis":1} | nodes expected | | pod
      nodes/all-back | {} | nodes all-back | |
      retention | {"reportSeconds":0,"reportBytes":0,"gapSeconds":864000,"nodeSeconds":0} | retention | | gaps 10d
      reports/delete | {"ids":["REPORT"]} | reports delete | | REPORT
      certificates/revoke | {"certificates":[{"serial":"1f","name":"bo","expires":"2099-01-01T00:00:00Z"}]} | revoke | | bo (1f)
      given-up/apply | {"ids":[]} | monitors given-up | | apply
      given-up/discard | {"ids":[]} | monitors given-up | | discard
      monitors/add | {"name":"127.0.0.1:2"} | monitors add | | 127.0.0.1:2
      monitors/replace | {"name":"127.0.0.1:2","with":"127.0.0.1:3"} | monitors replace | | with 127.0.0.1:3
      monitors/remove | {"name":"127.0.0.1:3"} | monitors remove | | 127.0.0.1:3
      """;

  /** The first is tested as the cluster is founded, and the second in {@code RestoreTest}. */
  private static final List<String> WITH_NO_MAJORITY = List.of("monitors/init", "monitors/recover");

  /** These change nothing. */
  private static final List<String> QUESTIONS = List.of("rules/try");

  private TestMonitor monitor;
  private ApiServer server;
  private ApiClient client;

  @BeforeEach
  void found(@TempDir Path dir) throws Exception {
    monitor = new TestMonitor(dir, List.of());
    server = monitor.serve();
    client = new ApiClient(List.of("127.0.0.1:" + server.port()), null);
    assertRefused(() -> client.speakingFor("ana", List.of("docks")).allowFounding());
    while (!client.allowFounding() || !client.allReady() || latest().isEmpty()) {
      Thread.sleep(20);
    }
    furnish(monitor);
  }

  /** Stores what the {@link #REQUESTS} name. */
  static void furnish(TestMonitor monitor) throws Exception {
    Ledger ledger = monitor.ledger();
    var rules = Stream.of("paid", "billed").map(it -> new StoredRules.Definition(it, it)).toList();
    var docks = new RuleTags("docks", Map.of(), false);
    var tags = Map.of("paid", docks, "billed", new RuleTags("payments", Map.of(), false));
    ledger.editSet(new SetEdit("payments", "theirs", rules, tags, Map.of())).get();
    ledger.editSet(new SetEdit("docks", "first", rules, tags, Map.of("payments", 1))).get();
    monitor.store(List.of(Samples.report(1, "paid", "D-1"), Samples.report(2, "billed", "D-1")));
    for (String node : List.of("node-1", "node-2")) {
      int id = ledger.registerNode(node, node, 0, 0).get().id();
      ledger.setNodeStatus(id, NodeState.Status.SILENT, 1).get();
    }
  }

  @AfterEach
  void stop() {
    server.close();
    monitor.close();
  }

  @Test
  void everyPathThatChangesAnythingIsRecordedAndOnlyASetsOwnAreOpenToItsAdmin() throws Exception {
    assertThat(latest()).singleElement().matches(it -> it.action().equals("monitors init"));
    Set<String> tried = new HashSet<>(WITH_NO_MAJORITY);
    tried.addAll(QUESTIONS);
    for (String line : REQUESTS.replace("REPORT", Samples.id(1)).lines().toList()) {
      String[] cell = line.split(" *\\| *", -1);
      tried.add(cell[0]);
      long before = latest().get(0).number();
      assertRefused(() -> send(client.speakingFor("bo", List.of("payments")), cell[0], cell[1]));
      assertRefused(() -> send(client.speakingFor("cy", List.of()), cell[0], cell[1]));

      List<String> sets = cell[3].isEmpty() ? null : List.of(cell[3]);
      send(client.speakingFor("ana", sets).noting("FRT-212 für é"), cell[0], cell[1]);

      AuditEntry entry = latest().get(0);
      assertThat(entry)
          .as(line)
          .extracting(AuditEntry::number, AuditEntry::by, AuditEntry::via, AuditEntry::note)
          .containsExactly(before + 1, "ana", System.getProperty("user.name"), "FRT-212 für é");
      assertThat(entry.action()).isEqualTo(cell[2]);
      assertThat(entry.set()).isEqualTo(sets == null ? null : cell[3]);
      assertThat(entry.detail()).contains(cell[4]).doesNotContain("secret");
    }

    assertThat(server.postedPaths())
        .as("a new path needs a line in REQUESTS")
        .map(path -> path.substring("/api/v1/".length()))
        .containsExactlyInAnyOrderElementsOf(tried);
    assertThat(client.audit("docks", Long.MAX_VALUE, 500)).hasSize(9);
    assertThat(client.audit("docks", 5, 2)).map(AuditEntry::number).containsExactly(4L, 3L);
    assertThat(client.sets().history("docks").get(1).by()).isEqualTo("ana");
  }

  @Test
  void whoFoundedAClusterIsRecordedThoughTheMonitorStopsAtOnce(@TempDir Path other)
      throws Exception {
    try (TestMonitor first = new TestMonitor(other, List.of())) {
      first.ledger().note(new Author("ana", null, null, null, null), "monitors init", "");
    }
    try (TestMonitor again = new TestMonitor(other)) {
      while (again.ledger().archive().audit(null, Long.MAX_VALUE, 1).isEmpty()) {
        Thread.sleep(20);
      }
      assertThat(again.ledger().archive().audit(null, Long.MAX_VALUE, 9))
          .map(AuditEntry::by)
          .containsExactly("ana");
    }
  }

  @Test
  void aRevocationThatComesWithARecoveryHoldsAtOnceAndOutlastsARestart(@TempDir Path other)
      throws Exception {
    try (TestMonitor first = new TestMonitor(other, List.of())) {
      var expires = Instant.now().plusSeconds(3600);
      first
          .ledger()
          .revokeOnceReady(
              Author.MONITORS, List.of(new Revocation("3f2a", "causeline-reader", expires)));
      assertThat(first.ledger().isRevoked("3f2a")).isTrue();
    }
    try (TestMonitor again = new TestMonitor(other)) {
      assertThat(again.ledger().isRevoked("3f2a")).isTrue();
      while (again.ledger().view().storage().revoked().isEmpty()) {
        Thread.sleep(20);
      }
      assertThat(again.ledger().view().storage().revoked()).containsExactly("3f2a");
      while (again.ledger().archive().audit(null, Long.MAX_VALUE, 9).stream()
          .noneMatch(it -> it.detail().equals("causeline-reader (3f2a)"))) {
        Thread.sleep(20);
      }
    }
  }

  @Test
  void whatIsRefusedOrChangesNoTextLeavesNoEntry() {
    ApiClient ana = client.speakingFor("ana", List.of("docks"));

    assertRefused(() -> ana.sets().apply("docks", "f", "hashes", /* restartOthers= */ true));
    assertThatThrownBy(() -> client.removeLink("none")).hasMessageContaining("no link");
    assertThatThrownBy(() -> ana.noting("x".repeat(257))).hasMessageContaining("at most 256");
    ana.sets().apply("docks", "f", "first", /* restartOthers= */ false);

    assertThat(latest()).map(AuditEntry::action).containsExactly("monitors init");
  }

  private List<AuditEntry> latest() {
    return client.audit(null, Long.MAX_VALUE, 1);
  }

  private void send(ApiClient sender, String route, String body) throws IOException {
    String group =
        monitor.ledger().archive().groups().stream()
            .filter(it -> it.rule().equals("paid"))
            .map(StoredFindings.Group::id)
            .findAny()
            .orElse("");
    String hook = client.sets().webhooks().stream().map(WebhookInfo::id).findAny().orElse("");
    sender.write(
        "/api/v1/" + route.replace("{set}", "docks").replace("{id}", group),
        Json.MAPPER.readTree(body.replace("HOOK", hook)));
  }

  private static void assertRefused(ThrowingCallable change) {
    assertThatThrownBy(change)
        .isInstanceOfSatisfying(
            Refusal.class, it -> assertThat(it.httpStatus()).as(it.getMessage()).isEqualTo(403));
  }
}
