package io.causeline.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An event that a rule names is recorded, or owned up to, by whichever way it happens. */
class SideDoorsIT {
  private static Records records;

  @BeforeAll
  static void play() throws Exception {
    var captures =
        Stream.of(EventKind.SEND, EventKind.PERSIST, EventKind.UNHANDLED, EventKind.DEAD_LETTER)
            .map(event -> new CapturePlan.Capture(event, null, "Item", List.of("id")))
            .collect(Collectors.toCollection(ArrayList::new));
    for (String type : List.of("Cargo", "Dish", "Ice", "Spice", "Secret")) {
      captures.add(new CapturePlan.Capture(EventKind.SEND, null, type, List.of()));
    }
    var plan = new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), captures);
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "doors")), "SideDoorsApp");
      assertThat(result.errors()).doesNotContain("causeline");
      records = monitor.records();
    }
  }

  private static Stream<Entry> items(RecordKind kind) {
    return records.of(kind).stream().filter(entry -> entry.message().equals("Item"));
  }

  private static Stream<Entry> noted(EventKind event) {
    return items(RecordKind.SEND)
        .filter(entry -> requireNonNull(entry.shape()).standsFor() == event);
  }

  private static String idOf(Entry entry) {
    return String.valueOf(entry.fields().get("id"));
  }

  @Test
  void aMessageThatNoCaseFitsIsUnhandledUnlessItIsStashed() {
    assertThat(noted(EventKind.UNHANDLED).map(SideDoorsIT::idOf))
        .containsExactlyInAnyOrder("machine", "overrides");
  }

  @Test
  void aDroppedMessageIsOneDeadLetter() {
    assertThat(items(RecordKind.DEAD_LETTER).map(SideDoorsIT::idOf))
        .containsExactlyInAnyOrder("full-stash", "no-routee");
  }

  @Test
  void aRouterWithNoRouteeMayHaveHeardOfAnyEnd() {
    List<Entry> unknown =
        records.all().stream()
            .filter(
                entry ->
                    Stamp.isUnknown(entry.cause()) && entry.role().nature() == Role.Nature.THREAD)
            .toList();

    assertThat(unknown).hasSize(1);
    assertThat(records.of(RecordKind.STEP))
        .anyMatch(
            step -> step.actorId().equals("listener") && records.isBefore(unknown.get(0), step));
  }

  @Test
  void aMessageThatItsReceiverMakesIsSent() {
    assertThat(items(RecordKind.SEND).map(SideDoorsIT::idOf))
        .containsOnlyOnce("watchWith", "timeout", "pipe");
  }

  @Test
  void aCountOfSubscribersMayFollowAnEnd() {
    assertThat(records.withUnknownPast()).contains("distributedPubSubMediator WAIT (completions)");
  }

  @Test
  void soMayOneThatOnlyGossipHasLowered() {
    assertThat(records.withUnknownPast())
        .contains("gossiper WAIT (completions)", "topic WAIT (completions)");
  }

  @Test
  void eachReplicaPersistsAnEvent() {
    assertThat(noted(EventKind.PERSIST).map(Entry::actorId))
        .containsExactlyInAnyOrder("east", "west");
  }

  @Test
  void theSendOfWhatAnExtractorTakesOutIsOwnedUpTo() {
    assertOwnedUpTo("Item", 1);
  }

  @Test
  void soItIsOnceIfItsShardHasYetToStart() {
    assertOwnedUpTo("Ice", 1);
  }

  @Test
  void soItIsWhileShardingHoldsItsEnvelopeBack() {
    assertOwnedUpTo("Cargo", 2);
  }

  @Test
  void soIsThatOfAMessageThatTheExtractorWillMake() {
    assertOwnedUpTo("Dish", 1);
  }

  @Test
  @ExpectedToFail(value = "envelope-proxy", withExceptions = AssertionError.class)
  void soIsThatOfOneThatOnlyAnotherNodesExtractorTakesOut() {
    assertOwnedUpTo("Spice", 1);
  }

  @Test
  void soIsThatOfOneThatAFunctionValueWillMake() {
    assertOwnedUpTo("Secret", 1);
  }

  private static void assertOwnedUpTo(String type, int times) {
    assertThat(records.of(RecordKind.ROOT))
        .filteredOn(entry -> requireNonNull(entry.shape()).types().contains(Shape.unrecorded(type)))
        .hasSize(times);
  }
}
