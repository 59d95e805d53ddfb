package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The monitors trust that a killed container's ring has each send and receive that a rule names. So
 * these must be written before the application's code runs.
 */
class OwedIT {
  private static final int LOOKS_MAX = 1200;

  private static final List<Capture> NAMED =
      List.of(
          new Capture(EventKind.SEND, null, "Hello", List.of()),
          new Capture(EventKind.RECEIVE, null, "Reply", List.of()),
          new Capture(EventKind.DEAD_LETTER, null, "AllBlocked", List.of()));

  private static final CapturePlan PLAN =
      new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), NAMED);

  private static Records whileBlocked;

  @BeforeAll
  static void play() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(PLAN, FakeMonitor.Manner.KEEPS)) {
      App app = new App(List.of(App.agent(monitor, "owing")), App.classPath(), "OwingApp");
      try (app) {
        whileBlocked = monitor.recordsSoFar();
        for (int look = 0; look < LOOKS_MAX && !allAreBlocked(); look++) {
          Thread.sleep(100);
          whileBlocked = monitor.recordsSoFar();
        }
      }
    }
    assertThat(allAreBlocked()).isTrue();
    assertThat(whileBlocked.losses()).isEmpty();
  }

  @Test
  void aFactorysSendIsWrittenThoughItsHandlerHasNotEnded() {
    assertThat(whileBlocked.all())
        .filteredOn(entry -> entry.message().equals("Hello"))
        .map(entry -> entry.kind() + " " + entry.role().nature())
        .containsExactlyInAnyOrder("SEND RELAY", "TENTATIVE PLAIN", "SEND RELAY");
  }

  @ParameterizedTest
  @CsvSource({
    "breaker, OWED_EVENTS OWED_RECEIVES",
    "zip, OWED_EVENTS OWED_RECEIVES",
    "unnamed, OWED_EVENTS",
    "sent, OWED_EVENTS",
    "passed, OWED_EVENTS",
    "stasher, OWED_EVENTS"
  })
  void aKillLosesReceivesOnlyWithANamedReplyInHand(String scene, String lost) throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(PLAN, FakeMonitor.Manner.KEEPS)) {
      try (App app = replyInHand(monitor, scene)) {
        assertThat(app.ask("")).isEqualTo("reached");
      }
      monitor.records();
      assertThat(monitor.transcript(scene).notices())
          .filteredOn(Notice.Loss.class::isInstance)
          .map(notice -> ((Notice.Loss) notice).scope().name())
          .containsOnly(lost.split(" "));
    }
  }

  @Test
  void anExitWithANamedReplyInHandIsALoss() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(PLAN, FakeMonitor.Manner.KEEPS);
        App app = replyInHand(monitor, "breaker")) {
      app.finish();
      assertThat(monitor.records().losses()).singleElement().asString().contains("reply in hand");
    }
  }

  @ParameterizedTest
  @CsvSource({"watcher, 1", "postStop, 0"})
  void aKillKeepsAStopThatAWatcherHasSeen(String scene, int stops) throws Exception {
    var named = List.of(new Capture(EventKind.STOP, null, null, List.of()));
    var plan = new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), named);
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      var options = List.of(App.agent(monitor, scene));
      try (App app = new App(options, App.classPath(), "StoppingApp", scene)) {
        assertThat(app.ask("")).isEqualTo("reached");
      }
      assertThat(monitor.records().of(RecordKind.STOP))
          .filteredOn(entry -> entry.actorId().equals("leaver"))
          .hasSize(stops);
    }
  }

  private static App replyInHand(FakeMonitor monitor, String scene) throws Exception {
    return new App(List.of(App.agent(monitor, scene)), App.classPath(), "ReplyInHandApp", scene);
  }

  private static boolean allAreBlocked() {
    return whileBlocked.of(RecordKind.DEAD_LETTER).stream()
        .anyMatch(entry -> entry.message().equals("AllBlocked"));
  }
}
