package io.causeline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.recorder.BuiltIn;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A persistent actor that is not sharded is one actor under its identity, whatever its name. */
class PersistentActorTest {
  private static final String RULES =
      """
      rule paid {
        when Shipment sends Release(shipment: s)
        must be preceded by any receives Ack(shipment: s) within 5s
      }
      """;

  private static final class Shipment {}

  @Test
  void anIncarnationFollowsTheOneBeforeOnAnyNode() throws Exception {
    Scene scene = running();
    for (long shipment = 1; shipment <= 3; shipment++) {
      spawn(scene, scene.east, "first", shipment)
          .receives(scene.fromOutside(new Ack(shipment)))
          .writes(shipment, 5)
          .leaves(shipment, 5)
          .stops();
    }
    scene.pass(Duration.ofSeconds(1));

    spawn(scene, scene.east, "second", 1).wakes().sends(new Release(1));
    spawn(scene, scene.west, "second", 2).recovers(2, 5).wakes().sends(new Release(2));
    spawn(scene, scene.east, "first", 33).wakes().sends(new Release(3));
    scene.pass(Duration.ofSeconds(3));

    assertThat(Freight.shipments(scene.reports())).containsExactly(3L);
    assertThat(scene.counts("paid").held()).isEqualTo(2);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void anIncarnationStillFollowsItsSpawner() throws Exception {
    Scene scene = running();
    Scene.Entity office = scene.east.start("Office", 1).receives(scene.fromOutside(new Ack(1)));
    Scene.Sent spawn = office.sends(BuiltIn.SPAWN);
    scene.east.spawn(Shipment.class, "only", 1, spawn).wakes().sends(new Release(1));
    scene.pass(Duration.ofSeconds(3));

    assertThat(scene.counts("paid").held()).isEqualTo(1);
  }

  private static Scene running() throws Exception {
    Scene scene = new Scene(RULES);
    scene.pass(Duration.ofSeconds(6));
    return scene;
  }

  private static Scene.Entity spawn(Scene scene, Scene.Node node, String name, long identity) {
    return node.spawn(Shipment.class, name, identity, scene.fromOutside(BuiltIn.SPAWN));
  }
}
