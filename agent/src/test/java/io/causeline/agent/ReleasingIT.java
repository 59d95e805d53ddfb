package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The agent lets go of the classes and events that the application has dropped, 200 of each. */
class ReleasingIT {
  /** The last few may still be on their way, or be the last that some thread has handled. */
  private static final int ALIVE_MAX = 100;

  private static App.Result result;
  private static Records records;

  @BeforeAll
  static void play() throws Exception {
    var captures =
        Stream.of(EventKind.SEND, EventKind.RECEIVE, EventKind.PERSIST)
            .map(kind -> new CapturePlan.Capture(kind, null, "Runnable", List.of("id", "job.id")))
            .toList();
    var plan = new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), captures);
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      result =
          App.run(
              List.of("-XX:ActiveProcessorCount=2", App.agent(monitor, "releasing")),
              "ReleasingApp");
      records = monitor.records();
    }
  }

  @Test
  void aPlugInsClassesAreRecordedAndThenUnloaded() {
    assertThat(records.of(RecordKind.STEP))
        .filteredOn(step -> step.fields().containsValue(7L))
        .hasSize(400);
    assertThat(Integer.parseInt(result.value("loaders"))).isLessThan(ALIVE_MAX);
  }

  @Test
  void aWriteThatItsActorLeftIsForgottenWhenItFails() {
    assertThat(Integer.parseInt(result.value("events"))).isLessThan(ALIVE_MAX);
  }
}
