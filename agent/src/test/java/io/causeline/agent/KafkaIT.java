package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.WriteOutcome;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kafka's real client, against a mock broker. */
@DisabledIfSystemProperty(named = "framework", matches = ".+")
class KafkaIT {
  private static final String COLLECTOR =
      "org/apache/kafka/clients/consumer/internals/FetchCollector";

  @SuppressWarnings("NullAway.Init")
  private static Positions run;

  @BeforeAll
  static void play() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "kafka")), "KafkaApp");
      Records records = monitor.records();
      assertThat(result.errors()).doesNotContain("causeline");
      assertThat(records.losses()).isEmpty();
      assertThat(records.withUnknownPast()).isEmpty();
      assertThat(records.all().toString()).doesNotContain("secret");
      run = new Positions(records);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "read first, write first",
    "read second, write first + write second",
    "listed 0, write first",
    "listed 1, write first + write second",
    "read queued first, write first",
    "read drained first, write first",
    "read drained second, write first + write second",
    "called back, write second",
    "streamed 0, write early",
    "streamed 1, write early + write late",
    "read committed flushed, write flushed + commit",
    "read uncommitted lingering, write flushed + write lingering",
    "read split tail, write tail + commit",
    "read rerouted, write rerouted",
    "read metered first, write first",
    "read traced first, write first",
    "read traced second, write first + write second",
    "read inside first, write first",
    "read outer first, write first",
    "read outer second, write first + write second",
    "told by a deserializer, write second",
    "read spared first, write first",
    "caught, write second",
    "told in the connector, write second",
    "failed stream, write second",
    "read by an actor first, write first",
    "read by a new thread second, write second",
    "after one value, write first",
    "after the next value, write second",
    "after the stash, write first",
    "read old, write old",
    "read older, write older",
    "read newer, write older + write newer",
    "read new, write new",
    "read one, write one",
    "read two, write two",
    "read far, write far"
  })
  void aStepFollowsJustTheWritesThatWereHandedOverBeforeIt(String step, String writes) {
    assertThat(writesBefore(run, step)).containsExactly(writes.split(" \\+ "));
  }

  @ParameterizedTest
  @CsvSource({
    "batch, ONCE, 2",
    "atomic, ONCE, 4",
    "split, ONCE, 4",
    "eu.routed, ONCE, 1",
    "unacknowledged, UNKNOWN, 1",
    "retried, AT_LEAST_ONCE, 1",
    "repeated, AT_LEAST_ONCE, 3",
    "refused, NEVER, 0"
  })
  void eachWriteIsToldWhereItWent(String topic, WriteOutcome outcome, int writes) {
    assertThat(placements(run, topic))
        .hasSize(writes)
        .allSatisfy(
            it -> assertThat(it.fields()).containsEntry("outcome", (long) outcome.ordinal()));
    // The older record of the repeated batch is placed with each of its two timestamps.
    assertThat(run.marked(Mark.PLACED)).hasSize(run.marked(Mark.WRITE).size() + 1);
  }

  @ParameterizedTest
  @CsvSource({"after the stash", "after the stashed batch"})
  void aMessageThatIsStashedAfterALookIntoARecordIsReceivedOnce(String last) {
    assertThat(run.before(last))
        .filteredOn(it -> it.kind() == RecordKind.STEP && "stashed".equals(it.fields().get("id")))
        .hasSize(1);
  }

  @Test
  void whoeverIsShownAQueuesValueReadsItsRecord() {
    List<String> ways = new ArrayList<>(List.of("transfer", "bytes"));
    for (String way :
        List.of("peek", "an iterator", "forEach", "a stream", "toArray", "removeIf")) {
      Stream.of("linked", "array", "deque", "priority", "transfer")
          .forEach(queue -> ways.add(way + " of " + queue));
    }

    assertThat(ways)
        .allSatisfy(
            way -> assertThat(writesBefore(run, "shown by " + way)).containsExactly("write first"));
  }

  @ParameterizedTest
  @CsvSource({"flushed", "lingering"})
  void aReaderOfWhatIsCommittedFollowsTheCallbacks(String way) {
    assertThat(run.before("read after commit " + way))
        .containsAll(run.before("callback of " + way));
  }

  @Test
  void anInterceptorsCopyEntersFromTheTopicThatWasFetched() {
    assertThat(readsBefore(run, "read renamed first")).containsExactly(List.of("batch", 0L));
  }

  @ParameterizedTest
  @CsvSource({
    "get, true",
    "timed get, true",
    "look, true",
    "flush, true",
    "second flush, true",
    "commit, true",
    "abort, true",
    "close, true",
    "another send, false"
  })
  void aWaitForASendFollowsItsCallback(String way, boolean follows) {
    List<Entry> ofCallback = run.before("callback before " + way);

    assertThat(run.before("after " + way).containsAll(ofCallback)).isEqualTo(follows);
  }

  @Test
  void aClientOfAnUnknownVersionHasOnlyExitsAndEntrances(@TempDir Path patches) throws Exception {
    Path folder = Files.createDirectory(patches.resolve("kafka"));
    Files.writeString(folder.resolve("kafka-version.properties"), "version=9.0.0");

    Positions unknown = playPatched(patches, "9.0.0 is not a version that the agent knows");

    assertThat(placements(unknown, "batch"))
        .map(placed -> placed.fields().get("position"))
        .containsExactly(0L, 0L);
  }

  @Test
  void soHasAConsumerWhoseHookDoesNotFire(@TempDir Path patches) throws Exception {
    Patches.bypassMethod(patches, COLLECTOR, "fetchRecords");

    playPatched(patches, "the hook Fetch does not fire");
  }

  @Test
  void andOneThatLacksAHookedMethod(@TempDir Path patches) throws Exception {
    Patches.renameMethod(patches, COLLECTOR, "fetchRecords");

    playPatched(patches, COLLECTOR.replace('/', '.') + " has no method fetchRecords");
  }

  @Test
  void aRecordWithNeitherAProducersIdNorATopicsHasNoPosition() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "kafka"), "-DoldBroker=true"), "KafkaApp", "short");
      Positions old = new Positions(monitor.records());
      assertThat(readsBefore(old, "read first")).containsExactly(List.of("batch", 0L));
      assertThat(placements(old, "batch"))
          .hasSize(2)
          .allSatisfy(
              it ->
                  assertThat(it.fields())
                      .containsEntry("outcome", (long) WriteOutcome.UNKNOWN.ordinal()));
    }
  }

  private static Positions playPatched(Path patches, String warning) throws Exception {
    String classPath = patches + File.pathSeparator + App.classPath();
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS);
        App app = new App(List.of(App.agent(monitor, "kafka")), classPath, "KafkaApp", "short")) {
      assertThat(app.finish().errors())
          .containsOnlyOnce("order through kafka-clients is unknown: " + warning);
      Positions patched = new Positions(monitor.records());
      assertThat(monitor.records().losses()).isEmpty();
      assertThat(readsBefore(patched, "read first")).containsExactly(List.of("batch", 0L));
      return patched;
    }
  }

  private static List<List<@Nullable Object>> readsBefore(Positions run, String step) {
    return run.before(step).stream()
        .filter(entry -> entry.message().equals("(read)"))
        .map(read -> Positions.values(read, "place", "position"))
        .toList();
  }

  private static List<Entry> placements(Positions run, String topic) {
    List<Long> writes =
        run.marked(Mark.WRITE).stream()
            .filter(write -> topic.equals(write.fields().get("place")))
            .map(Entry::id)
            .toList();
    return run.marked(Mark.PLACED).stream().filter(it -> writes.contains(it.cause())).toList();
  }

  static List<String> writesBefore(Positions run, String step) {
    return run.before(step).stream()
        .filter(entry -> entry.kind() == RecordKind.STEP)
        .map(entry -> String.valueOf(entry.fields().get("id")))
        .filter(id -> id.startsWith("write ") || id.equals("commit"))
        .toList();
  }
}
