package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An actor has the kind that its source gives it, however it is made. */
class KindsIT {
  private static Records records;

  @BeforeAll
  static void play() throws Exception {
    records = play("KindsApp", "Hello");
    assertThat(records.losses()).isEmpty();
  }

  @Test
  void eachWayToMakeABuyerGivesThatKindAndHidesItsId() {
    assertThat(records.of(RecordKind.STEP))
        .filteredOn(
            step -> step.role().nature() == Role.Nature.PLAIN && !step.actorId().equals("open"))
        .map(step -> step.role().kind())
        .hasSize(16)
        .containsOnly("Buyer");
    assertThat(records.all()).map(Entry::actorId).noneMatch(id -> id.contains("secret"));
  }

  @Test
  void whatASetUpSendsBeforeItMakesItsBehaviorHasThatKind() {
    assertThat(records.of(RecordKind.SEND))
        .map(send -> send.role().kind() + " " + send.message())
        .containsExactly("Buyer Hello", "Buyer Hello");
  }

  @Test
  void aThrowInPropsOrInPostStopIsAFailure() {
    assertThat(records.of(RecordKind.FAIL))
        .filteredOn(failure -> failure.message().equals("IllegalStateException"))
        .map(failure -> failure.role().kind())
        .containsExactlyInAnyOrder("Unmade", "Dying", "Actor");
  }

  @ParameterizedTest
  @CsvSource({"Welcome, Buyer", "Goodbye, KindsApp", "Howdy, Buyer", "Hi, Buyer"})
  void aSendHasItsKindThoughTheSetUpsCodeDoesNotShowIt(String sent, String kind) throws Exception {
    Records early = play("KindsApp", sent);
    assertThat(early.of(RecordKind.SEND)).map(send -> send.role().kind()).containsExactly(kind);
    assertThat(early.notices()).isEmpty();
  }

  @Test
  void aSetUpThatThrowsHasTheKindThatItsOwnFactoryMakes() {
    assertThat(records.of(RecordKind.FAIL))
        .filteredOn(failure -> failure.message().equals("ArithmeticException"))
        .map(failure -> failure.role().kind())
        .containsExactly("Buyer");
  }

  @Test
  void soHasOneThatCallsAnObjectWhichItMakes() {
    assertThat(records.of(RecordKind.FAIL))
        .filteredOn(failure -> failure.message().equals("NoSuchElementException"))
        .map(failure -> failure.role().kind())
        .containsExactly("Stall");
  }

  @Test
  void oneThatCallsAnotherObjectDoesNotGetTheKindThatItsOwnWouldMake() {
    assertThat(records.of(RecordKind.FAIL))
        .filteredOn(failure -> failure.message().equals("UnsupportedOperationException"))
        .map(failure -> failure.role().kind())
        .hasSize(1)
        .doesNotContain("Browser");
  }

  @Test
  void anEntityBehindAControllerOrASupervisorIsOneAndItsIdIsHidden() throws Exception {
    Records entities = play("WrappedEntitiesApp", "Hello");
    assertThat(entities.of(RecordKind.START))
        .filteredOn(start -> start.role().nature() == Role.Nature.ENTITY)
        .map(start -> start.role().kind())
        .containsOnly("Buyer", "Patient");
    assertThat(entities.all()).map(Entry::actorId).noneMatch(id -> id.contains("secret"));
  }

  /** The rules name one message, as a buyer's and as its factory's. */
  private static Records play(String main, String sent) throws Exception {
    var captures =
        Stream.of("Buyer", "KindsApp")
            .map(kind -> new Capture(EventKind.SEND, kind, sent, List.of()))
            .toList();
    var plan =
        new CapturePlan(1, List.of(), List.of(), List.of("Buyer", "Patient"), List.of(), captures);
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "node")), main);
      return monitor.records();
    }
  }
}
