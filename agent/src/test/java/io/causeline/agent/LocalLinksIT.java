package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.RecordKind;
import io.causeline.wire.TraceFields;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Compares the links of every local scenario with the application's own log. */
class LocalLinksIT {
  @TestFactory
  Stream<DynamicTest> withNoSendNamed() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "local")), "LocalApp");
      return checks(result, monitor.records());
    }
  }

  /** Also from a renamed jar, with the framework in a class loader of the application's own. */
  @TestFactory
  Stream<DynamicTest> withEverySendNamed(@TempDir Path folder) throws Exception {
    Path renamed = Files.copy(App.AGENT, folder.resolve("monitoring.jar"));
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS);
        App app =
            new App(
                List.of(App.agent(renamed, monitor.address(), "local")),
                App.TEST_CLASSES.toString(),
                "PrivateLoader",
                App.classPath(),
                "testapp.LocalApp")) {
      App.Result result = app.finish();
      Records records = monitor.records();
      return Stream.concat(
          checks(result, records),
          Stream.of(DynamicTest.dynamicTest("each send once", () -> eachSendOnce(records))));
    }
  }

  @TestFactory
  Stream<DynamicTest> afterOpenTelemetry() throws Exception {
    return besideOpenTelemetry(0);
  }

  @TestFactory
  Stream<DynamicTest> beforeOpenTelemetry() throws Exception {
    return besideOpenTelemetry(1);
  }

  private static Stream<DynamicTest> besideOpenTelemetry(int position) throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      String other = App.buildJar("opentelemetry-javaagent");
      List<String> options = new ArrayList<>(List.of(App.agent(monitor, "local")));
      options.add(position, "-javaagent:" + other);
      Stream.of("traces", "metrics", "logs")
          .forEach(signal -> options.add("-Dotel." + signal + ".exporter=none"));
      App.Result result = App.run(options, "TracedApp");
      return Stream.concat(
          checks(result, monitor.records()),
          Stream.of(
              DynamicTest.dynamicTest(
                  "OpenTelemetry's context still travels",
                  () -> assertThat(result.value("context")).isEqualTo("kept")),
              DynamicTest.dynamicTest(
                  "only a root in a span has its ids", () -> spans(monitor.records()))));
    }
  }

  private static Stream<DynamicTest> checks(App.Result result, Records records) {
    List<App.Logged> log = result.log();
    return Stream.concat(
        records.scenarioTests(log),
        Stream.of(
            DynamicTest.dynamicTest("no loss", () -> noLoss(result, records)),
            DynamicTest.dynamicTest("steps in order", () -> stepsInOrder(log, records)),
            DynamicTest.dynamicTest(
                "an ask that is piped on has no strand", () -> noStrand(records)),
            DynamicTest.dynamicTest("kinds", () -> kinds(records)),
            DynamicTest.dynamicTest("failures", () -> failures(records)),
            DynamicTest.dynamicTest("dead letters", () -> deadLetters(records)),
            DynamicTest.dynamicTest("a root names its thread", () -> roots(records))));
  }

  private static void spans(Records records) {
    assertThat(records.all())
        .filteredOn(entry -> entry.fields().get(TraceFields.TRACE) != null)
        .singleElement()
        .satisfies(
            root -> assertThat(root.kind()).isEqualTo(RecordKind.ROOT),
            root ->
                assertThat(root.fields().values())
                    .contains("0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331", true));
  }

  private static void noLoss(App.Result result, Records records) {
    assertThat(result.errors()).doesNotContain("causeline");
    assertThat(records.losses()).isEmpty();
    assertThat(records.withUnknownPast()).containsExactly("rebuilt-durable STEP Note");
  }

  private static void stepsInOrder(List<App.Logged> log, Records records) {
    log.stream()
        .map(App.Logged::actor)
        .filter(actor -> !actor.startsWith("$"))
        .distinct()
        .forEach(actor -> records.assertOrder(actor, log));
  }

  private static void noStrand(Records records) {
    assertThat(records.of(RecordKind.STRAND).stream().map(Entry::actorId).distinct())
        .contains("ask-asker")
        .doesNotContain("contextAsk-asker", "pipe-asker");
  }

  private static void kinds(Records records) {
    Map<String, String> kinds = new HashMap<>();
    records.of(RecordKind.START).forEach(start -> kinds.put(start.actorId(), start.role().kind()));
    assertThat(kinds)
        .containsEntry("kinds-object", "Dock")
        .containsEntry("kinds-function", "Truck")
        .containsEntry("eventSourced-account", "Account")
        .containsEntry("spawnAndWatch-watch", "Child");
    records.assertOnlyApplicationActors();
  }

  private static void failures(Records records) {
    assertThat(records.of(RecordKind.FAIL))
        .extracting(fail -> fail.actorId() + " " + fail.step() + " " + fail.message())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(
                    "nestedThrow-inner 1 IllegalStateException",
                    "restart-fragile 2 IllegalStateException",
                    "backoff-fragile 1 IllegalStateException",
                    "fullBackoff-fragile 1 IllegalStateException")
                .filter(it -> App.plays(it.split("-", 2)[0]))
                .toList());
    assertThat(records.of(RecordKind.STOP))
        .extracting(Entry::actorId)
        .containsOnlyOnce("deadLetters-dead", "spawnAndWatch-watch", "spawnAndWatch-watchWith");
  }

  private static void deadLetters(Records records) {
    List<Entry> letters = records.of(RecordKind.DEAD_LETTER);
    assertThat(letters)
        .extracting(letter -> Records.idOf(letter).replaceAll("deadLetters/|#.*", ""))
        .containsExactlyInAnyOrder(
            "toStopped",
            "toNobody",
            "toOffice",
            "overflows",
            "stopInUnstash/left",
            "fullBackoff/dropped",
            "fullInternalStash/read");
    var toThemselves = Map.of("fullBackoff", "-fragile", "fullInternalStash", "-writer");
    for (Entry letter : letters) {
      String scenario = Records.idOf(letter).replaceAll("/.*", "");
      assertThat(records.causesOf(letter))
          .singleElement()
          .asString()
          .endsWith("@" + scenario + toThemselves.getOrDefault(scenario, "-source"));
    }
  }

  private static void roots(Records records) {
    assertThat(records.of(RecordKind.ROOT))
        .extracting(root -> root.actorId() + " " + root.message())
        .contains("main Note", "database-driver (completion)")
        .doesNotContain("(framework) Listing");
  }

  /** Only the shared object and the message that was stashed by a sending step go twice. */
  private static void eachSendOnce(Records records) {
    assertThat(records.all()).noneMatch(entry -> entry.fields().containsKey(TraceFields.TRACE));
    Map<String, Long> sends =
        Stream.concat(records.of(RecordKind.SEND).stream(), records.of(RecordKind.ROOT).stream())
            .filter(send -> send.message().equals("Note"))
            .collect(Collectors.groupingBy(Records::idOf, Collectors.counting()));
    assertThat(sends.keySet())
        .filteredOn(id -> sends.getOrDefault(id, 0L) > 1)
        .extracting(id -> id.replaceAll("#.*", ""))
        .isSubsetOf("sharedObject/shared", "stashAndSend/announce", "typedTimers/fresh");
    assertThat(records.of(RecordKind.STEP))
        .filteredOn(step -> step.message().equals("Note") && !sends.containsKey(Records.idOf(step)))
        .isEmpty();
  }
}
