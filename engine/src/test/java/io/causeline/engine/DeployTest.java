package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.rules.RuleException;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a large fleet some node is always exiting, and that must not make every trigger search. */
class DeployTest {
  @ParameterizedTest
  @CsvSource({"true, false, false", "false, false, true", "true, true, true"})
  void clocksAreDistrustedOnlyAtAnExitThatMayHideAStop(
      boolean stopsItsEntity, boolean hasLostRecords, boolean searches) throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Scene.Node old = scene.join("old");
    Entity moving = old.start("Payment", 1);
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.west.start("Truck", 7);
    scene.pass(ofSeconds(1));
    if (hasLostRecords) {
      old.declaresLoss("a hook failed");
    }
    scene.pass(ofSeconds(10));
    if (stopsItsEntity) {
      moving.stops();
    }
    long asked = scene.engine.questions();

    IntStream.range(0, 10).forEach(step -> truck.wakes());
    truck.receives(dock.wakes().sends(new Release(7))).sends(new Confirm(7));
    scene.west.statesClockError(ofMillis(10));
    old.exits();
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("confirmed").held()).isEqualTo(1);
    assertThat(scene.engine.questions() > asked).isEqualTo(searches);
  }
}
