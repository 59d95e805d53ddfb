package io.causeline.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Events that nothing later in the application would cause to be recorded. */
class LateIT {
  private static final CapturePlan PLAN =
      new CapturePlan(
          1,
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(
              new Capture(EventKind.RECEIVE, null, "Parcel", List.of("id")),
              Capture.ofSteps("Truck"),
              new Capture(EventKind.START, "Crane", null, List.of()),
              new Capture(EventKind.PERSIST, null, "Closed", List.of("id"))));

  private static final int LOOKS_MAX = 300;

  private static Records whileBlocked;
  private static Records records;

  @BeforeAll
  static void play() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(PLAN, FakeMonitor.Manner.KEEPS);
        App app = new App(List.of(App.agent(monitor, "late")), App.classPath(), "LateApp")) {
      assertThat(app.ask("")).isEqualTo("blocked");
      whileBlocked = monitor.recordsSoFar();
      for (int look = 0; look < LOOKS_MAX && underWay().size() < 4; look++) {
        Thread.sleep(100);
        whileBlocked = monitor.recordsSoFar();
      }
      assertThat(app.finish().errors()).doesNotContain("causeline");
      records = monitor.records();
    }
    assertThat(records.losses()).isEmpty();
  }

  private static List<String> underWay() {
    return whileBlocked.all().stream()
        .map(
            entry ->
                isStartOrTrucksStep(entry) ? entry.actorId() + " " + entry.kind() : idOf(entry))
        .filter(List.of("crane START", "truck TENTATIVE", "block", "reply")::contains)
        .toList();
  }

  private static boolean isStartOrTrucksStep(Entry entry) {
    return entry.kind() == RecordKind.START || entry.actorId().equals("truck");
  }

  @Test
  void aStartAStepAndAReplyAreRecordedWhileTheirCodeStillRuns() {
    assertThat(underWay())
        .containsExactlyInAnyOrder("crane START", "truck TENTATIVE", "block", "reply");
    assertThat(records.of(RecordKind.STEP))
        .map(Entry::actorId)
        .containsOnlyOnce("blocked", "truck");
    assertThat(records.of(RecordKind.START)).map(Entry::actorId).containsOnlyOnce("crane");
  }

  @Test
  void aStartAndAStepHaveTheTimeAtWhichTheirCodeBegan() {
    long afterwards = first(entry -> idOf(entry).equals("afterwards")).clock();
    assertThat(first(entry -> idOf(entry).equals("block")).clock()).isLessThan(afterwards);
    assertThat(first(entry -> entry.actorId().equals("crane")).clock()).isLessThan(afterwards);
  }

  @Test
  void aMessageThatIsStashedAfterAWaitIsReceivedWhenItIsHandled() {
    assertThat(records.of(RecordKind.STEP))
        .filteredOn(step -> step.actorId().equals("hesitant"))
        .map(step -> step.step() + " " + idOf(step))
        .containsExactly("1 open", "2 early");
  }

  private static Entry first(Predicate<Entry> wanted) {
    return records.all().stream().filter(wanted).findFirst().orElseThrow();
  }

  @Test
  void aMessageIsReadBeforeItsHandlerChangesIt() {
    assertThat(records.of(RecordKind.STEP))
        .filteredOn(step -> step.actorId().equals("loader"))
        .map(LateIT::idOf)
        .containsExactly("new");
  }

  @Test
  void aWriteIsRecordedThoughItsActorHasStoppedOrRestarted() {
    assertThat(records.of(RecordKind.SEND))
        .filteredOn(send -> requireNonNull(send.shape()).standsFor() == EventKind.PERSIST)
        .map(send -> send.actorId() + " " + idOf(send))
        .containsExactlyInAnyOrder("stop stop", "throw throw");
  }

  @Test
  void aDoneAndWhatARouterDropsAreDeadLetters() {
    assertThat(records.of(RecordKind.DEAD_LETTER))
        .map(Entry::message)
        .containsExactlyInAnyOrder("Lost", "Done");
  }

  @Test
  void aThreadsFirstSendIsItsOwnThoughItIsDone() {
    assertThat(records.of(RecordKind.ROOT))
        .map(root -> root.actorId() + " " + root.message())
        .contains("fresh Done");
  }

  private static String idOf(Entry entry) {
    return String.valueOf(entry.fields().get("id"));
  }
}
