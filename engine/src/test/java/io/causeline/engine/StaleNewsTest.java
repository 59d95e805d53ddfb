package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.rules.RuleException;
import io.causeline.wire.Stamp;
import org.junit.jupiter.api.Test;

/** A node that was frozen with its clocks stamps its messages too early, and owns up afterwards. */
class StaleNewsTest {
  private static final String RULES =
      """
      rule counted {
        when Dock sends Release(shipment: s)
        must be followed by Truck(s) sends Confirm(shipment: s) within 2 steps or 1h
      }
      rule ordered {
        when any sends Confirm(shipment: s)
        must not be concurrent with any sends Ack(shipment: s) within 2s
      }
      """;

  private final Scene scene = new Scene(RULES);
  private final Scene.Node frozen = scene.join("frozen");
  private final Entity dock = scene.east.start("Dock", 1);
  private final Entity relay = frozen.start("Relay", 1);
  private final Entity truck = scene.west.start("Truck", 7).receives(dock.wakes().sends("first"));
  private final Sent older = dock.wakes().sends("older");

  StaleNewsTest() throws RuleException {
    scene.pass(ofSeconds(10));
  }

  @Test
  void anOrderThroughItIsNotDenied() {
    relay.receives(dock.wakes().sends(new Ack(7)));
    truckTakes(1, older);

    assertThat(scene.reports()).extracting(it -> it.summary()).isEmpty();
  }

  @Test
  void stepsThatItLedToAreNotPassedOver() {
    relay.receives(dock.wakes().sends(new Release(7)));
    truckTakes(8, older);

    assertThat(scene.counts("counted").held()).isZero();
  }

  @Test
  void norAreTheyWhenTheTriggersOwnMessageComesAfterThem() {
    Sent release = dock.wakes().sends(new Release(7));
    relay.receives(dock.wakes().sends("later"));
    truckTakes(8, release);

    assertThat(scene.counts("counted").held()).isZero();
  }

  /** It confirms in one more step, whose message has waited since before. */
  private void truckTakes(int steps, Sent last) {
    for (int step = 0; step < steps; step++) {
      Sent sent = relay.sends("go");
      long early = Stamp.tick(Stamp.clock(sent.bits()) - 5_000_000, Stamp.index(sent.bits()));
      truck.receives(new Sent(sent.message(), sent.id(), early));
    }
    truck.receives(last).sends(new Confirm(7));
    frozen.statesClockError(ofSeconds(5));
    scene.pass(ofSeconds(12));
  }
}
