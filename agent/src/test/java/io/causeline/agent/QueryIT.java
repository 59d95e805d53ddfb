package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.Mark;
import io.causeline.wire.WriteOutcome;
import java.io.ObjectStreamClass;
import java.util.List;
import java.util.Objects;
import org.apache.pekko.persistence.query.EventEnvelope;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The marks by which a journal's query is put after the writes that it reads. */
@DisabledIfSystemProperty(named = "framework", matches = ".+")
class QueryIT {
  private static final CapturePlan PLAN =
      new CapturePlan(
          1,
          List.of("id"),
          List.of(),
          List.of(),
          List.of(),
          List.of(new CapturePlan.Capture(EventKind.PERSIST, null, "Paid", List.of("id"))));

  @SuppressWarnings("NullAway.Init")
  private static Records records;

  @SuppressWarnings("NullAway.Init")
  private static App.Result result;

  private final Positions run = new Positions(records);

  @BeforeAll
  static void play() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(PLAN, FakeMonitor.Manner.KEEPS)) {
      result = App.run(List.of(App.agent(monitor, "queries")), "QueryApp");
      records = monitor.records();
    }
    assertThat(result.errors()).doesNotContain("causeline");
    assertThat(records.losses()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "copied", "typed", "fetched"})
  void anEventIsReadWhenItsEnvelopeIsPushedAndNoSooner(String query) {
    List<Entry> writes = named("(writing)", records.all());
    // The fifth was rejected. The third and the last have one id and number, and two writers.
    List<Integer> stored = List.of(0, 1, 2, 3, 5, 6);

    for (int event = 0; event < stored.size(); event++) {
      List<Entry> before = run.before(query + " " + event);
      assertThat(named("(writing)", before)).isEqualTo(writes.subList(0, stored.get(event) + 1));
      assertThat(named("(read)", before)).hasSize(event + 1);
      assertThat(named("(outside)", before)).isEmpty();
    }
  }

  @Test
  void aPluginThatShowsNoWriterGivesAPositionButNoProof() {
    Entry read = named("(read)", run.before("row 0")).get(0);
    Object position = named("(writing)", records.all()).get(0).fields().get("state");

    assertThat(Positions.values(read, "place", "offset", "position", "proof"))
        .containsExactly("typed", 1L, position, 0L);
    assertThat((Long) read.fields().get("age")).isPositive();
  }

  @Test
  void aNamedEventAndThoseBehindItAreConfirmedAfterItsPersists() {
    assertThat(storyOf("typed")).containsExactly("awaited", "awaited", "a", "ONCE", "b", "ONCE");
    assertThat(storyOf("classic"))
        .containsExactly("awaited", "awaited", "awaited", "c", "ONCE", "NEVER", "ONCE");
    assertThat(run.marked(Mark.CONFIRMED))
        .map(mark -> mark.fields().get("writeClock"))
        .isEqualTo(run.marked(Mark.AWAITED_WRITING).stream().map(Entry::clock).toList());
  }

  @Test
  void anEnvelopeIsSerializedAsWithNoAgent() {
    assertThat(result.value("serialVersionUID"))
        .isEqualTo("" + ObjectStreamClass.lookup(EventEnvelope.class).getSerialVersionUID());
  }

  private static List<Entry> named(String message, List<Entry> entries) {
    return entries.stream().filter(entry -> entry.message().equals(message)).toList();
  }

  private static List<String> storyOf(String actor) {
    return records.all().stream()
        .filter(entry -> entry.actorId().equals(actor))
        .map(QueryIT::word)
        .filter(word -> !word.isEmpty())
        .toList();
  }

  private static String word(Entry entry) {
    return switch (Positions.markOf(entry)) {
      case AWAITED_WRITING -> "awaited";
      case CONFIRMED -> {
        Long outcome = (Long) Objects.requireNonNull(entry.fields().get("outcome"));
        yield WriteOutcome.values()[outcome.intValue()].name();
      }
      default -> entry.message().equals("Paid") ? "" + entry.fields().get("id") : "";
    };
  }
}
