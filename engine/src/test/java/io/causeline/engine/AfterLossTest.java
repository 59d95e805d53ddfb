package io.causeline.engine;

import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.rules.RuleException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An actor's first record after a loss names no previous one, however much later it comes. */
class AfterLossTest {
  private static final Duration LONG_AFTER = ofSeconds(20);

  @Test
  void stepsThatWereLostBeforeATriggerAreNotInItsWindow() throws RuleException {
    Scene scene = new Scene(Freight.CONFIRMED);
    Entity truck = scene.west.start("Truck", 7);
    unrecorded(scene, truck::wakes);
    scene.pass(LONG_AFTER);

    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    truck.receives(release).sends(new Confirm(7));
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("confirmed").held()).isEqualTo(1);
  }

  @Test
  void stepsThatWereLostAfterATriggerMayBeInItsWindow() throws RuleException {
    Scene scene = new Scene(Freight.CONFIRMED);
    Entity truck = scene.west.start("Truck", 7);
    truck.receives(scene.east.start("Dock", 1).wakes().sends(new Release(7)));
    unrecorded(scene, () -> truck.wakes().wakes().wakes().wakes().wakes());
    scene.pass(LONG_AFTER);

    truck.wakes().sends(new Confirm(7));
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("confirmed").unchecked()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "2 of"})
  void aRaceIsReportedThoughItsActorLivedThroughAnOldLoss(String count) throws RuleException {
    Scene scene = new Scene(paid(count, "5s"));
    Entity dock = scene.west.start("Dock", 1);
    unrecorded(scene, dock::wakes);
    scene.pass(LONG_AFTER);

    Entity payment = scene.east.start("Payment", 7).wakes();
    payment.sends(new Ack(7));
    payment.sends(new Ack(7));
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(5));

    assertThat(shipments(scene.reports())).containsExactly(7L);
  }

  @Test
  void aLostStepMayHaveReceivedWhatIsMissing() throws RuleException {
    Scene scene = new Scene(paid("", "1m"));
    Entity dock = scene.west.start("Dock", 1);
    Sent ack = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    unrecorded(scene, () -> dock.receives(ack));
    scene.pass(LONG_AFTER);

    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("paid").unchecked()).isEqualTo(1);
  }

  private static String paid(String count, String window) {
    return Freight.PAID.replace("by Payment", "by " + count + " Payment").replace("48h", window);
  }

  private static void unrecorded(Scene scene, Runnable steps) {
    scene.pass(ofSeconds(1));
    scene.west.isSwitched(true);
    steps.run();
    scene.pass(ofSeconds(1));
    scene.west.isSwitched(false);
  }
}
