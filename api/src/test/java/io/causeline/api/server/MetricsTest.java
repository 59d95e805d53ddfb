package io.causeline.api.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.api.Samples;
import io.causeline.api.TestMonitor;
import io.causeline.ledger.RuleTags;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.StoredRules;
import io.causeline.report.Findings;
import io.causeline.report.Json;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.report.Totals;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class MetricsTest {
  private TestMonitor monitor;
  private ApiServer server;
  private long installedAt;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    monitor = new TestMonitor(dir);
    server = monitor.serve();
    var rule = new StoredRules.Definition("paid", "paid");
    installedAt =
        monitor.ledger().applyRules("paid", List.of(rule)).join().rules().get(0).installedAt();
    count(1, 7, 1);
  }

  @AfterEach
  void stop() {
    server.close();
    monitor.close();
  }

  @Test
  void showsARulesSetAndLabels() throws Exception {
    var tags = new RuleTags("payments", Map.of("team", "a \"b\"", "le", "1"), true);
    var rules = List.of(new StoredRules.Definition("paid", ""));
    var others = monitor.ledger().view().rules().versionsBeside("payments");
    monitor
        .ledger()
        .editSet(new SetEdit("payments", "x", rules, Map.of("paid", tags), others))
        .get();

    assertThat(scrape())
        .contains(
            "causeline_rule_info{le=\"1\",rule=\"paid\",set=\"payments\",shadow=\"true\","
                + "team=\"a \\\"b\\\"\"} 1");
  }

  @Test
  void usesBaseUnitsAndRuleLabels() throws IOException {
    assertThat(scrape())
        .contains("causeline_verdicts_total{rule=\"paid\",verdict=\"violated\"} 2.0")
        .contains(
            "causeline_checked_lag_seconds 2.0",
            "causeline_monitor_lag_seconds 0.25",
            "causeline_monitor_records_total 9.0");
  }

  @Test
  void showsOnlyThisMonitorsPartOfARulesCost() throws IOException {
    assertThat(scrape())
        .contains(
            "causeline_monitor_rule_cpu_seconds_total{rule=\"paid\"} 1.5",
            "causeline_monitor_rule_state_bytes{rule=\"paid\"} 2000.0",
            "causeline_monitor_rule_questions_total{rule=\"paid\"} 10.0");
  }

  @Test
  void aMonitorThatRunsAndTakesNoPartIsNotUp() throws IOException {
    assertThat(scrape()).contains("causeline_monitors_up 1.0");
    monitor.takesPart = 0;
    assertThat(scrape()).contains("causeline_monitors_up 0.0");
  }

  @Test
  void showsAssumptionsOpenMatchesAndTheClock() throws IOException {
    submit(OpenSince.of("paid", 0, Times.micros(Samples.START.plusMillis(500))), Map.of());

    assertThat(scrape())
        .contains(
            "causeline_assumed_violations_total{rule=\"paid\"} 1.0",
            "causeline_suspects_total{rule=\"paid\"} 1.0",
            "causeline_oldest_open_match_seconds{rule=\"paid\"} 1.5",
            "causeline_webhook_given_up_total 0.0",
            "\ncauseline_wall_clock_distance_seconds ");
  }

  @Test
  void aRuleThatWasGivenATimeWindowHasNoOldestOpenMatch() throws IOException {
    submit(OpenSince.of("paid", 0, Times.micros(Samples.START.plusMillis(500))), Map.of());
    monitor.hasTimeWindow = true;

    assertThat(scrape()).doesNotContain("oldest_open_match_seconds");
  }

  @Test
  void aRaceInMidFlowIsNotCountedAsAssumingNothing() throws IOException {
    ObjectNode race = Json.MAPPER.valueToTree(Samples.reports(0, 1, "paid").get(0));
    race.put("noRootBetween", true).putArray("assumptions").add(Report.NO_OUTSIDE_ORDER);
    monitor.store(List.of(Json.MAPPER.treeToValue(race, Report.class)));

    assertThat(scrape())
        .contains("causeline_reported_total{assumes=\"little\",rule=\"paid\"} 1")
        .contains("causeline_reported_total{assumes=\"nothing\",rule=\"paid\"} 0");
  }

  @Test
  void aCountThatHasRisenHasAnAge() throws IOException {
    assertThat(scrape())
        .contains("causeline_suspects_age_seconds{rule=\"paid\"}")
        .contains("causeline_reported_age_seconds{assumes=\"nothing\",rule=\"paid\"} +Inf")
        .contains("causeline_reported_age_seconds{assumes=\"something\",rule=\"paid\"} +Inf");
    monitor.store(Samples.reports(0, 1, "paid"));

    assertThat(scrape())
        .contains("causeline_reported_age_seconds{assumes=\"nothing\",rule=\"paid\"}")
        .doesNotContain("causeline_reported_age_seconds{assumes=\"nothing\",rule=\"paid\"} +Inf")
        .contains("causeline_reported_age_seconds{assumes=\"something\",rule=\"paid\"} +Inf");
  }

  @Test
  void noCounterFallsWhenATriggerIsCheckedLate() throws IOException {
    count(2, 8, 0);

    assertThat(scrape())
        .contains(
            "causeline_verdicts_total{rule=\"paid\",verdict=\"held\"} 8.0",
            "causeline_verdicts_total{rule=\"paid\",verdict=\"unchecked\"} 1.0",
            "causeline_suspects_total{rule=\"paid\"} 1.0");
  }

  @Test
  void aStartingMonitorStatesNoCountThatItHasYetToLearn(@TempDir Path own) throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        TestMonitor starting = new TestMonitor(own, "127.0.0.1:" + silent.getLocalPort());
        ApiServer api = starting.serve();
        InputStream page =
            URI.create("http://127.0.0.1:" + api.port() + "/metrics").toURL().openStream()) {
      assertThat(page)
          .asString(StandardCharsets.UTF_8)
          .contains("webhook_failing")
          .doesNotContain("given_up");
    }
  }

  @Test
  void aNegativeFigureDoesNotFailThePage() throws IOException {
    monitor.records = -1;

    assertThat(scrape()).contains("causeline_ready 1.0");
  }

  @Test
  void aStoredReportIsCountedThoughItsRuleIsRemovedBeforeTheScrape() throws IOException {
    String series = "causeline_reported_total{assumes=\"nothing\",rule=\"paid\"} ";
    assertThat(scrape()).contains(series + "0.0");

    monitor.store(Samples.reports(1, 1, "paid"));
    monitor.ledger().applyRules("", List.of()).join();
    count(2, 7, 1);

    assertThat(scrape()).contains(series + "1.0");
  }

  /** One partition has ten triggers, of which two are violated. */
  private void count(long through, long held, long unchecked) {
    var share = new Totals.Share("paid", installedAt, 0, 10, held, 2, unchecked, 1, unchecked);
    submit(OpenSince.UNKNOWN, Map.of(0, new Totals(through, List.of(share))));
  }

  private void submit(OpenSince open, Map<Integer, Totals> totals) {
    monitor
        .ledger()
        .submit(new Findings(List.of(), List.of(), List.of(), Map.of(), Map.of(), open, totals))
        .join();
  }

  private String scrape() throws IOException {
    try (var body =
        URI.create("http://127.0.0.1:" + server.port() + "/metrics").toURL().openStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
