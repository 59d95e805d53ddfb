package io.causeline.api.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.causeline.api.Backend;
import io.causeline.api.PageAddress;
import io.causeline.api.Samples;
import io.causeline.api.TestMonitor;
import io.causeline.ledger.GroupMark;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.MissedNews;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.View;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.HangsOn;
import io.causeline.report.Json;
import io.causeline.report.Report;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A webhook on a real ledger and socket, with a clock that the test moves. */
@Timeout(60)
class WebhookTest {
  @TempDir static Path dir;
  private static TestMonitor monitor;

  private final List<String> bodies = new CopyOnWriteArrayList<>();
  private final List<Notification> taken = new CopyOnWriteArrayList<>();
  private final String path = "/" + UUID.randomUUID();
  private volatile ToIntFunction<String> status = body -> 204;
  private volatile String retryAfter = "";
  private HttpServer server;
  private Webhook webhook;
  private long nanos;

  @BeforeAll
  static void open() throws Exception {
    monitor = new TestMonitor(dir);
  }

  @AfterAll
  static void close() {
    monitor.close();
  }

  @BeforeEach
  void listen() throws IOException {
    server = HttpServer.create(TestMonitor.ANY_PORT, 0);
    server.createContext(
        "/",
        exchange -> {
          String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          int answer = status.applyAsInt(body);
          bodies.add(body);
          if (answer == 204) {
            taken.add(Json.MAPPER.readValue(body, Notification.class));
          }
          exchange.getResponseHeaders().add("Retry-After", retryAfter);
          exchange.sendResponseHeaders(answer, -1);
          exchange.close();
        });
    server.start();
    monitor
        .ledger()
        .advanceCursor(receiver("").cursor(), monitor.ledger().view().sequence())
        .join();
    webhook = newLeader("");
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @ParameterizedTest(name = "the ledger has it: {0}")
  @ValueSource(booleans = {true, false})
  void theOverdueGapIsPostedOnceOutOfTurnAndWaitsOnlyIfTheLedgerHasIt(boolean isStored) {
    var hurried = new AtomicInteger();
    var calls =
        new OverdueCalls(receiver(""), webhook, monitor, hurried::incrementAndGet, () -> nanos);
    monitor.overdue = List.of(Samples.gap("overdue", true, List.of("paid")));
    try {
      calls.run(view -> isStored);
      assertThat(taken).hasSize(isStored ? 0 : 1);

      nanos += OverdueCalls.IN_TURN.toNanos();
      calls.run(view -> isStored);
      calls.run(view -> isStored);
      assertThat(hurried).hasValue(1);
      assertThat(taken).singleElement().extracting(Notification::gaps).isEqualTo(monitor.overdue);
    } finally {
      monitor.overdue = List.of();
    }
  }

  @Test
  void valuesGoOnlyToAReceiverThatAsksForThem() {
    monitor.store(List.of(Samples.doubtful(1, "ada")), Samples.keyedGap("keyed", 1));
    run(1);
    assertThat(bodies).singleElement().asString().doesNotContain("ada", "shipment");

    webhook = newLeader("#values");
    monitor.store(List.of(Samples.doubtful(2, "ada")));
    run(1);
    assertThat(ids()).containsExactly(Samples.id(1), Samples.id(2));
    assertThat(taken.get(1).reports().get(0).summary()).contains("ada");
    assertThat(taken.get(1).reports().get(0).ruleText()).contains("rule paid");
  }

  @Test
  void suspectsArePostedApartFromReportsOnceAndThenTheirClearing() {
    var loss = new HangsOn("lost", "west fell silent", "west", Samples.START, null);
    Report suspect = Samples.report(7_100, "paid", "ada").hangingOn(loss);
    monitor.store(
        List.of(), Samples.gap("lost", false, List.of("paid")).withSuspects(List.of(suspect)));
    run(1);
    webhook = newLeader("");
    var cleared = new Findings(List.of(), List.of(), List.of(suspect.id()), Map.of(), Map.of());
    monitor.ledger().submit(cleared).join();
    run(1);

    assertThat(ids()).isEmpty();
    assertThat(taken.get(0).suspects())
        .flatMap(Notification.Group::ids)
        .containsExactly(suspect.id());
    assertThat(taken.get(0).text()).contains("paid, clause 1: 1 suspected under gap lost");
    assertThat(taken.get(0).suspects().get(0).link()).endsWith("/#/suspects/" + suspect.id());
    assertThat(taken.get(1).cleared()).containsExactly(suspect.id());
    assertThat(bodies).noneMatch(body -> body.contains("ada"));
    assertThat(bodies.get(1)).doesNotContain("suspected");
  }

  @Test
  void doubtfulReportsAreGroupedApartAndSaySo() {
    monitor.store(List.of(Samples.report(10, "paid", "D"), Samples.doubtful(11, "D")));
    run(1);

    assertThat(taken.get(0).reports())
        .extracting(Notification.Group::assumptions)
        .containsExactly(List.of(), List.of("history", "no outside order"));
    assertThat(taken.get(0).text())
        .contains("assuming history and no outside order", "never matched");
    for (Notification.Group group : taken.get(0).reports()) {
      assertThat(group.link()).matches("http://127.0.0.1:\\d+/#/reports/" + group.ids().get(0));
      assertThat(taken.get(0).text()).contains(group.link());
    }
  }

  @ParameterizedTest(name = "another leader takes over: {0}")
  @ValueSource(booleans = {true, false})
  void aGapPassesTheReportsThatWait(boolean takeover) {
    status = body -> body.length() > 3_000 ? 413 : 204;
    List<Report> reports = Samples.reports(takeover ? 61_000 : 63_000, 1_500, "flood");
    monitor.store(reports);
    run(15);
    String id = "passes-" + takeover;
    monitor.store(List.of(), Samples.gap(id, false, List.of("r")));
    run(5);
    assertThat(ids()).hasSizeLessThan(1_000);
    assertThat(taken).flatMap(Notification::gaps).extracting(Gap::id).containsExactly(id);

    webhook = takeover ? newLeader("") : webhook;
    run(300);
    assertThat(ids()).isEqualTo(reports.stream().map(Report::id).toList());
    assertThat(taken).flatMap(Notification::gaps).hasSize(1);
  }

  @Test
  void gapsThatKeepComingKeepNoReportWaiting() {
    storeThreeCallsOfGaps("many-");
    monitor.store(Samples.reports(65_000, 1, "beside-gaps"));
    run(1);
    storeThreeCallsOfGaps("more-");
    run(2);
    assertThat(ids()).containsExactly(Samples.id(65_000));

    run(3);
    assertThat(taken)
        .extracting(it -> it.gaps().size())
        .hasSize(6)
        .containsOnly(Backlog.GAPS_PER_CALL);
  }

  @Test
  void norDoTheyIfTheyFillEachOfTheReceiversSmallBodies() {
    status = body -> body.contains("small-gap") && body.contains("beside-small") ? 413 : 204;
    monitor.store(Samples.reports(66_000, 1, "beside-small"));
    for (int round = 0; round < 12; round++) {
      String name = "small-gap-" + round;
      monitor.store(List.of(), Samples.gap(name, false, List.of(name)));
      run(1);
    }

    assertThat(ids()).containsExactly(Samples.id(66_000));
  }

  private void storeThreeCallsOfGaps(String name) {
    monitor.store(
        List.of(),
        IntStream.range(0, 3 * Backlog.GAPS_PER_CALL)
            .mapToObj(at -> Samples.gap(name + at, false, List.of(name + "rule-" + at)))
            .toArray(Gap[]::new));
  }

  @Test
  void aBodyThatIsTooLargeIsHalved() {
    status = body -> body.length() > 5_000 ? 413 : 204;
    List<Report> reports = Samples.reports(1000, 500, "large");
    monitor.store(reports);
    run(15);

    assertThat(ids()).isEqualTo(reports.stream().map(Report::id).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 413, 422})
  void oneRefusedReportIsToldOfAndBlocksNoOther(int refusal) {
    int first = refusal * 100;
    status = body -> body.contains(Samples.id(first + 3)) ? refusal : 204;
    monitor.store(Samples.reports(first, 8, "refused"));
    run(120);

    assertThat(ids()).hasSize(7).doesNotContain(Samples.id(first + 3));
    assertThat(taken).filteredOn(it -> it.text().contains("refused a report")).hasSize(1);
    assertThat(givenUp()).isEqualTo(1);
    assertThat(webhook.isFailing()).isFalse();
    assertThat(givenUp()).isEqualTo(1);
  }

  @ParameterizedTest(name = "{0} statuses in turn")
  @ValueSource(ints = {2, 5})
  void aReportThatIsRefusedInSeveralWaysBlocksNoOther(int ways) {
    int first = 58_000 + 10 * ways;
    int[] refusals = {400, 422, 403, 409, 415};
    var calls = new AtomicInteger();
    status =
        body -> body.contains(Samples.id(first)) ? refusals[calls.getAndIncrement() % ways] : 204;
    monitor.store(Samples.reports(first, 4, "refused"));
    run(150);

    assertThat(ids()).hasSize(3);
    assertThat(givenUp()).isEqualTo(1);
  }

  @Test
  void aSuspectThatBecomesAQuietReportGetsItsEnd() {
    Report known = Samples.report(7_200, "muted", "ada");
    monitor.store(List.of(known));
    var ofRule = new ReportSearch("muted", null, null, null, null, null);
    String group = monitor.ledger().archive().groupsOf(ofRule).get(0).id();
    monitor.ledger().markGroup(group, GroupMark.State.MUTED, 0, "").join();
    Report proved = Samples.report(7_201, "muted", "ada");
    Report suspect = proved.hangingOn(new HangsOn("slow", "it hangs", "west", Samples.START, null));
    monitor.store(
        List.of(), Samples.gap("slow", false, List.of("muted")).withSuspects(List.of(suspect)));
    run(1);
    monitor.store(List.of(proved));
    run(1);

    assertThat(ids()).containsExactly(known.id());
    assertThat(bodies).last().asString().contains("\"confirmed\":[\"" + proved.id() + "\"]");
  }

  @ParameterizedTest(name = "another leader takes over: {0}")
  @ValueSource(booleans = {true, false})
  void aReportThatTheReceiverFailsOnBlocksNoOtherAndIsKept(boolean takeover) {
    int first = takeover ? 50_000 : 51_000;
    status = body -> body.contains(Samples.id(first + 3)) ? 500 : 204;
    monitor.store(Samples.reports(first, 8, "failing"));
    run(120);
    assertThat(ids()).hasSize(7).doesNotContain(Samples.id(first + 3));
    assertThat(taken).filteredOn(it -> it.text().contains("refused a report")).hasSize(1);
    run(600);
    monitor.store(Samples.reports(first + 8, 1, "failing"));
    run(2);
    assertThat(ids()).hasSize(8);
    assertThat(webhook.isFailing()).isTrue();

    status = body -> 204;
    webhook = takeover ? newLeader("") : webhook;
    run(60);

    assertThat(ids()).contains(Samples.id(first + 3));
    assertThat(givenUp()).isZero();
    assertThat(webhook.isFailing()).isFalse();
    assertThat(monitor.ledger().view().cursors())
        .containsEntry(receiver("").cursor(), monitor.ledger().view().sequence());
  }

  @Test
  void aReportThatIsRefusedOnlyForAWhileArrives() {
    status = body -> body.contains(Samples.id(92_000)) ? 400 : 204;
    monitor.store(Samples.reports(92_000, 1, "refused"));
    run(120);
    status = body -> 204;
    run(2_000);

    assertThat(ids()).contains(Samples.id(92_000));
  }

  @Test
  void newRefusalsDoNotPutOffTheOldOnes() {
    status = body -> body.contains("unloved") ? 400 : 204;
    monitor.store(Samples.reports(94_000, 1, "unloved"));
    run(60);
    status = body -> body.contains("unloved") && !body.contains(Samples.id(94_000)) ? 400 : 204;
    for (int minute = 1; minute <= 8; minute++) {
      monitor.store(Samples.reports(94_000 + minute, 1, "unloved"));
      run(60);
    }

    assertThat(ids()).contains(Samples.id(94_000));
  }

  @Test
  void aNewLeaderOffersWhatWasRefusedAndRepeatsNothingElse() {
    status = body -> body.contains("unloved") ? 400 : 204;
    monitor.store(Samples.reports(93_000, 12, "unloved"));
    monitor.store(Samples.reports(93_100, 1, "plain"));
    run(1_000);
    assertThat(webhook.isFailing()).isFalse();

    webhook = newLeader("");
    status = body -> body.contains(Samples.id(93_000)) ? 400 : 204;
    run(700);

    assertThat(ids()).hasSize(12).doesNotHaveDuplicates().doesNotContain(Samples.id(93_000));
  }

  @Test
  void overAHundredReportsThatTheReceiverFailsOnBlockNoOther() {
    status = body -> body.contains("poison") ? 500 : 204;
    monitor.store(Samples.reports(91_000, 101, "poison"));
    monitor.store(Samples.reports(91_200, 1, "plain"));
    run(20_000);

    assertThat(ids()).contains(Samples.id(91_200));
  }

  @Test
  void aRunOfFailuresIsPassedQuicklyAndANewLeaderRepeatsNothingForIt() {
    status = body -> body.contains("crashing") ? 500 : 204;
    monitor.store(Samples.reports(95_000, 150, "crashing"));
    monitor.store(Samples.reports(95_200, 1, "plain"));
    run(300);
    assertThat(ids()).containsExactly(Samples.id(95_200));

    webhook = newLeader("");
    status = body -> 204;
    run(15);
    assertThat(ids()).hasSize(151).doesNotHaveDuplicates();
    assertThat(webhook.isFailing()).isFalse();
  }

  @Test
  void whatAnEarlierFormatSetAsideIsPosted() {
    long before = monitor.ledger().view().sequence();
    monitor.store(Samples.reports(96_000, 1, "old"));
    String cursor = receiver("").cursor();
    monitor.ledger().advanceCursor(cursor + "-aside", before).join();
    monitor.ledger().advanceCursor(cursor, monitor.ledger().view().sequence()).join();
    run(2);
    webhook = newLeader("");
    run(2);

    assertThat(ids()).containsExactly(Samples.id(96_000));
  }

  @Test
  void aReportThatWasSetAsideIsGivenUpOnceTheReceiverBlamesIt() {
    status = body -> body.contains(Samples.id(54_000)) ? 500 : 204;
    monitor.store(Samples.reports(54_000, 4, "blamed"));
    run(120);
    status = body -> body.contains(Samples.id(54_000)) ? 400 : 204;
    run(120);

    assertThat(ids()).hasSize(3);
    assertThat(givenUp()).isEqualTo(1);
    assertThat(webhook.isFailing()).isFalse();
  }

  @Test
  void aReportThatWasSetAsideOutlastsAReceiverThatRefusesEverything() {
    status = body -> body.contains(Samples.id(55_000)) ? 500 : 204;
    monitor.store(Samples.reports(55_000, 4, "outlasting"));
    run(120);
    status = body -> 400;
    run(300);
    status = body -> 204;
    webhook = newLeader("");
    run(60);

    assertThat(ids()).contains(Samples.id(55_000));
  }

  @ParameterizedTest(name = "after {0} failures")
  @ValueSource(ints = {1, 2, 3})
  void failuresOfOneKindAreNoProofForARefusalOfAnother(int failures) {
    int first = 56_000 + 10 * failures;
    status = body -> body.contains("\"ids\"") ? 500 : 204;
    monitor.store(Samples.reports(first, 1, "aside"));
    run(20);
    monitor.store(Samples.reports(first + 1, 1, "in-hand"));
    while (bodies.stream().filter(it -> it.contains(Samples.id(first + 1))).count() < failures) {
      run(1);
    }
    status = body -> 403;
    run(120);
    status = body -> 204;
    run(120);

    assertThat(ids()).containsExactlyInAnyOrder(Samples.id(first), Samples.id(first + 1));
  }

  @Test
  void aReceiverThatIsNamedWithAndWithoutValuesIsOne() {
    URI plain = URI.create("http://127.0.0.1:1/hook");
    URI other = URI.create("http://127.0.0.1:1/other");

    assertThat(Webhooks.distinct(List.of(plain, URI.create(plain + "#values"), other, plain)))
        .extracting(Receiver::takesValues)
        .containsExactlyInAnyOrder(true, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 500})
  void aGapThatWasSetAsideArrivesThoughItIsRestated(int refusal) {
    String id = "restated-" + refusal;
    status = body -> body.contains(id) ? refusal : 204;
    monitor.store(List.of(), Samples.gap(id, true, List.of("r")));
    run(40);
    monitor.store(List.of(), Samples.gap(id, true, List.of("r", "added")));
    run(40);
    status = body -> 204;
    run(400);

    assertThat(taken.stream().flatMap(it -> it.gaps().stream()))
        .singleElement()
        .matches(it -> it.id().equals(id) && it.rules().contains("added"));
  }

  @Test
  void aGapThatWasSetAsideIsNotPostedAfterItsLaterVersion() {
    status = body -> body.contains("overtaken") ? 500 : 204;
    monitor.store(List.of(), Samples.gap("overtaken", true, List.of("r")));
    run(20);
    status = body -> 204;
    monitor.store(List.of(), Samples.gap("overtaken", false, List.of("r")));
    run(120);

    assertThat(taken.stream().flatMap(it -> it.gaps().stream()))
        .last()
        .extracting(Gap::to)
        .isNotNull();
    assertThat(webhook.isFailing()).isFalse();
  }

  @Test
  void deletingWhatWasSetAsideEndsItsOffersAndCountsOnlyIt() {
    status = body -> body.contains(Samples.id(53_000)) ? 500 : 204;
    List<Report> reports = Samples.reports(53_000, 4, "deleted");
    monitor.store(reports);
    run(120);
    monitor.ledger().deleteReports(reports.stream().map(Report::id).toList()).join();
    bodies.clear();
    run(120);

    assertThat(bodies).isEmpty();
    assertThat(givenUp()).isEqualTo(1);
    assertThat(webhook.isFailing()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsDeletedWhileSetAsideIsCountedThoughTheLeaderChanges(boolean isTakenFirst) {
    int first = isTakenFirst ? 57_000 : 57_100;
    status = body -> body.contains(Samples.id(first)) ? 500 : 204;
    List<Report> reports = Samples.reports(first, 4, "deleted");
    monitor.store(reports);
    run(120);
    webhook = newLeader("");
    status = body -> 204;
    run(isTakenFirst ? 60 : 0);
    monitor.ledger().deleteReports(reports.stream().map(Report::id).toList()).join();
    run(60);

    assertThat(ids().stream().distinct()).hasSize(isTakenFirst ? 4 : 3);
    assertThat(givenUp()).isEqualTo(isTakenFirst ? 0 : 1);
  }

  @Test
  void aReceiverThatFailsWheneverItHasSomethingToStoreLosesNothing() {
    status = body -> body.contains("\"ids\"") ? 500 : 204;
    monitor.store(Samples.reports(52_000, 300, "stored"));
    run(3_600);
    assertThat(taken).as("notices").hasSize(1);

    status = body -> 204;
    run(120);

    assertThat(ids()).hasSize(300).doesNotHaveDuplicates();
    assertThat(givenUp()).isZero();
  }

  @Test
  void whatIsDeletedBeforeItWasTakenCountsAsGivenUp() {
    monitor.store(Samples.reports(77_000, 2, "taken"));
    run(1);
    status = body -> 503;
    monitor.store(Samples.reports(77_002, 3, "missed"));
    run(1);
    monitor.ledger().deleteReports(List.of(Samples.id(77_001), Samples.id(77_002))).join();

    assertThat(givenUp()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 404, 503})
  void aReceiverThatRefusesEverythingIsAskedLessOftenAndLosesNothing(int refusal) {
    status = body -> refusal;
    monitor.store(Samples.reports(refusal * 1000, 8, "waiting"));
    run(600);
    assertThat(bodies).hasSizeBetween(15, 35);
    assertThat(webhook.isFailing()).isTrue();

    status = body -> 204;
    run(60);
    assertThat(ids()).hasSize(8);
    assertThat(givenUp()).isZero();
  }

  @Test
  void retryAfterIsHonoured() {
    status = body -> bodies.isEmpty() ? 429 : 204;
    retryAfter = "90";
    monitor.store(Samples.reports(2000, 1, "limited"));
    run(90);
    assertThat(bodies).hasSize(1);

    run(1);
    assertThat(ids()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLastingGapIsPostedAtItsStartAndItsEnd(boolean oneGapThatGrows) {
    for (int second = 5; second <= 20; second += 5) {
      monitor.store(List.of(), until(oneGapThatGrows ? "grows" : "run-" + second, second));
      run(5);
    }
    assertThat(taken).hasSize(1);

    run(60);
    assertThat(taken).hasSize(2);
    assertThat(taken.get(1).gaps())
        .hasSize(oneGapThatGrows ? 1 : 3)
        .last()
        .extracting(Gap::to)
        .isEqualTo(Samples.START.plusSeconds(20));
  }

  @Test
  void theNextLeaderPostsAGapThatWasHeldBackAndRepeatsNoReport() {
    monitor.store(List.of(), until("first", 1), until("held", 2));
    monitor.store(Samples.reports(3000, 1, "after-it"));
    run(1);
    webhook = newLeader("");
    run(1);

    assertThat(taken.stream().flatMap(it -> it.gaps().stream()).map(Gap::id))
        .containsExactly("first", "held");
    assertThat(ids()).hasSize(1);
  }

  @Test
  void theNextLeaderPostsAGapThatWasHeldBackAndThenSetAside() {
    status = body -> body.contains("held-aside") ? 500 : 204;
    monitor.store(List.of(), until("posted", 1), until("held-aside", 2));
    run(120);
    status = body -> 204;
    webhook = newLeader("");
    run(60);

    assertThat(taken.stream().flatMap(it -> it.gaps().stream()).map(Gap::id))
        .contains("held-aside");
  }

  @Test
  void aLeaderWhoseViewIsStillBlankRepeatsNothing() throws Exception {
    monitor.store(Samples.reports(4000, 1, "taken-long-ago"));
    run(1);
    assertThat(ids()).hasSize(1);

    ObjectNode view = Json.MAPPER.valueToTree(monitor.ledger().view());
    view.put("clusterId", 0).put("sequence", 0).putObject("cursors");
    var blank = new AtomicReference<>(Json.MAPPER.treeToValue(view, View.class));
    // The store shows by the time that a write is acknowledged.
    Ledger ledger =
        proxy(
            Ledger.class,
            (self, method, arguments) -> {
              if (method.getName().equals("advanceCursor")) {
                blank.set(null);
              }
              return method.getName().equals("view") && blank.get() != null
                  ? blank.get()
                  : method.invoke(monitor.ledger(), arguments);
            });
    Backend restarted =
        proxy(
            Backend.class,
            (self, method, arguments) ->
                method.getName().equals("ledger") ? ledger : method.invoke(monitor, arguments));
    webhook = new Webhook(receiver(""), restarted, new PageAddress(restarted, false), () -> nanos);
    run(1);
    blank.set(null);
    monitor.store(Samples.reports(4001, 1, "new"));
    run(2);

    assertThat(ids()).containsExactly(Samples.id(4000), Samples.id(4001));
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Gap until(String id, int second) {
    var to = Samples.START.plusSeconds(second);
    return new Gap(id, List.of("r"), Samples.START, to, "no agent", null, null, null, List.of());
  }

  private Receiver receiver(String fragment) {
    int port = server.getAddress().getPort();
    return new Receiver(URI.create("http://127.0.0.1:" + port + path + fragment));
  }

  private Webhook newLeader(String fragment) {
    return new Webhook(receiver(fragment), monitor, new PageAddress(monitor, false), () -> nanos);
  }

  /** The tests share one ledger, and each has a receiver of its own. */
  private long givenUp() {
    View view = monitor.ledger().view();
    return MissedNews.of(receiver("").cursor(), view.cursors(), view.storage().missed());
  }

  private void run(int seconds) {
    for (int second = 0; second < seconds; second++) {
      webhook.run();
      nanos += Duration.ofSeconds(1).toNanos();
    }
  }

  private List<String> ids() {
    return taken.stream()
        .flatMap(it -> it.reports().stream())
        .flatMap(it -> it.ids().stream())
        .toList();
  }
}
