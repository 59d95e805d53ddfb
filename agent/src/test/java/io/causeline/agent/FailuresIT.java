package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever an actor's code throws is one failure of that actor. */
class FailuresIT {
  private static Records records;

  @BeforeAll
  static void play() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "failures")), "FailuresApp");
      assertThat(result.errors()).doesNotContain("causeline");
      records = monitor.records();
    }
    assertThat(records.losses()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "handler, NoClassDefFoundError",
    "memory, OutOfMemoryError",
    "control, Break",
    "constructor, NoClassDefFoundError",
    "props, NoClassDefFoundError",
    "preStart, NoClassDefFoundError",
    "postStop, NoClassDefFoundError",
    "postRestart, IllegalStateException NoClassDefFoundError",
    "bothRestarts, IllegalStateException IllegalArgumentException NoClassDefFoundError",
    "callback, NoClassDefFoundError",
    "direct, IllegalStateException",
    "typedHandler, NoClassDefFoundError",
    "setUp, NoClassDefFoundError",
    "signal, NoClassDefFoundError",
    "adapter, NoClassDefFoundError",
    "unstashed, NoClassDefFoundError",
    "command, NoClassDefFoundError",
    "event, NoClassDefFoundError",
    "thenRun, NoClassDefFoundError"
  })
  void eachThrowIsOneFailure(String actor, String thrown) {
    if (actor.equals("direct")) {
      App.assumePlayed("testActorRef");
    }
    assertThat(of(actor, RecordKind.FAIL)).map(Entry::message).containsExactly(thrown.split(" "));
  }

  @Test
  void theChildrenThatARestartStopsAreNoSteps() {
    assertThat(of("parent", RecordKind.STEP))
        .map(Entry::message)
        .containsExactly("String", "String");
  }

  @ParameterizedTest
  @ValueSource(strings = {"handler", "typedHandler", "command"})
  void aFatalErrorIsCausedByItsStep(String actor) {
    assertThat(of(actor, RecordKind.FAIL))
        .map(Entry::cause)
        .containsExactly(of(actor, RecordKind.STEP).get(0).id());
  }

  @ParameterizedTest
  @CsvSource({"before, 3, 0", "after, 1, 1"})
  void aThrowLeavesAWriteInDoubtOnlyIfItHadBegun(String moment, int failures, int losses)
      throws Exception {
    Records run = withNamedWrites("AbortedWritesApp", moment);
    assertThat(run.of(RecordKind.FAIL)).hasSize(failures);
    assertThat(run.losses()).hasSize(losses);
  }

  @ParameterizedTest
  @CsvSource({
    "classic, waits, 1",
    "stopped, waits, 1",
    "typed, waits, 1",
    "classic, answers, 0",
    "typed, answers, 0"
  })
  void anExitIsALossIfAWriteHasNoAnswer(String actor, String journal, int losses) throws Exception {
    assertThat(withNamedWrites("OpenWriteApp", actor, journal).losses()).hasSize(losses);
  }

  private static Records withNamedWrites(String app, String... arguments) throws Exception {
    var writes = new CapturePlan.Capture(EventKind.PERSIST, null, "String", List.of());
    var plan = new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), List.of(writes));
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "writes")), app, arguments);
      return monitor.records();
    }
  }

  private static List<Entry> of(String actor, RecordKind kind) {
    return records.of(kind).stream().filter(entry -> entry.actorId().equals(actor)).toList();
  }
}
