package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;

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
}
