package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An actor that the framework starts comes after the step that led to it. */
class SpawnsIT {
  private static Records records;

  @BeforeAll
  static void play() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "spawns")), "SpawnsApp");
      records = monitor.records();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "singleton",
        "pool",
        "far",
        "grown",
        "message",
        "start",
        "rememberedMessage",
        "rememberedStart",
        "daemon",
        "factory",
        "rememberedFactory",
        "factorysThread",
        "waitingFactory"
      })
  void aStartComesAfterTheStepThatAskedForIt(String scene) {
    Entry end = step(scene + "/end");
    Entry start =
        records.of(RecordKind.START).stream()
            .filter(it -> it.actorId().equals(end.actorId()) && records.isBefore(it, end))
            .reduce((earlier, later) -> later)
            .orElseThrow();
    Entry begin = step(scene + "/begin");
    assertThat(records.isBefore(begin, start)).isTrue();
    assertThat(records.isBefore(begin, start, SpawnsIT::isPassed))
        .as("by relays and the application's actors alone")
        .isTrue();
  }

  @Test
  void noPastIsUnknown() {
    assertThat(records.losses()).isEmpty();
    assertThat(records.withUnknownPast()).isEmpty();
  }

  private static boolean isPassed(Entry entry) {
    return entry.role().nature() == Role.Nature.RELAY
        || entry.role().className().startsWith("testapp.");
  }

  private static Entry step(String id) {
    return records.of(RecordKind.STEP).stream()
        .filter(entry -> Records.idOf(entry).equals(id))
        .findFirst()
        .orElseThrow();
  }
}
