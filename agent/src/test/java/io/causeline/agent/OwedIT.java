package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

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

  private static Records whileBlocked;

  @BeforeAll
  static void play() throws Exception {
    var plan = new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), NAMED);
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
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
  void theFrameworksSendIsWrittenThoughTheStepIsStillOwed() {
    assertThat(whileBlocked.all())
        .filteredOn(entry -> entry.message().equals("Hello"))
        .map(entry -> entry.kind() + " " + entry.actorId())
        .containsExactly("ROOT (framework)");
  }

  @Test
  @EnabledIfSystemProperty(named = "open", matches = "true")
  void aReplyIsWrittenBeforeACallbackThatTheFrameworkWraps() {
    assertThat(whileBlocked.of(RecordKind.JOIN)).map(Entry::message).contains("Reply");
  }

  private static boolean allAreBlocked() {
    return whileBlocked.of(RecordKind.DEAD_LETTER).stream()
        .anyMatch(entry -> entry.message().equals("AllBlocked"));
  }
}
