package io.causeline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.causeline.api.server.ApiServer;
import io.causeline.api.server.HeldAnswers;
import io.causeline.ledger.AgentNotes;
import io.causeline.ledger.SkippedPositions;
import io.causeline.ledger.StoredFindings.Written;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large items in the feed, and a reader whose place is in another cluster's. */
@Timeout(60)
class FeedTest {
  @TempDir Path dir;

  @Test
  void aGapComesWithAllItsSuspectsButFewLongChainsAndEachChainCanBeHad() throws Exception {
    List<Report> suspects = IntStream.range(0, 20).mapToObj(Samples::withLongChain).toList();
    Gap gap = Samples.gap("large", false, List.of("long")).withSuspects(suspects);
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      monitor.store(List.of(), gap);

      for (String path : List.of("changes", "changes?waitMs=1", "gaps", "gaps/large")) {
        JsonNode answer = get(server, path);
        assertThat(answer.toString().length()).as(path).isLessThan(1_200_000);
        assertThat(answer.findValue("suspects")).as(path).hasSize(20);
      }
      JsonNode last = get(server, "suspects/" + Samples.id(19)).get("suspects").get(19);
      assertThat(Json.MAPPER.convertValue(last, Report.class)).isEqualTo(suspects.get(19));
      ApiClient client = clientOf(server.port());
      assertThat(client.withChains(client.gap("large")).equals(gap)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"changes?limit=10", "changes?limit=10&waitMs=1"})
  void aFreshGapPassesTheReportsThatAReaderHasYetToRead(String path) throws Exception {
    Gap gap = Samples.gap("fresh", true, List.of("paid"));
    Report suspect = Samples.withLongChain(999);
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      monitor.store(Samples.reports(0, 300, "paid"));
      long after = get(server, path).get("next").asLong();
      monitor.store(
          List.of(), gap.withKeys(List.of(Map.of("id", "7"))).withSuspects(List.of(suspect)));

      JsonNode page = get(server, path + "&after=" + after);
      assertThat(page.get("changes")).hasSize(11);
      assertThat(Json.MAPPER.convertValue(page.get("changes").get(0), Change.class))
          .isEqualTo(Change.of(after, gap));
      String notice = page.at("/changes/0/gap").toString();
      assertThat(GapsAhead.isNotice(new Written(Written.Kind.GAP, notice))).isTrue();
      assertThat(page.get("next").asLong()).isEqualTo(after + 10);
      assertThat(get(server, path + "&kinds=report&after=" + after).get("changes")).hasSize(10);
    }
  }

  @Test
  void norDoesOneWaitBehindAFewLargeGaps() throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      for (int at = 0; at < 3; at++) {
        List<Report> suspects =
            IntStream.range(20 * at, 20 * at + 20).mapToObj(Samples::withLongChain).toList();
        monitor.store(
            List.of(), Samples.gap("large-" + at, false, List.of("long")).withSuspects(suspects));
      }

      assertThat(get(server, "changes?kinds=gap&limit=1").get("changes"))
          .map(it -> it.at("/gap/id").asText())
          .containsExactly("large-2", "large-1", "large-0");
    }
  }

  @Test
  void oneNoticeCoversAllThatAPageHasNoRoomFor() throws Exception {
    List<String> rules = IntStream.range(0, 1_200).mapToObj(at -> "rule-" + at).toList();
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      monitor.store(Samples.reports(0, 1, "paid"));
      monitor.store(
          List.of(),
          rules.stream()
              .map(rule -> Samples.gap(rule, rule.equals("rule-5"), List.of(rule)))
              .toArray(Gap[]::new));

      Page page = Json.MAPPER.convertValue(get(server, "changes?limit=1"), Page.class);
      List<Gap> notices =
          page.changes().stream().map(Change::gap).filter(Objects::nonNull).toList();
      assertThat(notices).hasSize(GapsAhead.NOTICES_MOST);
      assertThat(notices).flatMap(Gap::rules).containsExactlyInAnyOrderElementsOf(rules);
      assertThat(notices).filteredOn(it -> it.to() == null).hasSize(1);
    }
  }

  @Test
  void aStreamLetsLittleLieBetweenASlowReaderAndANewGap() throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve();
        Socket reader = new Socket()) {
      monitor.store(IntStream.range(0, 80).mapToObj(Samples::withLongChain).toList());
      reader.setReceiveBufferSize(64 << 10);
      reader.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
      reader
          .getOutputStream()
          .write(
              "GET /api/v1/stream HTTP/1.0\r\nHost: localhost\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      var lines =
          new BufferedReader(
              new InputStreamReader(reader.getInputStream(), StandardCharsets.UTF_8));
      assertThat(lines.readLine()).contains("200");
      // The sockets fill meanwhile. On a slow machine they hold less, and the test still passes.
      Thread.sleep(500);
      monitor.store(List.of(), Samples.gap("fresh", true, List.of("paid")));

      assertThat(
              lines
                  .lines()
                  .takeWhile(it -> !it.equals("event: gap"))
                  .mapToInt(String::length)
                  .sum())
          .isLessThan(2 << 20);
    }
  }

  @Test
  void aStreamGivesItOnceOutOfTurnAndOnceInItsTurn() throws Exception {
    Gap gap = Samples.gap("fresh", true, List.of("paid"));
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      monitor.store(Samples.reports(0, 600, "paid"));
      monitor.store(List.of(), gap);
      BlockingQueue<Change> seen = new LinkedBlockingQueue<>();
      ApiClient client = clientOf(server.port());
      Thread follower = new Thread(() -> client.follow(0, seen::add, outage -> {}, () -> {}));
      follower.start();

      assertThat(seen.take()).isEqualTo(Change.of(0, gap));
      for (int report = 0; report < 600; report++) {
        assertThat(seen.take().report()).isNotNull();
      }
      assertThat(seen.take().gap()).isEqualTo(gap);
      follower.interrupt();
    }
  }

  @Test
  void aFollowerGetsTheOverdueGapThoughTheLedgerAnswersNoRead() throws Exception {
    Gap gap = Samples.gap("overdue", true, List.of("paid"));
    try (TestMonitor monitor = new TestMonitor(dir, "127.0.0.1:1", "127.0.0.1:2");
        ApiServer server = monitor.serve()) {
      BlockingQueue<Change> seen = new LinkedBlockingQueue<>();
      ApiClient client = clientOf(server.port());
      Thread follower = new Thread(() -> client.follow(7, seen::add, outage -> {}, () -> {}));
      follower.start();
      monitor.overdue = List.of(gap);

      assertThat(seen.take()).isEqualTo(Change.of(7, gap));
      follower.interrupt();
      JsonNode page = get(server, "changes?after=7&waitMs=10000");
      assertThat(page.at("/changes/0/gap/id").asText()).isEqualTo("overdue");
      assertThat(page.get("next").asLong()).isEqualTo(7);
      assertThatThrownBy(() -> get(server, "changes?after=7&waitMs=1&kinds=report"))
          .hasMessageContaining("503");
    }
  }

  @Test
  void soDoesAReaderOfTheListOfGaps() throws Exception {
    Gap gap = Samples.gap("overdue", true, List.of("paid"));
    try (TestMonitor monitor = new TestMonitor(dir, "127.0.0.1:1", "127.0.0.1:2");
        ApiServer server = monitor.serve()) {
      monitor.overdue = List.of(gap);

      JsonNode page = get(server, "gaps");
      assertThat(page.at("/changes/0/gap/id").asText()).isEqualTo("overdue");
      assertThat(page.get("stalled").asBoolean()).isTrue();
      assertThat(get(server, "gaps/overdue").get("id").asText()).isEqualTo("overdue");
      assertThat(get(server, "coverage").at("/left/rules")).isEmpty();
      BlockingQueue<List<Gap>> seen = new LinkedBlockingQueue<>();
      var whole = CompletableFuture.runAsync(() -> clientOf(server.port()).gaps(seen::add));
      assertThat(seen.take()).containsExactly(gap);
      assertThat(whole).as("the overdue gap alone never passes for the list").isNotCompleted();
    }
  }

  @Test
  void answersBeyondTheFirstFewWaitCompressedAndArriveWhole() throws IOException {
    byte[] answer = "an event ".repeat(10_000).getBytes(StandardCharsets.UTF_8);
    HeldAnswers answers = new HeldAnswers(1);
    try (InputStream first = answers.hold(answer);
        InputStream second = answers.hold(answer)) {
      assertThat(second).isInstanceOf(InflaterInputStream.class);
      assertThat(first.readAllBytes()).isEqualTo(second.readAllBytes()).isEqualTo(answer);
    }
    assertThat(answers.hold(answer)).isInstanceOf(ByteArrayInputStream.class);
  }

  @Test
  void aReaderWhoHadAGapOpenGetsItsEndAfterItIsWithdrawn() throws Exception {
    String id = AgentNotes.GAP + "1";
    Gap open = new Gap(id, List.of("r"), Samples.START, null, "", null, null, null, List.of());
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      monitor.store(List.of(), open);
      long place = get(server, "changes").get("next").asLong();
      monitor.store(List.of(), open.endingAt(Samples.START.plusSeconds(9)));
      long sawItClosed = get(server, "changes?after=" + place).get("next").asLong();
      monitor
          .ledger()
          .submit(new Findings(List.of(), List.of(), List.of(id), Map.of(), Map.of()))
          .join();

      assertThat(get(server, "changes?after=" + sawItClosed).get("changes").findValuesAsText("id"))
          .containsExactly(id);
      for (String path : List.of("changes?", "changes?waitMs=1&", "gaps?", "gaps?brief=true&")) {
        JsonNode changes = get(server, path + "after=" + place).get("changes");
        assertThat(changes.findValuesAsText("id")).as(path).containsExactly(id);
        assertThat(changes.findValue("to")).as(path).isEqualTo(changes.findValue("from"));
        assertThat(get(server, path + "after=0").get("changes")).as(path).isEmpty();
      }
      monitor.store(Samples.reports(0, 1, "paid"));
      assertThat(monitor.ledger().view().gaps()).isZero();
      assertThat(new ApiClient(List.of("127.0.0.1:" + server.port()), null).gaps()).isEmpty();
    }
  }

  @Test
  void aPlaceOfAnotherLineageOrPastTheEndStartsAgain() throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      long start = monitor.ledger().view().sequence();
      monitor.store(Samples.reports(0, 3, "paid"));
      String own = get(server, "status").get("lineage").asText();

      for (String path : List.of("changes?", "changes?waitMs=1&", "changes/reports?")) {
        assertThat(get(server, path + "after=" + (start + 2) + "&lineage=" + own).get("changes"))
            .hasSize(1);
        assertThat(get(server, path + "after=" + (start + 2) + "&lineage=other").get("changes"))
            .hasSize(3);
        assertThat(get(server, path + "after=" + (start + 4)).get("changes")).hasSize(3);
        assertThat(get(server, path + "after=" + (start + 3)).get("lineage").asText())
            .isEqualTo(own);
      }
    }
  }

  @Test
  void aBarePositionOfAnEarlierClusterSkipsNothing() throws Exception {
    long place;
    try (TestMonitor old = new TestMonitor(dir.resolve("old"))) {
      old.store(Samples.reports(0, 2, "paid"));
      place = old.ledger().view().sequence();
    }
    try (TestMonitor fresh = new TestMonitor(dir.resolve("fresh"));
        ApiServer server = fresh.serve()) {
      Feed empty = new Feed(fresh.ledger(), fresh.ledger().archive(), 0, null);
      assertThat(empty.await(Duration.ofMillis(1))).as("a change in an empty feed").isFalse();

      fresh.store(Samples.reports(2, 3, "paid"));

      assertThat(get(server, "changes?after=" + place).get("changes")).hasSize(3);
      assertThat(place).as("exact in JavaScript").isLessThan(1L << 53);
    }
  }

  @Test
  void norDoesOneThatAnOutageHasPassedOverWhileAnOwnOneAlwaysHolds() throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      monitor.store(Samples.reports(0, 2, "paid"));
      List<Long> own = new ArrayList<>(List.of(monitor.ledger().view().sequence()));
      long foreign = own.get(0) + 3_600_000_000L;
      for (int outages = 1; outages <= SkippedPositions.KEPT + 2; outages++) {
        monitor.aheadMicros = outages * 7_200_000_000L;
        monitor.store(Samples.reports(1 + outages, 1, "paid"));
        own.add(monitor.ledger().view().sequence());

        assertThat(get(server, "changes?after=" + foreign).get("changes")).hasSize(2 + outages);
        assertThat(get(server, "changes?after=" + own.get(0)).get("changes")).hasSize(outages);
        assertThat(get(server, "changes?after=" + own.get(1)).get("changes")).hasSize(outages - 1);
      }
    }
  }

  @Test
  void aFollowerMissesNothingOfANewClusterThatIsAlreadyPastItsPlace() throws Exception {
    BlockingQueue<String> seen = new LinkedBlockingQueue<>();
    try (TestMonitor old = new TestMonitor(dir.resolve("old"));
        TestMonitor fresh = new TestMonitor(dir.resolve("fresh"))) {
      old.store(Samples.reports(0, 1, "paid"));
      fresh.store(Samples.reports(1, 2, "paid"));
      ApiServer first = old.serve();
      var listen = new InetSocketAddress(InetAddress.getLoopbackAddress(), first.port());
      Thread follower =
          new Thread(
              () ->
                  clientOf(listen.getPort())
                      .follow(
                          0,
                          change -> seen.add(Objects.requireNonNull(change.report()).id()),
                          outage -> {},
                          () -> seen.add("again")));
      follower.start();
      assertThat(seen.take()).isEqualTo(Samples.id(0));

      first.close();
      try (ApiServer unused = ApiServer.start(new ApiConfig(listen, null, List.of()), fresh)) {
        assertThat(seen.take()).isEqualTo("again");
        assertThat(List.of(seen.take(), seen.take())).containsExactly(Samples.id(1), Samples.id(2));
      } finally {
        follower.interrupt();
        follower.join();
      }
    }
  }

  private static ApiClient clientOf(int port) {
    return new ApiClient(List.of("127.0.0.1:" + port), null);
  }

  private static JsonNode get(ApiServer server, String path) throws IOException {
    URI address = URI.create("http://127.0.0.1:" + server.port() + "/api/v1/" + path);
    try (InputStream answer = address.toURL().openStream()) {
      return Json.MAPPER.readTree(answer);
    }
  }
}
