package io.causeline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.causeline.api.server.ApiServer;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.StoredFindings;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SuspectsApiTest {
  private TestMonitor monitor;
  private ApiServer server;
  private ApiClient client;

  @BeforeEach
  void open(@TempDir Path dir) throws Exception {
    monitor = new TestMonitor(dir);
    server = monitor.serve();
    client = new ApiClient(List.of("127.0.0.1:" + server.port()), null);
    suspect("paid", 1, 3);
  }

  @AfterEach
  void close() {
    server.close();
    monitor.close();
  }

  @Test
  void aSurveyReadsOnlyTheFirstOfManyKeysAndCountsEverySuspect() {
    for (int part = 0; part < 30; part++) {
      monitor.store(List.of(), Samples.keyedGap("part-" + part, 5_000));
    }
    monitor.store(
        List.of(), Samples.keyedGap("last", 2).withSuspects(Samples.reports(100, 4, "keyed")));

    GapSurvey survey = client.surveyGaps(overdue -> {});

    Map<String, Gap> gaps = survey.gaps().stream().collect(Collectors.toMap(Gap::id, it -> it));
    assertThat(gaps).hasSize(32);
    Gap first = Objects.requireNonNull(gaps.get("part-0"));
    Gap last = Objects.requireNonNull(gaps.get("last"));
    assertThat(first.keys()).hasSize(5_000);
    assertThat(survey.lacksKeysOf(first)).isFalse();
    assertThat(last.keys()).isEmpty();
    assertThat(survey.lacksKeysOf(last)).isTrue();
    assertThat(survey.unreadSuspectsOf(last)).isEqualTo(4);
  }

  @Test
  void theyHaveTheGroupsThatTheirReportsWould() {
    suspect("billed", 10, 5);
    monitor.store(Samples.reports(1, 1, "paid"));

    assertThat(client.suspectGroups(ReportSearch.ALL))
        .extracting(
            StoredFindings.Group::rule, StoredFindings.Group::count, StoredFindings.Group::example)
        .containsExactly(tuple("billed", 5L, Samples.id(14)), tuple("paid", 2L, Samples.id(3)));
    assertThat(groups("paid", null))
        .extracting(StoredFindings.Group::id)
        .containsExactly(client.groups().get(0).id());
    Object key = client.suspect(Samples.id(11)).bindings().values().iterator().next();
    assertThat(groups(null, key.toString()))
        .extracting(StoredFindings.Group::count, StoredFindings.Group::example)
        .containsExactly(tuple(1L, Samples.id(11)));
  }

  @Test
  void aFollowerHearsOfEachAndOfItsClearing() throws Exception {
    BlockingQueue<Change> heard = new LinkedBlockingQueue<>();
    Set<StoredFindings.Written.Kind> kinds = Set.of(StoredFindings.Written.Kind.SUSPECT);
    Thread follower = new Thread(() -> client.follow(kinds, 0, heard::add, text -> {}, () -> {}));
    follower.start();
    try {
      for (Report suspect : Samples.reports(1, 3, "paid")) {
        assertThat(heard.take().suspect()).isEqualTo(suspect);
      }
      clear(99);
      clear(2);
      assertThat(heard.take().cleared())
          .extracting(StoredFindings.Cleared::id)
          .isEqualTo(Samples.id(2));
    } finally {
      follower.interrupt();
      follower.join();
    }
  }

  @Test
  void theFeedHasThemOnlyIfAskedAndOnlyAsTheyNowStand() throws IOException {
    clear(1);
    clear(1);
    monitor.store(Samples.reports(2, 1, "paid"));

    assertThat(changes("")).hasSize(2).allMatch(it -> it.gap() != null || it.report() != null);
    assertThat(changes("?kinds=suspect,report"))
        .satisfiesExactly(
            it -> assertThat(it.suspect()).extracting(Report::id).isEqualTo(Samples.id(3)),
            it ->
                assertThat(it.cleared())
                    .extracting(StoredFindings.Cleared::id)
                    .isEqualTo(Samples.id(1)),
            it -> assertThat(it.report()).extracting(Report::id).isEqualTo(Samples.id(2)));
    assertThatThrownBy(() -> changes("?kinds=suspects")).hasMessageContaining("kinds must list");
  }

  private void suspect(String rule, int first, int count) {
    List<Report> suspects = Samples.reports(first, count, rule);
    monitor.store(List.of(), Samples.gap(rule, false, List.of(rule)).withSuspects(suspects));
  }

  private void clear(int number) {
    List<String> ids = List.of(Samples.id(number));
    monitor.ledger().submit(new Findings(List.of(), List.of(), ids, Map.of(), Map.of())).join();
  }

  private List<StoredFindings.Group> groups(@Nullable String rule, @Nullable String key) {
    return client.suspectGroups(new ReportSearch(rule, key, null, null, null, null));
  }

  private List<Change> changes(String query) throws IOException {
    return Json.MAPPER.readValue(client.relay("/api/v1/changes" + query), Page.class).changes();
  }
}
