package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.rules.RuleException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entity that lives on two nodes at once. */
class TwinsTest {
  @Test
  void anIncarnationThatHasStoppedComesBeforeBothOfItsSuccessors() throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Dock sends Release(shipment: s) must be preceded by any sends Ack(shipment: s) within 1m }");
    Scene.Node north = scene.join("north");
    Scene.Entity first = scene.east.start("Payment", 1).wakes();
    first.sends(new Ack(1));
    first.stops();
    scene.pass(ofMillis(500));
    scene.west.start("Payment", 1);
    scene.pass(ofMillis(500));
    Scene.Sent go = north.start("Payment", 1).wakes().sends("go");
    // The search from the ack ends before the one from the release has come back this far.
    Scene.Entity dock = north.start("Dock", 1).receives(go);
    for (int step = 0; step < 40; step++) {
      dock.wakes();
      scene.pass(ofMillis(100));
    }
    dock.wakes().sends(new Release(1));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").open()).isZero();
  }

  @Test
  void anIncarnationWhoseStartWasLostIsNotTakenToFollowItsTwin() throws RuleException {
    Scene scene = new Scene(Freight.PAID);
    Scene.Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    Scene.Entity first = scene.east.start("Shipment", 7);
    scene.east.losesItsBatch();
    scene.pass(ofSeconds(5));
    Scene.Sent ack = scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    scene.west.start("Shipment", 7).receives(ack);
    scene.pass(ofMinutes(5));
    dock.receives(first.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("paid").unchecked()).isEqualTo(1);
  }

  @ParameterizedTest(name = "monitor {0} lags")
  @ValueSource(ints = {0, 1})
  void aNewTwinIsNotTakenForAMoveWhileItsPartitionLags(int lagging) throws RuleException {
    Scene scene = new Scene(Freight.PAID);
    Scene.Entity dock = scene.east.start("Dock", 1);
    int shipments = 8;
    for (int id = 0; id < shipments; id++) {
      Scene.Sent ack = scene.east.start("Payment", id).wakes().sends(new Ack(id));
      scene.west.start("Shipment", id).receives(ack);
    }
    scene.pass(ofMinutes(5));
    scene.pass(ofSeconds(1));
    List<Runnable> held = new ArrayList<>();
    scene.engine.useNetwork(
        (from, to, delivery) -> {
          if (from == lagging && to == lagging) {
            held.add(delivery);
          } else {
            delivery.run();
          }
        });
    scene.pass(ofMillis(300));
    for (int id = 0; id < shipments; id++) {
      dock.receives(scene.east.start("Shipment", id).wakes().sends("go")).sends(new Release(id));
    }
    scene.pass(ofMillis(400));
    scene.engine.useNetwork((from, to, delivery) -> delivery.run());
    held.forEach(Runnable::run);
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("paid").unchecked()).isEqualTo(shipments);
  }
}
