package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.rules.RuleException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a large fleet some node is always exiting, and that must not make every trigger search. */
class DeployTest {
  @ParameterizedTest
  @CsvSource({"true, false, false", "false, false, true", "true, true, true"})
  void clocksAreDistrustedOnlyAtAnExitThatMayHideAStop(
      boolean stopsItsEntity, boolean hasLostRecords, boolean searches) throws RuleException {
    assertThat(asksAtExit(stopsItsEntity, hasLostRecords, true)).isEqualTo(searches);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void stepsFedEarlierByTheTriggersNodeNeedNoClock(boolean stopsItsEntity, boolean hasLostRecords)
      throws RuleException {
    assertThat(asksAtExit(stopsItsEntity, hasLostRecords, false)).isFalse();
  }

  /**
   * @param hasSender the truck's older steps come from another node than the trigger's, so ids
   *     cannot place them
   */
  private static boolean asksAtExit(
      boolean stopsItsEntity, boolean hasLostRecords, boolean hasSender) throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Scene.Node old = scene.join("old");
    Entity moving = old.start("Payment", 1);
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.west.start("Truck", 7);
    Entity depot = scene.west.start("Depot", 1);
    scene.pass(ofSeconds(1));
    if (hasLostRecords) {
      old.declaresLoss("a hook failed");
    }
    scene.pass(ofSeconds(10));
    if (stopsItsEntity) {
      moving.stops();
    }
    long asked = scene.engine.questions();

    for (int step = 0; step < 10; step++) {
      if (hasSender) {
        truck.receives(depot.wakes().sends("load"));
      } else {
        truck.wakes();
      }
    }
    truck.receives(dock.wakes().sends(new Release(7))).sends(new Confirm(7));
    scene.west.statesClockError(ofMillis(10));
    old.exits();
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("confirmed").held()).isEqualTo(1);
    return scene.engine.questions() > asked;
  }
}
