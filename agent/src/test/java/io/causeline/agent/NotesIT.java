package io.causeline.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Sighting;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What is persisted or left unhandled, source lines, and the names for the catalog. */
class NotesIT {
  private static final CapturePlan PLAN =
      new CapturePlan(
          1,
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(
              new CapturePlan.Capture(EventKind.PERSIST, null, "Placed", List.of("id")),
              new CapturePlan.Capture(EventKind.UNHANDLED, null, "Object", List.of("id")),
              new CapturePlan.Capture(EventKind.SEND, null, "Receipt", List.of("id"))));

  private static Records records;
  private static App.Result result;
  private static List<Sighting> sightings;

  @BeforeAll
  static void play() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(PLAN, FakeMonitor.Manner.KEEPS)) {
      result = App.run(List.of(App.agent(monitor, "notes")), "NotesApp");
      records = monitor.records();
      sightings = monitor.sightings;
    }
    assertThat(result.errors()).doesNotContain("causeline");
    assertThat(records.losses()).isEmpty();
  }

  @Test
  void eachConfirmedWriteIsOneEventAsTheApplicationMadeIt() {
    assertThat(noted(EventKind.PERSIST))
        .containsExactlyInAnyOrder(
            "events single", "events secret1", "events secret2", "state secret", "classic secret");
  }

  @Test
  void anActorsTrafficWithItsJournalIsNoSendOfItsOwn() throws Exception {
    var anySend = new CapturePlan.Capture(EventKind.SEND, null, "Object", List.of());
    var plan = new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), List.of(anySend));
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "notes"), App.noStopsAtExit()), "NotesApp");
      assertThat(monitor.records().of(RecordKind.SEND))
          .filteredOn(send -> send.role().nature() != Role.Nature.OPAQUE)
          .map(Entry::message)
          .containsOnly("Receipt");
    }
  }

  @Test
  void eachStyleOfActorCanLeaveAMessageUnhandled() {
    assertThat(noted(EventKind.UNHANDLED))
        .containsExactlyInAnyOrder("state stray", "classic stray", "till stray", "fragile stray");
  }

  @Test
  void aFailureHasItsClassAndTheApplicationsLine() {
    assertThat(records.of(RecordKind.FAIL))
        .singleElement()
        .satisfies(
            failure -> {
              assertThat(failure.message()).isEqualTo("NoSuchElementException");
              assertThat(source(failure).lines()).containsExactly(result.value("THROWN"));
            });
  }

  @Test
  void theCatalogHasNamesThatNoRuleUsesAndNoValue() {
    assertThat(sightings)
        .filteredOn(seen -> seen.kind().equals("Till") && seen.type().endsWith("$Order"))
        .singleElement()
        .satisfies(
            order -> {
              assertThat(order.event()).isEqualTo(EventKind.RECEIVE);
              assertThat(order.supertypes()).contains("testapp.NotesApp$Command");
              assertThat(order.fields())
                  .containsExactly(
                      new Sighting.Field("id", "String"),
                      new Sighting.Field("price", "Option<Money>"),
                      new Sighting.Field("price.cents", "long"));
            });
    assertThat(sightings.toString()).doesNotContain("secret", "till");
  }

  @Test
  void theCatalogHasNoStartOfAClassThatOnlyEnclosesAnActor() {
    assertThat(sightings)
        .filteredOn(seen -> seen.event() == EventKind.START)
        .map(Sighting::kind)
        .contains("Stock", "Till", "Cart")
        .doesNotContain("Shelves", "Actor");
  }

  @Test
  void theCatalogHasAFailureWithItsClassAlone() {
    assertThat(sightings)
        .filteredOn(seen -> seen.event() == EventKind.FAIL)
        .singleElement()
        .satisfies(
            failure -> {
              assertThat(failure.type()).isEqualTo("java.util.NoSuchElementException");
              assertThat(failure.fields()).isEmpty();
            });
  }

  private static Shape.Source source(Entry entry) {
    return requireNonNull(entry.shape()).source();
  }

  private static List<String> noted(EventKind event) {
    return records.of(RecordKind.SEND).stream()
        .filter(entry -> requireNonNull(entry.shape()).standsFor() == event)
        .map(entry -> entry.actorId() + " " + idOf(entry))
        .toList();
  }

  private static String idOf(Entry entry) {
    return String.valueOf(entry.fields().get("id"));
  }
}
