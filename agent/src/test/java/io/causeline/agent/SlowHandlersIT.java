package io.causeline.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.Transcript.Entry;
import io.causeline.wire.RecordKind;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Handlers that outlast any wait before they show whether they stash their message. */
class SlowHandlersIT {
  private static final int LOOKS_MAX = 1200;

  private static final List<String> HANDLING =
      List.of(
          "handles",
          "handles-and-becomes",
          "handles-and-answers",
          "handles-in-builder",
          "handles-in-fsm",
          "handles-in-named-function",
          "handles-and-recovers",
          "handles-with-lambdas",
          "handles-and-calls-out",
          "handles-persistent",
          "handles-through-library",
          "handles-and-turns-busy");

  private static final List<String> STASHING =
      List.of(
          "stashes",
          "stashes-on-failure",
          "stashes-in-catch",
          "stashes-by-delegate",
          "stashes-next-round",
          "stashes-typed",
          "stashes-after-guard",
          "stashes-by-reflection",
          "stashes-by-library",
          "stashes-through-helper",
          "stashes-through-named-class",
          "stashes-through-new-class",
          "stashes-through-itself",
          "stashes-through-name",
          "stashes-through-old-name",
          "stashes-through-jdk",
          "stashes-through-table",
          "stashes-through-recovery",
          "stashes-through-wiring",
          "stashes-persistent",
          "stashes-by-interface",
          "stashes-by-function",
          "stashes-in-set-up");

  private static final List<String> UNSURE = List.of("unsure-handles", "unsure-stashed-and-sends");

  private record Run(Records whileBlocked, Records atEnd) {}

  private static Run doubted;

  @BeforeAll
  static void play() throws Exception {
    doubted = run(Stream.concat(STASHING.stream(), UNSURE.stream()));
  }

  private static Run run(Stream<String> actors) throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS);
        App app =
            new App(
                List.of(App.agent(monitor, "hesitant")),
                App.classPath(),
                "HesitantApp",
                actors.toArray(String[]::new))) {
      Records whileBlocked = monitor.recordsSoFar();
      for (int look = 0;
          look < LOOKS_MAX && whileBlocked.of(RecordKind.DEAD_LETTER).isEmpty();
          look++) {
        Thread.sleep(100);
        whileBlocked = monitor.recordsSoFar();
      }
      assertThat(app.ask("")).isEqualTo("done");
      assertThat(app.finish().errors()).doesNotContain("causeline");
      return new Run(whileBlocked, monitor.records());
    }
  }

  @Test
  void aHandlerWhoseRestCannotChangeItsStepGivesNoLoss() throws Exception {
    Run run = run(Stream.concat(HANDLING.stream(), Stream.of("stashed-first")));
    assertThat(run.whileBlocked.of(RecordKind.STEP))
        .map(Entry::actorId)
        .containsExactlyInAnyOrderElementsOf(HANDLING);
    assertThat(run.atEnd.losses()).isEmpty();
  }

  @Test
  void aStepThatMayYetBeNoneIsALossAndNoReceive() {
    assertThat(doubted.whileBlocked.of(RecordKind.STEP)).map(Entry::actorId).isEmpty();
    assertThat(doubted.whileBlocked.losses()).hasSize(1);
  }

  @Test
  void itsMessageIsReceivedOnceWhenItIsUnstashed() {
    for (String actor : STASHING) {
      assertThat(stepsOf(actor)).containsExactly("1 open", "2 " + actor);
    }
  }

  @Test
  void ifItWasAStepAfterAllItFitsNoPattern() {
    assertThat(stepsOf("unsure-handles")).containsExactly("1 unnamed", "2 open");
    assertThat(stepsOf("unsure-stashed-and-sends")).startsWith("1 unnamed");
  }

  private static List<String> stepsOf(String actor) {
    return doubted.atEnd.of(RecordKind.STEP).stream()
        .filter(step -> step.actorId().equals(actor) && step.message().equals("Note"))
        .map(
            step ->
                step.step()
                    + " "
                    + (requireNonNull(step.shape()).types().isEmpty()
                        ? "unnamed"
                        : Records.idOf(step).replaceAll(".*/|#.*", "")))
        .toList();
  }
}
