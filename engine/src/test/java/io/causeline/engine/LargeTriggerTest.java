package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Scene.Entity;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Triggers that pair the elements of several collections, none of which is in their key. */
@SuppressWarnings("NullAway.Init") // Each test begins its own scene.
class LargeTriggerTest {
  private static final String SEQUENCE =
      "never Desk receives Reserve(show: s, seats[]: a) then Desk receives Take(show: s, seats[]: b)";

  record Reserve(long show, List<Long> seats) {}

  record Take(long show, List<Long> seats) {}

  private Scene scene;
  private Entity desk;

  private void begin(String rule) throws RuleException {
    scene = new Scene("rule r { " + rule + " } rule other { never Desk sends Ack(shipment: s) }");
    desk = scene.east.start("Desk", 1);
    scene.pass(ofSeconds(1));
  }

  private void receive(Object message) {
    desk.receives(scene.fromOutside(message));
    scene.pass(ofMillis(1));
  }

  private static List<Long> seats(long first, int count) {
    return LongStream.range(first, first + count).boxed().toList();
  }

  private long megabytesToCompare(int size) throws RuleException {
    begin(SEQUENCE + " where a == b");
    receive(new Reserve(1, seats(1, size)));
    return Allocation.megabytesOf(
        () -> {
          receive(new Take(1, seats(size, size)));
          scene.pass(ofSeconds(1));
        });
  }

  @Test
  void theWorkGrowsNoFasterThanThePairs() throws RuleException {
    long small = megabytesToCompare(60);

    assertThat(megabytesToCompare(240)).isLessThan(20 * small);
    assertThat(scene.reports()).hasSize(1);
  }

  @Test
  void twoOfTheLargestCollectionsAreCompared() throws RuleException {
    megabytesToCompare(1_000);

    assertThat(scene.reports()).singleElement().matches(it -> it.bindings().containsValue(1_000L));
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void oneWithTooManySetsOfValuesGetsAGapOfItsOwn() throws RuleException {
    begin(
        SEQUENCE.replace("never", "when")
            + " must not be preceded by Desk sends Ack(shipment: s) within 1s");
    receive(new Reserve(1, seats(1, 400)));
    receive(new Take(1, seats(1, 400)));

    assertThatOnlyItIsUnchecked();
  }

  @Test
  void soDoesOneThatMeetsTooManyElements() throws RuleException {
    begin(
        "when Desk receives Take(show: s, seats[]: b) must not be preceded by"
            + " Desk receives Reserve(show: s, seats[]: a) where a == b within 1m");
    LongStream.rangeClosed(1, 30).forEach(at -> receive(new Reserve(1, seats(at * 1_000, 1_000))));
    receive(new Take(1, seats(0, 1_000)));

    assertThatOnlyItIsUnchecked();
  }

  private void assertThatOnlyItIsUnchecked() {
    receive(new Reserve(2, seats(1, 3)));
    receive(new Take(2, seats(4, 3)));
    desk.wakes().sends(new Ack(9));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).extracting(Report::rule).containsExactly("other");
    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
    assertThat(scene.counts("r").held()).isEqualTo(1);
    assertThat(scene.gaps())
        .singleElement()
        .matches(gap -> gap.rules().equals(List.of("r")) && gap.reason().contains("budget"));
  }
}
