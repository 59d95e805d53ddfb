package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.rules.RuleException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnheardEventTest {
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void anActorThatMovedWithNoStopMattersOnlyIfItHadHeard(boolean heard, int reports)
      throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Dock sends Release(shipment: s) must be preceded by any sends Ack(shipment: s) within 1h }");
    scene.east.associatesWith(scene.west);
    scene.pass(ofSeconds(1));
    Sent ack = scene.east.start("Payment", 1).wakes().sends(new Ack(1));
    scene.pass(ofMillis(300));
    Entity dock = scene.west.start("Dock", 9).wakes();
    if (heard) {
      dock.receives(ack);
    }
    scene.west.isKilledAndShipped(ofSeconds(2), () -> {});
    scene.pass(ofSeconds(6));
    scene.east.start("Dock", 9).wakes().sends(new Release(1));
    scene.pass(ofSeconds(6));

    assertThat(scene.reports()).hasSize(reports);
  }
}
