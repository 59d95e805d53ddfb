package io.causeline.api.webhook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.causeline.api.ApiClient;
import io.causeline.api.Samples;
import io.causeline.api.SetsClient;
import io.causeline.api.TestMonitor;
import io.causeline.api.WebhookInfo;
import io.causeline.api.server.ApiServer;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.MissedNews;
import io.causeline.ledger.RuleTags;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredWebhook;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a set's webhook is owed while its rules become shadow rules and back. */
@Timeout(60)
class AddedWebhooksTest {
  private TestMonitor monitor;
  private Ledger ledger;
  private HttpServer failing;
  private String url;

  @BeforeEach
  void open(@TempDir Path dir) throws Exception {
    monitor = new TestMonitor(dir);
    ledger = monitor.ledger();
    // With no handler, it answers 404.
    failing = HttpServer.create(TestMonitor.ANY_PORT, 0);
    failing.start();
    url = "http://127.0.0.1:" + failing.getAddress().getPort() + "/secret";
  }

  @AfterEach
  void close() {
    failing.stop(0);
    monitor.close();
  }

  @Test
  void whatBeganBeforeARuleBecameAShadowIsPostedToItsEnd() throws Exception {
    Instant alerting = install(false);
    suspect(1, alerting);
    suspect(2, alerting);
    ledger.switchRule("paid", false).join();
    suspect(3, install(true).plusSeconds(1));
    ledger.switchRule("paid", true).join();
    clear(2);
    clear(3);

    assertThat(owed())
        .containsExactlyInAnyOrder("1", Samples.id(1), "2", Samples.id(2), "rule-off-1");
  }

  @Test
  void aPromotionPostsNothingOfTheTimeAsAShadow() throws Exception {
    Instant quiet = install(true);
    suspect(1, quiet);
    suspect(2, quiet);
    suspect(3, install(false));
    clear(2);

    assertThat(owed()).containsExactlyInAnyOrder("3", Samples.id(3));
  }

  @Test
  void aRuleThatMovesLeavesItsNewsWithTheSetOfThatTime() throws Exception {
    Instant first = install(false);
    suspect(1, first);
    monitor.store(List.of(settled(2, first)));
    Instant away = move("payments", "docks");
    suspect(3, away);
    monitor.store(List.of(settled(4, away)));
    monitor.store(List.of(settled(5, move("docks", "payments"))));

    assertThat(owed()).containsExactlyInAnyOrder("1", Samples.id(1), Samples.id(2), Samples.id(5));
    assertThat(owedTo("docks")).containsExactlyInAnyOrder("3", Samples.id(3), Samples.id(4));
  }

  @Test
  void nothingIsPostedOfASecondTimeAsAShadow() throws Exception {
    suspect(1, install(false));
    suspect(2, install(true));
    suspect(3, install(false));
    suspect(4, install(true));

    assertThat(owed()).containsExactlyInAnyOrder("1", Samples.id(1), "3", Samples.id(3));
  }

  @Test
  void aSetThatHadARuleOnlyAsAShadowGetsNoneOfItsGaps() throws Exception {
    Instant quiet = install(true);
    monitor.store(
        List.of(), new Gap("g", List.of("paid"), quiet, null, "g", null, null, null, List.of()));
    move("payments", "docks");

    assertThat(owed()).isEmpty();
    assertThat(owedTo("docks")).containsExactly("g");
  }

  @Test
  void deletingWhatAWebhookWouldNotGetIsNoMiss() {
    install(false);
    monitor.store(List.of(Samples.report(1, "paid", "D"), Samples.report(2, "others", "D")));
    install(true);
    monitor.store(Samples.reports(3, 1, "paid"));
    var webhook = new StoredWebhook("a1", url, "payments");
    ledger.addWebhook(webhook).join();
    ledger.advanceCursor(webhook.cursor(), 0).join();

    ledger.deleteReports(List.of(Samples.id(1), Samples.id(2), Samples.id(3))).join();

    assertThat(MissedNews.total(ledger.view())).isEqualTo(1);
  }

  @Test
  void neitherAskingForValuesNorARemovalChangesTheCountOfMisses() {
    var webhook = new StoredWebhook("a1", url, null);
    ledger.addWebhook(webhook).join();
    ledger.advanceCursor(webhook.cursor(), 0).join();
    monitor.store(Samples.reports(1, 1, "paid"));
    ledger.deleteReports(List.of(Samples.id(1))).join();

    ledger.addWebhook(new StoredWebhook("a1", url + "#values", null)).join();
    assertThat(MissedNews.total(ledger.view())).isEqualTo(1);

    ledger.removeWebhook("a1").join();
    assertThat(MissedNews.total(ledger.view())).as("in the ledger, for a restart").isEqualTo(1);
  }

  @Test
  void aUrlThatWouldGetReportsTwiceIsRefused() {
    try (ApiServer server = monitor.serve(URI.create(url + "/flag"))) {
      SetsClient sets = new ApiClient(List.of("127.0.0.1:" + server.port()), null).sets();
      sets.apply("payments", "file", "text", false);
      sets.addWebhook(url + "/all", null);
      sets.addWebhook(url + "/all#values", null);
      sets.addWebhook(url, "payments");
      sets.addWebhook(url, "default");

      assertThatThrownBy(() -> sets.addWebhook(url + "/all", "payments"))
          .hasMessageContaining("twice");
      assertThatThrownBy(() -> sets.addWebhook(url, null)).hasMessageContaining("twice");
      assertThatThrownBy(() -> sets.addWebhook(url + "/flag#values", "payments"))
          .hasMessageContaining("--webhook")
          .hasMessageNotContaining("secret");
      assertThat(sets.webhooks()).hasSize(3);
    }
  }

  @Test
  void anIdLastsAsLongAsItsWebhookAndDoesNotFollowFromTheUrl() {
    try (ApiServer server = monitor.serve()) {
      SetsClient sets = new ApiClient(List.of("127.0.0.1:" + server.port()), null).sets();
      String id = sets.addWebhook(url, null).id();

      WebhookInfo again = sets.addWebhook(url + "#values", null);
      assertThat(again.id()).isEqualTo(id);
      assertThat(sets.webhooks()).containsExactly(again).allMatch(WebhookInfo::values);

      ledger.removeWebhook(id).join();
      assertThat(sets.addWebhook(url, null).id()).isNotEqualTo(id);
    }
  }

  private Instant install(boolean shadow) {
    var rules = List.of(new StoredRules.Definition("paid", "f", List.of("c")));
    var tags = Map.of("paid", new RuleTags("payments", Map.of(), shadow));
    var edit = new SetEdit("payments", "" + shadow, rules, tags, Map.of());
    return Times.instant(ledger.editSet(edit).join().appliedAt());
  }

  private Instant move(String from, String to) {
    ledger.editSet(new SetEdit(from, "", List.of(), Map.of(), Map.of())).join();
    var rules = List.of(new StoredRules.Definition("paid", "f", List.of("c")));
    var tags = Map.of("paid", new RuleTags(to, Map.of(), false));
    return Times.instant(
        ledger.editSet(new SetEdit(to, "text", rules, tags, Map.of())).join().appliedAt());
  }

  private static Report settled(int number, Instant at) {
    ObjectNode json = Json.MAPPER.valueToTree(Samples.report(number, "paid", "D"));
    return Json.MAPPER.convertValue(json.put("settledAt", at.toString()), Report.class);
  }

  /** With a gap of that time, whose id is the number. */
  private void suspect(int number, Instant at) {
    var suspects = List.of(settled(number, at));
    String id = Integer.toString(number);
    monitor.store(List.of(), new Gap(id, List.of("paid"), at, at, id, null, null, null, suspects));
  }

  private void clear(int number) {
    ledger
        .submit(new Findings(List.of(), List.of(), List.of(Samples.id(number)), Map.of(), Map.of()))
        .join();
  }

  private List<String> owed() throws InterruptedException {
    return owedTo("payments");
  }

  private List<String> owedTo(String set) throws InterruptedException {
    var receiver = new Receiver(new StoredWebhook("a1", url, set));
    return new Backlog(ledger, receiver.cursor(), receiver.audience())
        .next(99, false, 0).stream().map(News::id).toList();
  }
}
