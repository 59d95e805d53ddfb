package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Handlers that block before they show whether they stash their message. */
class SlowHandlersIT {
  private static final int LOOKS_MAX = 1200;

  private static final List<String> HANDLING =
      List.of(
          "handles",
          "handles-and-sends",
          "handles-and-throws",
          "handles-typed",
          "handles-persistent");

  private static final List<String> STASHING =
      List.of(
          "stashes",
          "stashes-by-library",
          "stashes-first",
          "stashes-typed",
          "stashes-unprepared",
          "stashes-persistent");

  private static final List<String> MAY_STASH =
      Stream.of(HANDLING, STASHING, List.of("stashes-and-sends")).flatMap(List::stream).toList();

  private static Records whileBlocked;
  private static Records atEnd;

  @BeforeAll
  static void play() throws Exception {
    String[] actors =
        Stream.concat(MAY_STASH.stream(), Stream.of("plain", "set-up")).toArray(String[]::new);
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS);
        App app =
            new App(
                List.of(App.agent(monitor, "hesitant")), App.classPath(), "HesitantApp", actors)) {
      whileBlocked = monitor.recordsSoFar();
      for (int look = 0;
          look < LOOKS_MAX && whileBlocked.of(RecordKind.DEAD_LETTER).isEmpty();
          look++) {
        Thread.sleep(100);
        whileBlocked = monitor.recordsSoFar();
      }
      assertThat(app.ask("")).isEqualTo("done");
      assertThat(app.finish().errors()).doesNotContain("causeline");
      atEnd = monitor.records();
    }
  }

  @Test
  void laterRecordsLeaveMeanwhileAndNothingIsLost() {
    assertThat(whileBlocked.of(RecordKind.DEAD_LETTER)).hasSize(1);
    assertThat(atEnd.losses()).isEmpty();
    assertThat(atEnd.withUnknownPast()).isEmpty();
  }

  @Test
  void aStepIsTentativeJustWhileItsMessageCouldBeStashed() {
    assertThat(whileBlocked.of(RecordKind.TENTATIVE))
        .map(Entry::actorId)
        .containsExactlyInAnyOrderElementsOf(MAY_STASH);
    assertThat(whileBlocked.of(RecordKind.STEP)).map(Entry::actorId).containsExactly("plain");
    assertThat(atEnd.of(RecordKind.TENTATIVE)).isEmpty();
  }

  @Test
  void aMessageThatIsHandledIsReceivedWhenItsHandlerBegan() {
    for (String actor : HANDLING) {
      assertThat(stepsOf(actor)).containsExactly("1 " + actor + " early", "2 open");
    }
  }

  @Test
  void aMessageThatIsStashedIsReceivedOnceWhenItIsUnstashed() {
    for (String actor : STASHING) {
      assertThat(stepsOf(actor)).containsExactly("1 open", "2 " + actor);
    }
  }

  @Test
  void aHandlerThatStashesAndThenSendsHasTakenAStep() {
    assertThat(stepsOf("stashes-and-sends")).hasSize(3).startsWith("1 stashes-and-sends early");
  }

  @Test
  void whatASlowSetUpDoesGetsItsKindAfterwards() {
    assertThat(rolesOfSetUp(whileBlocked)).hasSize(2).allMatch(Role::provisional);
    assertThat(rolesOfSetUp(atEnd)).map(Role::kinds).containsOnly(List.of("Latecomer"));
  }

  private static Stream<Role> rolesOfSetUp(Records records) {
    return records.all().stream().filter(it -> it.actorId().equals("set-up")).map(Entry::role);
  }

  private static List<String> stepsOf(String actor) {
    long afterwards = atEnd.of(RecordKind.DEAD_LETTER).get(0).clock();
    return atEnd.of(RecordKind.STEP).stream()
        .filter(step -> step.actorId().equals(actor) && step.message().equals("Note"))
        .map(
            step ->
                step.step()
                    + " "
                    + Records.idOf(step).replaceAll(".*/|#.*", "")
                    + (step.clock() <= afterwards ? " early" : ""))
        .toList();
  }
}
