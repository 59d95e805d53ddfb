package io.causeline.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A stored report only ever gains events, links and matches. */
class ReportTest {
  private final Report stored = report("id", true, "1", "2").acknowledged(Instant.EPOCH);

  /** Whatever differs between two copies, other than their chains, goes with {@code complete}. */
  static Report report(String id, boolean complete, String trigger, String... matches) {
    String copy = "complete: " + complete;
    return new Report(
        id,
        "rule",
        1,
        "clause",
        copy,
        Map.of("s", copy),
        trigger,
        List.of(matches),
        copy,
        complete,
        copy,
        Instant.ofEpochSecond(complete ? 1 : 2),
        null,
        Stream.concat(Stream.of(trigger), Stream.of(matches))
            .map(
                event ->
                    new Event(
                        event,
                        Event.Kind.SEND,
                        copy,
                        null,
                        null,
                        null,
                        null,
                        false,
                        "Ack",
                        Map.of(),
                        Instant.EPOCH))
            .toList(),
        Stream.of(matches).map(match -> new Link(trigger, match, Link.Kind.MESSAGE)).toList(),
        List.of(copy),
        complete,
        copy);
  }

  @Test
  void growingChangesNothingThatWasThere() {
    Report grown = stored.grownBy(report("id", false, "1", "3", "2"));

    assertThat(grown.matches()).containsExactly("2", "3");
    assertThat(grown.events()).hasSize(3).startsWith(stored.events().toArray(Event[]::new));
    assertThat(grown.links()).hasSize(2).startsWith(stored.links().get(0));
    assertThat(grown)
        .usingRecursiveComparison()
        .ignoringFields("matches", "events", "links")
        .isEqualTo(stored);
  }

  @Test
  void neitherOrderNorRepetitionChangesWhatItGains() {
    Report one = report("id", false, "1", "3");
    Report other = report("id", false, "1", "4");

    assertThat(stored.grownBy(stored)).isEqualTo(stored);
    assertThat(stored.grownBy(one).grownBy(one)).isEqualTo(stored.grownBy(one));
    assertThat(stored.grownBy(one).grownBy(other)).isEqualTo(stored.grownBy(one.grownBy(other)));
    assertThat(stored.grownBy(one).grownBy(other))
        .usingRecursiveComparison()
        .ignoringCollectionOrder()
        .isEqualTo(stored.grownBy(other).grownBy(one));
  }

  @Test
  void aStoredReportThatGainsNoMatchStaysAsItIs() {
    Report longer = report("id", true, "1", "2", "3");
    Report later = longer.withChain(true, stored.matches(), longer.events(), longer.links());

    assertThat(stored.grownWhileStored(later)).isEqualTo(stored);
  }

  @Test
  void theOtherEventOfAConcurrentPairDoesNotMakeTheTriggerItsOwnMatch() {
    assertThat(stored.grownBy(report("id", true, "2", "1")).matches()).containsExactly("2");
  }
}
