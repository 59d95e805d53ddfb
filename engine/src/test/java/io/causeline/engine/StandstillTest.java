package io.causeline.engine;

import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cluster time stands still for 2 s in all, which the nodes see. */
class StandstillTest {
  @ParameterizedTest
  @CsvSource({"must, 1, false", "must not, 1, false", "must, 100, false", "must not, 1, true"})
  void onlyTheDeadlinesThatItMayHavePassedAreInDoubt(String must, int parts, boolean restarts)
      throws RuleException {
    Scene scene =
        new Scene(
            "show shipment rule r { when Dock sends Release(shipment: s) "
                + must
                + " be followed by Truck sends Confirm(shipment: s) within 20s }");
    Sent early = release(scene, 1);
    Sent close = release(scene, 2);
    Sent late = release(scene, 3);
    for (int part = 0; part < parts; part++) {
      scene.east.seesStandstill(ofMillis(2_000 / parts));
      scene.west.seesStandstill(ofMillis(2_000 / parts));
      scene.pass(ofMillis(10_000 / parts));
    }
    if (restarts) {
      scene.checkpoint(true);
      scene.restartMonitors();
    }
    Sent afterwards = release(scene, 4);
    scene.pass(ofMillis(7_900));
    confirm(scene, early, 1);
    scene.pass(ofMillis(200));
    confirm(scene, close, 2);
    scene.pass(ofSeconds(2));
    confirm(scene, late, 3);
    scene.pass(ofSeconds(9));
    confirm(scene, afterwards, 4);
    scene.pass(ofSeconds(5));

    assertThat(shipments(scene.reports()))
        .containsExactly(must.equals("must") ? new Long[] {3L} : new Long[] {1L, 4L});
    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
  }

  @Test
  void soIsOneWhoseEventABusyKeyHasDropped() throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Dock sends Release must be preceded by Payment sends Ack within 2s }");
    scene.pass(ofSeconds(3));
    Sent ack = scene.west.start("Payment", 0).wakes().sends(new Ack(0));
    scene.east.seesStandstill(ofSeconds(2));
    Entity busy = scene.west.start("Payment", 1);
    for (int round = 0; round < 10; round++) {
      for (int other = 0; other < 8_000; other++) {
        busy.wakes().sends(new Ack(1));
      }
      scene.pass(ofMillis(100));
    }
    scene.east.start("Dock", 1).receives(ack).sends(new Release(0));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
  }

  private static Sent release(Scene scene, int shipment) {
    return scene.east.start("Dock", shipment).wakes().sends(new Release(shipment));
  }

  private static void confirm(Scene scene, Sent release, int shipment) {
    scene.west.start("Truck", shipment).receives(release).sends(new Confirm(shipment));
  }
}
