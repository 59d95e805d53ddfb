package io.causeline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.causeline.api.server.ApiServer;
import io.causeline.api.server.Turns;
import io.causeline.api.server.WebGateway;
import io.causeline.api.server.WebServer;
import io.causeline.api.webhook.Notification;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.Retention;
import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.wire.EventKind;
import io.causeline.wire.Sighting;
import io.causeline.wire.Values;
import io.javalin.Javalin;
import io.javalin.http.Handler;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The API over real sockets. The tests share one ledger, and each uses report ids of its own. */
@Timeout(60)
class ApiTest {
  private static final String JSON = "Content-Type: application/json";

  @TempDir static Path dir;
  private static TestMonitor monitor;
  private static ApiServer server;
  private static ApiClient client;

  @BeforeAll
  static void start() throws Exception {
    monitor = new TestMonitor(dir);
    server = monitor.serve();
    client = clientOf(server.port());
  }

  @AfterAll
  static void stop() {
    server.close();
    monitor.close();
  }

  @Test
  void reportsThatArePassedOnAsJsonAreTheOnesThatAreStored() {
    List<Report> odd =
        List.of(
            Samples.report(880_000, "passed-on", "é\"}],\"next\":🚚"),
            Samples.report(880_001, "passed-on", "{"));
    monitor.store(odd);
    List<Report> read = new ArrayList<>();
    var search = new ReportSearch("passed-on", null, null, null, null, null).fromTheEarliest();
    client.searchJson(search, 9, json -> read.add(ApiClient.parseReport(json)));

    assertThat(read).map(it -> it.acknowledged(null)).isEqualTo(odd);
  }

  @Test
  void pagesThroughEveryReportOnce() {
    monitor.store(Samples.reports(1000, 250, "paged"));
    List<Report> found = new ArrayList<>();
    client.search(new ReportSearch("paged", null, null, null, null, null), 240, found::add);

    assertThat(found)
        .extracting(Report::id)
        .doesNotHaveDuplicates()
        .hasSize(240)
        .startsWith(Samples.id(1249));
    assertThat(client.reports()).filteredOn(it -> it.rule().equals("paged")).hasSize(250);
  }

  @Test
  void pagesFromTheEarliestWhateverTheOrderInWhichTheyWereStored() {
    monitor.store(Samples.reports(80_300, 300, "ordered"));
    monitor.store(Samples.reports(80_000, 300, "ordered"));
    List<Report> found = new ArrayList<>();
    ReportSearch all = new ReportSearch("ordered", null, null, null, null, null);
    client.search(all.fromTheEarliest(), Long.MAX_VALUE, found::add);

    assertThat(found).hasSize(600).isSortedAccordingTo(Comparator.comparing(Report::settledAt));
  }

  @Test
  void findsAValueAsTheApplicationHasItAndTakesNoTextForANumber() {
    String text = "x".repeat(300);
    List<Object> values =
        List.of(new BigDecimal("12.50"), 100.0, 0.0000005, text, Samples.START, "12.5", "12.50", 7);
    monitor.store(
        IntStream.range(0, values.size())
            .mapToObj(
                at ->
                    Samples.withKey(
                        90_000 + at, Objects.requireNonNull(Values.normalize(values.get(at)))))
            .toList());
    monitor.store(List.of(Samples.report(90_009, "keyed", "" + Values.normalize(text))));

    assertThat(keyed("12.50", null)).containsExactly(6, 0);
    assertThat(keyed("100.0", null)).containsExactly(1);
    assertThat(keyed("0.0000005", null)).containsExactly(2);
    assertThat(keyed("5E-7", null)).containsExactly(2);
    assertThat(keyed(text, null)).containsExactly(3);
    assertThat(keyed(Samples.START.toString(), null)).containsExactly(4);
    assertThat(keyed("007", null)).isEmpty();
    assertThat(keyed(null, "Dock/" + text)).containsExactly(9);
  }

  private static List<Integer> keyed(@Nullable String key, @Nullable String actor) {
    List<Integer> found = new ArrayList<>();
    client.search(
        new ReportSearch("keyed", key, actor, null, null, null),
        9,
        report -> found.add(Integer.parseInt(report.id(), 16) - 90_000));
    return found;
  }

  @Test
  void searchesSuspects() throws IOException {
    Gap gap = Samples.gap("suspecting", false, List.of("doubted"));
    monitor.store(List.of(), gap.withSuspects(Samples.reports(73_000, 3, "doubted")));
    List<Report> found = new ArrayList<>();
    client.suspects(new ReportSearch("doubted", null, null, null, null, null), 2, found::add);

    assertThat(found)
        .extracting(Report::id)
        .containsExactly(Samples.id(73_002), Samples.id(73_001));
    assertThat(ask("GET /api/v1/suspects/" + Samples.id(73_000), "")).contains("suspecting");
  }

  @Test
  void searchesForTextThatMeansSomethingInAUrl() {
    monitor.store(List.of(Samples.report(2000, "odd", "a&b=c +é%20#")));
    List<Report> found = new ArrayList<>();
    client.search(
        new ReportSearch(null, null, "Dock/a&b=c +é%20#", null, null, null), 9, found::add);

    assertThat(found).extracting(Report::id).containsExactly(Samples.id(2000));
  }

  @Test
  void setsAndShowsTheRetention() {
    Retention kept = new Retention(0, 1L << 40, 0, 86_400);
    client.retain(kept);
    assertThat(client.stored().retention()).isEqualTo(kept);
    assertThatThrownBy(() -> client.retain(new Retention(-1, 0, 0, 0)))
        .hasMessageContaining("from one hour");
  }

  @Test
  void deletesOnlyWhatIsAsked() {
    monitor.store(Samples.reports(3000, 2, "deleted"));

    assertThat(client.deleteReports(List.of(Samples.id(3001)))).isEqualTo(1);
    assertThat(client.report(Samples.id(3000)).rule()).isEqualTo("deleted");
    assertThatThrownBy(() -> client.report(Samples.id(3001))).hasMessageContaining("no report");
  }

  @Test
  void followerLeavesAMonitorThatStopsAndIgnoresOneThatNeverAnswers() throws Exception {
    BlockingQueue<String> seen = new LinkedBlockingQueue<>();
    int spare = freePort();
    try (ServerSocket paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      ApiServer first = monitor.serve();
      ApiClient follower = clientOf(paused.getLocalPort(), first.port(), spare);
      long end = monitor.ledger().view().sequence();
      Thread thread =
          new Thread(
              () ->
                  follower.follow(
                      end,
                      change -> seen.add(Objects.requireNonNull(change.report()).id()),
                      outage -> {},
                      () -> {}));
      thread.start();
      monitor.store(Samples.reports(4000, 1, "followed"));
      assertThat(seen.take()).isEqualTo(Samples.id(4000));

      first.close();
      monitor.store(Samples.reports(4001, 1, "followed"));
      var listen = new InetSocketAddress(InetAddress.getLoopbackAddress(), spare);
      try (ApiServer unused = ApiServer.start(new ApiConfig(listen, null, List.of()), monitor)) {
        assertThat(seen.take()).isEqualTo(Samples.id(4001));
      }
      thread.interrupt();
      thread.join();
    }
  }

  @Test
  void streamResumesAfterTheLastEventIdWhileAnotherReaderIsStuck() throws Exception {
    monitor.store(Samples.reports(5000, 1, "streamed"));
    long position = monitor.ledger().view().sequence();
    try (Socket unused = send(server.port(), "GET /api/v1/stream", "");
        Socket stream =
            send(server.port(), "GET /api/v1/stream", "", "Last-Event-ID: " + position)) {
      monitor.store(Samples.reports(5001, 3000, "streamed"));
      List<String> data =
          new BufferedReader(new InputStreamReader(stream.getInputStream(), UTF_8))
              .lines()
              .filter(line -> line.startsWith("data: "))
              .limit(3000)
              .toList();

      assertThat(data.get(0)).contains(Samples.id(5001));
      assertThat(data.get(2999)).contains(Samples.id(8000));
    }
  }

  @Test
  void webhookRetriesAndGroupsAFlood() throws Exception {
    BlockingQueue<Notification> calls = new LinkedBlockingQueue<>();
    AtomicInteger attempts = new AtomicInteger();
    HttpServer receiver = receiver(calls, body -> attempts.incrementAndGet() > 1);
    monitor.store(
        Samples.reports(10_000, 1000, "flood"), Samples.gap("g1", true, List.of("flood")));
    try (ApiServer unused = monitor.serve(urlOf(receiver))) {
      Notification first = calls.take();
      assertThat(first.reports())
          .filteredOn(group -> group.rule().equals("flood"))
          .singleElement()
          .satisfies(group -> assertThat(group.ids()).hasSize(1000));
      assertThat(first.gaps()).extracting(Gap::id).contains("g1");

      monitor.store(List.of(), Samples.gap("g1", false, List.of("flood")));
      Notification second = calls.take();
      assertThat(second.reports()).isEmpty();
      assertThat(second.gaps()).singleElement().satisfies(gap -> assertThat(gap.to()).isNotNull());
    } finally {
      receiver.stop(0);
    }
  }

  @Test
  void aFloodOfGapsDoesNotBlockAWebhookThatTakesAMegabyte(@TempDir Path own) throws Exception {
    BlockingQueue<Notification> calls = new LinkedBlockingQueue<>();
    HttpServer receiver = receiver(calls, body -> body.length < 1 << 20);
    List<String> rules = IntStream.range(0, 50).mapToObj(at -> "a-rule-with-a-name-" + at).toList();
    try (TestMonitor flooded = new TestMonitor(own)) {
      flooded.store(List.of(), Samples.keyedGap("keys", 70_000));
      flooded.store(
          List.of(),
          IntStream.range(0, 1000)
              .mapToObj(at -> Samples.gap("g" + at, false, rules))
              .toArray(Gap[]::new));
      flooded.store(Samples.reports(0, 1, "behind-them"));
      try (ApiServer unused = flooded.serve(urlOf(receiver))) {
        List<Gap> gaps = new ArrayList<>();
        Notification call;
        do {
          call = calls.take();
          gaps.addAll(call.gaps());
        } while (call.reports().isEmpty());

        assertThat(gaps.stream().map(Gap::id).distinct()).hasSize(1001);
      }
    } finally {
      receiver.stop(0);
    }
  }

  /** Keeps the calls that it accepts. */
  private static HttpServer receiver(BlockingQueue<Notification> calls, Predicate<byte[]> accepts)
      throws IOException {
    HttpServer receiver = HttpServer.create(TestMonitor.ANY_PORT, 0);
    receiver.createContext(
        "/",
        exchange -> {
          byte[] body = exchange.getRequestBody().readAllBytes();
          boolean accept = accepts.test(body);
          exchange.sendResponseHeaders(accept ? 204 : 500, -1);
          exchange.close();
          if (accept) {
            calls.add(Json.MAPPER.readValue(body, Notification.class));
          }
        });
    receiver.start();
    return receiver;
  }

  private static URI urlOf(HttpServer receiver) {
    return URI.create("http://127.0.0.1:" + receiver.getAddress().getPort());
  }

  @Test
  void theListOfGapsCanLeaveOutKeys() throws IOException {
    monitor.store(List.of(), Samples.keyedGap("keyed", 2));
    String path = "GET /api/v1/gaps?after=" + (monitor.ledger().view().sequence() - 1);

    assertThat(ask(path, "")).contains("\"keys\"");
    assertThat(ask(path + "&keys=false", "")).contains("\"keyed\"").doesNotContain("\"keys\"");
  }

  @Test
  void listsCanLeaveOutChains() throws IOException {
    monitor.store(Samples.reports(20_000, 1, "brief"));

    assertThat(ask("GET /api/v1/reports?rule=brief", "")).contains("\"links\"");
    assertThat(ask("GET /api/v1/reports?rule=brief&chains=false", ""))
        .contains(Samples.id(20_000))
        .doesNotContain("\"links\"");
  }

  @Test
  void refusesOtherSitesAndReboundNames() throws IOException {
    String rules = "{\"name\": \"x\", \"text\": \"# from another site\"}";

    assertThat(ask("GET /api/v1/status", "", "Host: localhost.example")).contains(" 403 ");
    assertThat(ask("GET /", "", "Host: localhost.example")).contains(" 403 ");
    assertThat(ask("POST /api/v1/rules", rules, JSON, "Origin: http://other.example"))
        .contains(" 403 ");
    assertThat(ask("POST /api/v1/rules", rules, "Content-Type: text/plain")).contains(" 415 ");
    assertThat(client.rules().text()).doesNotContain("another site");
    assertThat(
            ask("POST /api/v1/rules", rules, JSON, "Host: localhost", "Origin: http://localhost"))
        .contains(" 200 ");
  }

  @Test
  void needsCredentialsOffLoopback() {
    ApiConfig open = new ApiConfig(new InetSocketAddress(0), null, List.of());

    assertThatThrownBy(() -> ApiServer.start(open, monitor))
        .hasMessageContaining("needs credentials");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      GET /api/v1/changes?after=-1          |                              | 400 | after must be
      GET /api/v1/reports?limit=501         |                              | 400 | from 1 to 500
      GET /api/v1/reports?from=yesterday    |                              | 400 | RFC 3339
      GET /api/v1/reports?page=nonsense     |                              | 400 | page
      GET /api/v1/reports/x?format=pdf      |                              | 400 | format must be
      GET /api/v1/reports/%00               |                              | 400 | {"error":
      GET /api/v1/gaps/none                 |                              | 404 | no gap
      POST /api/v1/rules                    | {"name": "x"}                | 400 | text
      POST /api/v1/rules                    | null                         | 400 | JSON object
      POST /api/v1/reports/delete           | {"ids": [null]}              | 400 | malformed
      POST /api/v1/switches                 | {"scope":"fleet", "name":""} | 400 | malformed
      POST /api/v1/switches | {"scope":"fleet", "name":"", "on":""}        | 400 | malformed
      POST /api/v1/switches | {"scope":"fleet", "name":"", "on":1}         | 400 | malformed
      POST /api/v1/switches | {"scope":2, "name":"", "on":true}            | 400 | malformed
      POST /api/v1/switches | {"scope":"2", "name":"", "on":true}          | 400 | malformed
      POST /api/v1/switches | {"scope":"fleet", "name":"shop", "on":true}  | 400 | must be empty
      POST /api/v1/reports/delete           | {"ids": [7]}                 | 400 | malformed
      POST /api/v1/reports/delete           | {"ids": [], "ids": []}       | 400 | malformed
      POST /api/v1/reports/delete           | {"ids": []} {"ids": []}      | 400 | malformed
      POST /api/v1/retention | {"reportSeconds":0, "reportBytes":0.5, "gapSeconds":0, "nodeSeconds":0} | 400 | malformed
      POST /api/v1/switches | {"scope":"node", "name":"typo", "on":false}  | 404 | typo
      """)
  void namesTheCauseOfABadRequest(String request, String body, int status, String cause)
      throws IOException {
    assertThat(ask(request, body == null ? "" : body, JSON)).contains(" " + status + " ", cause);
  }

  @Test
  void headNeverVouchesForWhatItDidNotAsk(@TempDir Path own) throws Exception {
    assertThat(ask("HEAD /api/v1/ready", "")).contains(" 200 ");
    assertThat(ask("HEAD /api/v1/reports/none", "")).contains(" 405 ");
    TestMonitor stopped = new TestMonitor(own);
    try (ApiServer api = stopped.serve()) {
      stopped.close();
      assertThat(answer(send(api.port(), "HEAD /api/v1/ready", ""))).contains(" 503 ");
    }
  }

  @Test
  void thePagesStatusLeavesAMonitorThatIsNoLongerCurrent(@TempDir Path own) throws Exception {
    List<TestMonitor> two =
        List.of(new TestMonitor(own.resolve("a")), new TestMonitor(own.resolve("b")));
    try (ApiServer one = two.get(0).serve();
        ApiServer other = two.get(1).serve()) {
      ApiClient both = clientOf(one.port(), other.port());
      int chosen = both.status().monitor().equals(two.get(0).status().monitor()) ? 0 : 1;

      two.get(chosen).problem = "it is not a member";
      two.get(chosen).close();
      assertThat(both.relay("/api/v1/status?")).asString().doesNotContain("not a member");

      two.forEach(it -> it.problem = "no majority");
      two.get(1 - chosen).close();
      assertThat(both.relay("/api/v1/status?")).asString().contains("no majority");
    }
  }

  @Test
  void aMonitorIsReadyBeforeItIsSteady() throws IOException {
    monitor.state = "catching up";
    assertThat(ask("GET /api/v1/ready", "")).contains(" 200 ");
    assertThat(ask("GET /api/v1/steady", "")).contains(" 503 ", "catching up");
    monitor.state = "checking";
    assertThat(ask("GET /api/v1/steady", "")).contains(" 200 ");
  }

  @Test
  void aBugIsAnsweredAsJsonWithoutItsDetails() throws IOException {
    Handler buggy =
        http -> {
          throw new IllegalStateException("secret");
        };
    Javalin web =
        WebServer.start(TestMonitor.ANY_PORT, null, List::of, routes -> routes.get("/bug", buggy));
    try {
      assertThat(answer(send(web.port(), "GET /bug", "")))
          .contains(" 500 ", "{\"error\":\"internal error")
          .doesNotContain("secret");
    } finally {
      web.stop();
    }
  }

  @Test
  void aReadWithNoTurnIsSentElsewhere() throws Exception {
    CountDownLatch begun = new CountDownLatch(1);
    CountDownLatch mayEnd = new CountDownLatch(1);
    Handler read =
        new Turns(1, Duration.ZERO)
            .inTurn(
                http -> {
                  begun.countDown();
                  mayEnd.await();
                });
    Javalin web =
        WebServer.start(TestMonitor.ANY_PORT, null, List::of, routes -> routes.get("/read", read));
    try {
      Socket first = send(web.port(), "GET /read", "");
      begun.await();
      assertThat(answer(send(web.port(), "GET /read", ""))).contains(" 503 ", "busy");
      mayEnd.countDown();
      assertThat(answer(first)).contains(" 200 ");
      assertThat(answer(send(web.port(), "GET /read", ""))).contains(" 200 ");
    } finally {
      web.stop();
    }
  }

  @Test
  void refusesARequestPastTheLimit() {
    assertThatThrownBy(() -> client.applyRules("x", "#".repeat(Requests.BYTES_MOST)))
        .hasMessageContaining("at most");
  }

  @Test
  void gatewayReadsOnlyForTheHolderOfItsToken() throws IOException {
    try (WebGateway gateway = new WebGateway(client, 0)) {
      int port = gateway.loginAddress().getPort();
      String login = "Authorization: Bearer " + gateway.loginAddress().getFragment().split("=")[1];

      assertThat(answer(send(port, "GET /api/v1/status", "", login))).contains("checkedThrough");
      assertThat(answer(send(port, "GET /api/v1/status", ""))).contains(" 403 ");
      assertThat(answer(send(port, "GET /api/v1/status", "", login + "x"))).contains(" 403 ");
      assertThat(answer(send(port, "GET /api/v1/reports?key=a|b", "", login))).contains(" 400 ");
      assertThat(answer(send(port, "POST /api/v1/rules", "{}", login, JSON))).contains(" 404 ");
    }
  }

  @Test
  void gatewayWaitsForTheFeedAsLongAsItIsAskedAndRefusesAStream() throws IOException {
    try (WebGateway gateway = new WebGateway(client, 0)) {
      int port = gateway.loginAddress().getPort();
      String login = "Authorization: Bearer " + gateway.loginAddress().getFragment().split("=")[1];
      long end = client.readChanges(0, change -> {});

      assertThat(answer(send(port, "GET /api/v1/changes?waitMs=8500&after=" + end, "", login)))
          .contains(" 200 ", "application/json");
      assertThat(answer(send(port, "GET /api/v1/stream", "", login))).contains(" 404 ", "waitMs");
    }
  }

  private static ApiClient clientOf(int... ports) {
    return new ApiClient(IntStream.of(ports).mapToObj(port -> "127.0.0.1:" + port).toList(), null);
  }

  private static int freePort() throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return free.getLocalPort();
    }
  }

  private static String ask(String request, String body, String... headers) throws IOException {
    return answer(send(server.port(), request, body, headers));
  }

  /** By hand, because the JDK's client will not send another Host. */
  private static Socket send(int port, String request, String body, String... headers)
      throws IOException {
    List<String> lines = new ArrayList<>(List.of(request + " HTTP/1.0"));
    lines.addAll(List.of(headers));
    lines.add(Requests.BASIS + ": " + monitor.ledger().latestChange());
    lines.addAll(List.of("Content-Length: " + body.length(), "", body));
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.getOutputStream().write(String.join("\r\n", lines).getBytes(UTF_8));
    return socket;
  }

  private static String answer(Socket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void aReportMovesToTheGroupThatItsLateMatchShowsAndASearchCountsOnlyWhatFits() {
    ReportSearch all = new ReportSearch("grouped", null, null, null, null, null);
    List<Report> whole =
        Samples.reports(9000, 3, "grouped").stream().map(ApiTest::withLateMatch).toList();
    monitor.store(
        whole.stream()
            .map(
                it ->
                    it.withChain(
                        true, List.of(), it.events().subList(0, 3), it.links().subList(0, 2)))
            .toList());
    long before = monitor.ledger().view().sequence();
    monitor.store(whole.subList(0, 2));

    assertThat(monitor.ledger().archive().jsonAfter(before - 1, 9))
        .hasSize(3)
        .allSatisfy(
            change -> {
              Report parsed = (Report) change.value().parsed();
              assertThat(parsed).isEqualTo(client.report(parsed.id()));
              assertThat(change.value().json()).containsOnlyOnce("acknowledgedAt");
            });
    assertThat(client.groupsOf(all))
        .extracting(group -> group.count() + " " + group.matches())
        .containsExactly(
            "2 [Shipment sends CaptureAck to Ledger, unordered since Shipment sends Request]",
            "1 []");
    assertThat(client.groupsOf(new ReportSearch("grouped", "9001", null, null, null, null)))
        .singleElement()
        .satisfies(
            group -> {
              assertThat(group.count()).isEqualTo(1);
              assertThat(group.example()).isEqualTo(Samples.id(9001));
            });
    assertThat(client.deleteReports(whole.stream().map(Report::id).toList())).isEqualTo(3);
    assertThat(client.groupsOf(all)).isEmpty();
    assertThat(monitor.ledger().view().storage().deletedThrough())
        .isEqualTo(Times.micros(whole.get(2).settledAt()));
    var deletions = monitor.ledger().view().storage().deletions();
    assertThat(deletions.through("grouped")).isEqualTo(Times.micros(whole.get(2).settledAt()));
    assertThat(deletions.through("untouched")).isZero();
  }

  @Test
  void theCatalogHoldsEachSightingOnce() {
    var seen =
        new Sighting(
            "Dock",
            "a.Dock",
            EventKind.SEND,
            "a.Go",
            List.of(),
            List.of(new Sighting.Field("id", "long")));
    monitor.ledger().addToCatalog(List.of(seen, seen)).join();
    monitor.ledger().addToCatalog(List.of(seen)).join();

    assertThat(client.catalog()).containsExactly(seen);
  }

  private static Report withLateMatch(Report report) {
    List<Event> events = new ArrayList<>(report.events());
    ObjectNode match = Json.MAPPER.valueToTree(events.get(3));
    match.put("time", report.settledAt().plusMillis(1).toString());
    events.set(3, Json.MAPPER.convertValue(match, Event.class));
    return report.withChain(true, report.matches(), events, report.links());
  }
}
