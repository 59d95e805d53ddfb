package io.causeline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.report.Event;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An entity starts after the message for which it is started, and does not thereby receive it. */
class EntityStartTest {
  @Test
  void theStartAndWhatTheSetUpSendsComeAfterTheMessage() throws Exception {
    Scene scene =
        running(
            """
            rule started {
              when Dock(s) starts must be preceded by Payment sends Ack(shipment: s) within 5s
            }
            rule paid {
              when Dock sends Release(shipment: s)
              must be preceded by Payment sends Ack(shipment: s) within 5s
            }
            """);
    Scene.Sent ack = scene.east.start("Payment", 1).wakes().sends(new Ack(1));
    scene.west.startFor("Dock", 1, ack).sends(new Release(1));
    scene.pass(Duration.ofSeconds(3));

    assertThat(scene.counts("started").held()).isEqualTo(1);
    assertThat(scene.counts("paid").held()).isEqualTo(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void aChainShowsOneReceiveOfTheMessage() throws Exception {
    Scene scene =
        running(
            """
            rule released {
              when any sends Ack(shipment: s)
              must cause Dock(s) sends Release(shipment: s) within 1s
            }
            """);
    Scene.Sent ack = scene.fromOutside(new Ack(1));
    scene.west.startFor("Dock", 1, ack).receives(ack);
    scene.pass(Duration.ofSeconds(5));

    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.reports().get(0).events())
        .filteredOn(event -> event.kind() == Event.Kind.RECEIVE)
        .extracting(Event::message)
        .containsExactly("Ack");
  }

  private static Scene running(String rules) throws Exception {
    Scene scene = new Scene(rules);
    scene.pass(Duration.ofSeconds(6));
    return scene;
  }
}
