package io.causeline.agent;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.Keys;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Shape;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The agent owns up to an event that it never records, if a rule names that very event. */
class OmissionsIT {
  private static final List<String> OMITTED =
      List.of(
          "RECEIVE DeleteMessagesSuccess",
          "SEND DeleteMessagesSuccess",
          "UNHANDLED DeleteMessagesSuccess",
          "RECEIVE persistence.RecoveryCompleted",
          "RECEIVE typed.RecoveryCompleted",
          "RECEIVE PostStop",
          "RECEIVE Signal",
          "RECEIVE PoisonPill",
          "DEAD_LETTER Kill",
          "SEND Status.Success",
          "RECEIVE Status.Success",
          "SEND StatusReply.Success",
          "RECEIVE StatusReply.Success",
          "UNHANDLED StatusReply.Success",
          "SEND ErrorMessage",
          "SEND Topic.Publish",
          "SEND WrappedMessage",
          "SEND RouterEnvelope",
          "SEND Logging.Error",
          "SEND LogEvent",
          "SEND UnhandledMessage",
          "PERSIST Tagged");

  private static final List<String> RECORDED =
      List.of(
          "SEND PoisonPill",
          "SEND StatusReply",
          "RECEIVE DeadLetter",
          "SEND Object",
          "RECEIVE Serializable",
          "DEAD_LETTER Object");

  /** The application has a class of its own for the second alone. */
  private static final List<String> WITH_ABSENT_FIELD =
      List.of("SEND Publish shipment", "SEND Broadcast shipment");

  private static Records records;
  private static List<Notice> notices;

  @BeforeAll
  static void play() throws Exception {
    List<CapturePlan.Capture> captures =
        Stream.of(OMITTED, RECORDED, WITH_ABSENT_FIELD)
            .flatMap(List::stream)
            .map(pattern -> pattern.split(" "))
            .map(
                it ->
                    new CapturePlan.Capture(
                        EventKind.valueOf(it[0]), null, it[1], List.of(it).subList(2, it.length)))
            .toList();
    var plan = new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), captures);
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "omissions")), "OmissionsApp");
      assertThat(result.errors()).containsOnlyOnce("causeline").contains("'Broadcast' may mean");
      records = monitor.records();
      notices = monitor.transcript("omissions").notices();
    }
    assertThat(records.losses()).as("what would touch other rules").isEmpty();
  }

  @Test
  void exactlyTheOmittedEventsAreOwnedUpTo() {
    assertThat(records.all().stream().flatMap(OmissionsIT::ownedUpTo).distinct())
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(
                    OMITTED.stream().map(Shape::unrecorded),
                    Stream.of(Shape.unrecordedUnlessOwn("SEND Publish", "shipment")))
                .toList());
  }

  @Test
  void theNodeSaysWhichNamesAreItsOwn() {
    assertThat(notices).contains(new Notice.OwnNames(List.of(Keys.code("Broadcast"))));
  }

  @Test
  void whatTheListLeavesOutIsRecorded() {
    assertThat(records.of(RecordKind.ROOT))
        .map(root -> root.actorId() + " " + root.message())
        .contains("fresh PoisonPill");
    assertThat(records.of(RecordKind.STEP)).map(Entry::message).contains("DeadLetter");
  }

  private static Stream<String> ownedUpTo(Entry entry) {
    return Stream.ofNullable(entry.shape())
        .flatMap(
            shape ->
                shape.types().stream()
                    .map(
                        type -> requireNonNullElse(shape.standsFor(), EventKind.SEND) + " " + type))
        .filter(pattern -> pattern.contains(Shape.unrecorded("")));
  }
}
