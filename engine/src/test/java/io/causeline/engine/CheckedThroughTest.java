package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The ledger's time passes a violation only once that has its report or its gap. */
class CheckedThroughTest {
  private static final String NEVER =
      CONFIRMED.replace("must be", "must not be").replace("5 steps or ", "");

  /** With so many open matches, a loss that soon follows another is held against them later. */
  @Test
  void aTakerDoesNotVouchForALossThatItsOpenMatchesHaveNotBeenHeldAgainst() throws RuleException {
    Scene scene = new Scene(NEVER);
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.west.start("Truck", 7);
    int partition = Keys.partition("confirmed", List.of(7L));
    LongStream.iterate(8, id -> id + 1)
        .filter(id -> Keys.partition("confirmed", List.of(id)) == partition)
        .limit(600)
        .forEach(id -> dock.wakes().sends(new Release(id)));
    scene.pass(ofSeconds(1));
    scene.west.statesClockError(ofSeconds(1));
    scene.pass(ofMillis(300));
    Sent release = dock.wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofMillis(200));
    truck.receives(release);
    scene.west.statesClockError(ofSeconds(1));
    Instant lost = scene.now();
    scene.pass(ofMillis(800));
    assertThat(scene.checkedThrough()).isBefore(lost);

    scene.checkpoint(true);
    scene.restartMonitors();
    scene.delayMessages(ofMillis(200));
    for (int round = 0; round < 20; round++) {
      scene.pass(ofMillis(100));
      assertThat(
              scene.checkedThrough().isBefore(lost) || scene.isUnderGap("confirmed", 7, released))
          .isTrue();
    }
    assertThat(scene.checkedThrough()).isAfter(lost);
  }
}
