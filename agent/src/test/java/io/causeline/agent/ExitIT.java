package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.RecordKind;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** An application that exits while its actors are at work. */
class ExitIT {
  private static Records records;
  private static App.Result result;

  @BeforeAll
  static void play() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      result = App.run(List.of(App.agent(monitor, "node")), "ExitApp");
      records = monitor.recordsThoughUndecided();
    }
    assertThat(records.losses()).isEmpty();
  }

  @Test
  void noActorTakesAStepThatIsNotRecorded() {
    int taken = (int) result.output().stream().filter(line -> line.startsWith("step ")).count();
    // The JVM may halt between a step's record and its handler.
    assertThat(stepsOf("counter").size()).isBetween(taken, taken + 1);
  }

  @Test
  void whatIsUnderWayIsRecordedUnlessItWasStashed() {
    assertThat(records.of(RecordKind.TENTATIVE)).map(Entry::actorId).containsExactly("blocked");
    assertThat(stepsOf("exiting")).hasSize(1);
    assertThat(stepsOf("stashing")).isEmpty();
    assertThat(records.of(RecordKind.START)).map(Entry::actorId).contains("unborn");
  }

  @Test
  void theApplicationFindsNothingOfTheAgentsToWaitFor() {
    assertThat(List.of("children", "descendants", "byParent"))
        .map(result::value)
        .containsOnly(result.value("own"));
    assertThat(result.value("threads")).contains("main").doesNotContain("causeline");
  }

  private static List<Entry> stepsOf(String actor) {
    return records.of(RecordKind.STEP).stream().filter(it -> it.actorId().equals(actor)).toList();
  }
}
