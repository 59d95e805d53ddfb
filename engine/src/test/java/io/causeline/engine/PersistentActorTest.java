package io.causeline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.recorder.BuiltIn;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A persistent actor that is not sharded is one actor under its identity, whatever its name. */
class PersistentActorTest {
  private static final String RULES =
      """
      rule paid {
        when Shipment sends Release(shipment: s)
        must be preceded by any receives Ack(shipment: s) within 5s
      }
      """;

  private static final String THROUGH = RULES.replace("within", "through Bank within");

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

  @ParameterizedTest
  @CsvSource({
    "preceded, recovers nothing, 0",
    "preceded, recovers from another writer, 0",
    "preceded, recovers what it left, 1",
    "preceded, recovers what it wrote, 1",
    "preceded, is also told directly, 1",
    "caused, recovers nothing, 0",
    "caused, recovers what it left, 1"
  })
  void aPathMayPassTheTriggersNamesakeOnlyIfAJournalShowsThemToBeOne(
      String relation, String trigger, int held) throws Exception {
    Scene scene = running(THROUGH.replace("preceded", relation));
    Scene.Entity payment = scene.east.start("Payment", 1).receives(scene.fromOutside(new Ack(1)));
    Scene.Sent word = payment.sends("paid");
    Scene.Sent direct = payment.sends("paid");
    Scene.Entity namesake = spawn(scene, scene.east, "one", 1).receives(word).writes(71, 5);
    Scene.Sent passedOn = namesake.sends("paid");
    if (trigger.endsWith("left") || trigger.endsWith("writer")) {
      namesake.leaves(71, 5).stops();
    }
    scene.pass(Duration.ofSeconds(1));
    for (int hop = 0; hop < 3; hop++) {
      direct = scene.east.start("Bank", hop).receives(direct).sends("paid");
    }
    Scene.Entity own = spawn(scene, scene.west, "one", 1);
    if (trigger.contains("what")) {
      own.recovers(71, 5);
    } else if (trigger.endsWith("writer")) {
      own.recovers(71, 6);
    } else if (trigger.endsWith("directly")) {
      own.receives(direct);
    }
    (trigger.endsWith("wrote") ? own.wakes() : own.receives(passedOn)).sends(new Release(1));
    scene.pass(Duration.ofSeconds(3));

    assertThat(scene.counts("paid").held()).isEqualTo(held);
    assertThat(scene.counts("paid").unchecked()).isEqualTo(1 - held);
  }

  @ParameterizedTest
  @CsvSource({"one, 1", "other, 0"})
  void aPathMayPassWhatTheTriggersActorDidBeforeItKnewItsPersistenceId(String spawned, int held)
      throws Exception {
    Scene scene = running(THROUGH);
    Scene.Entity payment = scene.east.start("Payment", 1).receives(scene.fromOutside(new Ack(1)));
    Scene.Entity child = scene.east.spawn(Shipment.class, spawned, 0, payment.sends(BuiltIn.SPAWN));
    Scene.Sent hello = child.sends("hello");
    child.becomesPersistent(1);
    (held == 1 ? child.wakes() : spawn(scene, scene.east, "one", 2).receives(hello))
        .sends(new Release(1));
    scene.pass(Duration.ofSeconds(3));

    assertThat(scene.counts("paid").held()).isEqualTo(held);
    assertThat(scene.reports()).hasSize(1 - held);
  }

  private static Scene running() throws Exception {
    return running(RULES);
  }

  private static Scene running(String rules) throws Exception {
    Scene scene = new Scene(rules);
    scene.pass(Duration.ofSeconds(6));
    return scene;
  }

  private static Scene.Entity spawn(Scene scene, Scene.Node node, String name, long identity) {
    return node.spawn(Shipment.class, name, identity, scene.fromOutside(BuiltIn.SPAWN));
  }
}
