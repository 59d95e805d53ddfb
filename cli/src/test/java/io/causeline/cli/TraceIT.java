package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.api.ApiClient;
import io.causeline.api.StudiesClient;
import io.causeline.cli.cluster.Clients;
import io.causeline.cli.cluster.LocalCluster;
import io.causeline.cli.cluster.Processes;
import io.causeline.cli.terminal.Exit;
import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.report.Story;
import io.causeline.report.Story.Outcome;
import io.causeline.report.StoryQuery;
import io.causeline.report.Times;
import io.causeline.report.study.Period;
import io.causeline.report.study.Study;
import io.causeline.report.study.Tried;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleSets;
import io.causeline.truth.EventKind;
import io.causeline.truth.Field;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthEvent;
import io.causeline.verifier.KeyedHash;
import io.causeline.verifier.StoryAudit;
import io.causeline.verifier.Verifier;
import io.causeline.wire.protocol.Credentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Stories from five monitors under TLS, held against the simulator's ground truth. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TraceIT {
  private static final int SHIPMENTS = 8;

  @TempDir static Path dir;
  @TempDir static Path scratch;
  private static LocalCluster cluster;
  private static ApiClient reader;
  private static StoryAudit audit;

  /** By shipment, how many messages that name it were received. */
  private static final Map<Object, Integer> receives = new LinkedHashMap<>();

  private static final Map<StoryQuery, Story> told = new LinkedHashMap<>();
  private static final Map<Report, Story> toldAtOnce = new LinkedHashMap<>();

  @BeforeAll
  @Timeout(180)
  static void simulate() throws Exception {
    causeline("up", "--tls", "--memory=384m").succeeded();
    cluster = LocalCluster.open(dir);
    reader = Clients.of(cluster.monitors(), dir.resolve("credentials/reader"));
    Path log = scratch.resolve("truth");
    var sim =
        new FutureTask<>(
            () ->
                causeline(
                    "sim",
                    "--truth",
                    log,
                    "--nodes=4",
                    "--rate=2000",
                    "--seconds=4",
                    "--bug-rate=0.2"));
    new Thread(sim).start();
    while (!sim.isDone() || toldAtOnce.isEmpty()) {
      tellOfTheLatestReport();
      Thread.sleep(100);
    }
    sim.get().succeeded();
    Truth truth = Truth.open(log);
    var verifier = new Verifier(truth, Verifier.DEFAULT_TOLERANCE);
    audit = verifier.auditOfStories(RuleSets.compile(reader.sets().texts()).all(), null);
    truth.forEachInCausalOrder(TraceIT::count);
    Instant end = Times.instant(verifier.endMicros()).plusSeconds(1);
    Packaged.await(() -> end.isBefore(reader.status().checkedThrough()));
  }

  private static void tellOfTheLatestReport() {
    reader.reports().stream()
        .filter(it -> it.rule().equals("paid-release"))
        .max(Comparator.comparing(Report::settledAt))
        .ifPresent(
            report ->
                toldAtOnce.computeIfAbsent(
                    report,
                    it ->
                        reader.story(
                            StoryQuery.ofKey(String.valueOf(it.bindings().get("s")), "1h"),
                            progress -> {})));
  }

  private static void count(TruthEvent event) {
    if (event.kind() == EventKind.RECEIVE && event.message() != null) {
      int place = event.message().fields().stream().map(Field::name).toList().indexOf("shipment");
      if (place >= 0) {
        receives.merge(event.values().get(place), 1, Integer::sum);
      }
    }
  }

  @AfterAll
  static void down() throws Exception {
    causeline("down").succeeded();
  }

  @Test
  @Order(1)
  void aShipmentsStoryHasAllItsMessagesItsReportsAndOnlyRealLinks() {
    List<Report> reports = reader.reports();
    Stream<Object> reported =
        reports.stream().flatMap(it -> Stream.ofNullable(it.bindings().get("s")));
    for (Object shipment :
        Stream.concat(reported.limit(SHIPMENTS), receives.keySet().stream().limit(SHIPMENTS))
            .toList()) {
      Story story = tell(StoryQuery.ofKey(shipment.toString(), "1h"));

      assertThat(story.events())
          .filteredOn(it -> it.kind() == Event.Kind.RECEIVE && !it.continuation())
          .filteredOn(it -> shipment.equals(it.fields().get("shipment")))
          .hasSize(receives.getOrDefault(shipment, -1));
      assertThat(story.verdicts())
          .filteredOn(it -> it.outcome() == Outcome.VIOLATED)
          .extracting(Story.Verdict::id)
          .containsAll(
              reports.stream()
                  .filter(it -> story.matches().contains(it.trigger()))
                  .map(Report::id)
                  .toList());
    }
    assertThat(told.values().stream().flatMap(story -> story.verdicts().stream()))
        .extracting(Story.Verdict::outcome)
        .contains(Outcome.HELD, Outcome.VIOLATED);
  }

  @Test
  @Order(1)
  void aStoryHasTheTriggerOfAReportThatHasOnlyJustCome() {
    toldAtOnce.forEach((report, story) -> assertThat(story.matches()).contains(report.trigger()));
  }

  @Test
  @Order(1)
  void aTrialOfTheInstalledRulesFindsExactlyTheirReports() throws Exception {
    assertTrialFindsTheReports();
    Path draft = scratch.resolve("draft.rules");
    Files.writeString(
        draft,
        """
        rule booked { when Dock receives RequestRelease(shipment: s)
          must be preceded by Shipment receives Book(shipment: s) within 1h }
        rule unseen { never Gateway sends Book }
        """);
    assertThat(causeline("rules", "try", draft).succeeded())
        .containsPattern("booked +\\d+ triggers: \\d+ held\n")
        .contains("cannot be judged: `Gateway sends Book` was not recorded")
        .doesNotContain("violated");
    Packaged.Result bad = causeline("rules", "try", draft, "--since=soon");
    assertThat(bad.exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(bad.err()).contains("since: a time is a number and its unit");
  }

  @Test
  @Order(1)
  void theMapCountsEveryBookingAndWhatIsSuggestedCompiles() throws Exception {
    assertThat(causeline("map", "--from=Book").succeeded())
        .containsPattern("Gateway +Book +Shipment +(\\d+) [\\s\\S]*\\b\\1 flows of Book")
        .doesNotContain("Ping");
    String suggested = causeline("rules", "suggest", "--key=shipment", "--limit=6").succeeded();
    assertThat(RuleCompiler.compile("suggested", suggested).rules()).hasSize(6);
    assertThat(causeline("rules", "suggest", "--key=truck").exit()).isEqualTo(Exit.BAD_INPUT);
  }

  private static void assertTrialFindsTheReports() {
    var rules =
        new Study.OfRules("all", reader.sets().file("default", null).text(), Period.ofLast("1h"));
    Tried tried = new StudiesClient(reader, progress -> {}).tryRules(rules);

    assertThat(tried.rules()).hasSize(20).allMatch(it -> it.cannotBeJudged() == null);
    assertThat(tried.rules().stream().flatMap(it -> it.violations().stream()))
        .extracting(Tried.Violation::id)
        .isNotEmpty()
        .hasSameElementsAs(reader.reports().stream().map(Report::id).toList());
  }

  @Test
  @Order(2)
  void aBusyActorComesInPages() {
    StoryQuery query = StoryQuery.ofActor("Bank/0", "1h");
    Story latest = tell(query.inPagesOf(30, null));
    Story older = tell(query.inPagesOf(30, latest.next()));

    assertThat(tell(query.inPagesOf(60, null)).matches())
        .hasSize(60)
        .isEqualTo(Stream.concat(older.matches().stream(), latest.matches().stream()).toList());
  }

  @Test
  @Order(3)
  void theCommandShowsAnEventsCausesAndNamesMistakes() throws Exception {
    Report report =
        reader.reports().stream()
            .filter(it -> it.rule().equals("paid-release"))
            .findFirst()
            .orElseThrow();
    String key = "--key=" + report.bindings().get("s");

    assertThat(causeline("trace", key, "--why=DockRelease").succeeded())
        .contains(
            "Records reach back to",
            "<== asked about, broke paid-release",
            "causeline reports " + report.id())
        .doesNotContain("receives DockRelease");
    assertThat(causeline("trace", key, "--field=shipmet").succeeded())
        .contains("No events", "so it is not recorded; did you mean 'shipment'?");
    Packaged.Result misspelt = causeline("trace", key, "--after=DockRelese");
    assertThat(misspelt.exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(misspelt.err()).contains("did you mean 'DockRelease'?");
    ApiClient agent = Clients.of(cluster.monitors(), dir.resolve("credentials/agent"));
    assertThatThrownBy(() -> agent.story(StoryQuery.ofKey("1", "1h"), progress -> {}))
        .hasMessageContaining("cannot use the API");
  }

  @Test
  @Order(4)
  void storiesSurviveTheDeathOfTwoMonitors() throws Exception {
    killTwo();

    assertAllAreToldAsBefore();
  }

  @Test
  @Order(5)
  void theArchivesAloneTellThemToo() throws Exception {
    causeline("down").succeeded();
    try (Stream<Path> files = Files.walk(dir)) {
      for (Path segment :
          files.filter(it -> it.toString().matches(".*/monitor-./log/.+")).toList()) {
        Files.delete(segment);
      }
    }
    causeline("up").succeeded();
    assertAllAreToldAsBefore();

    killTwo();
    assertAllAreToldAsBefore();
    assertTrialFindsTheReports();
  }

  @Test
  @Order(6)
  void aHashedKeyIsFoundByItsValue() throws Exception {
    String rule = "show shipment\nhash field shipment\nrule r { never Dock fails }";
    Path rules = Files.writeString(scratch.resolve("hashed.rules"), rule);
    Path log = scratch.resolve("hashed");
    causeline(
            "sim",
            "--truth",
            log,
            "--nodes=2",
            "--rate=500",
            "--seconds=2",
            "--seed=7",
            "--rules",
            rules)
        .succeeded();
    receives.clear();
    Truth.open(log).forEachInCausalOrder(TraceIT::count);
    Object shipment = receives.keySet().iterator().next();
    Path keyFile = dir.resolve("credentials/agent").resolve(Credentials.HASH_KEY_FILE);
    String hash = new KeyedHash(Files.readAllBytes(keyFile)).of(shipment);
    String from = "--from=" + reader.status().rules().get(0).since();

    assertThat(causeline("trace", "--key", shipment, from, "--hash-key", keyFile).succeeded())
        .contains(hash);
    assertThat(causeline("trace", "--key", shipment, from).succeeded()).contains(hash);
  }

  private static void assertAllAreToldAsBefore() {
    for (var before : List.copyOf(told.entrySet())) {
      Story again = tell(before.getKey());
      assertThat(again.events()).isEqualTo(before.getValue().events());
      assertThat(again.links()).hasSameElementsAs(before.getValue().links());
    }
  }

  private static Story tell(StoryQuery query) {
    Story story = reader.story(query, progress -> {});
    assertThat(story.links()).as("%s", query).isNotEmpty();
    assertThat(audit.falsehoods(story)).isEmpty();
    told.putIfAbsent(query, story);
    return story;
  }

  private static void killTwo() throws Exception {
    for (String monitor : List.of("monitor-0", "monitor-1")) {
      long pid = Long.parseLong(Files.readString(dir.resolve(monitor).resolve("pid")).strip());
      Processes.kill(List.of(ProcessHandle.of(pid).orElseThrow()));
    }
  }

  private static Packaged.Result causeline(Object... arguments) throws Exception {
    return Packaged.run(Stream.concat(Stream.of(arguments), Stream.of("--dir", dir)).toArray());
  }
}
