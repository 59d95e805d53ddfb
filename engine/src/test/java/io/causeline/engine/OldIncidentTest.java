package io.causeline.engine;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.rules.RuleException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class OldIncidentTest {
  record Book(long shipment) {}

  @Test
  void whatAnOutageLeavesUncheckedIsNoPartOfAnEarlierLoss() throws RuleException {
    Scene scene =
        new Scene(
            """
            rule paid {
              history from any sends Book(shipment: s)
              when Dock sends Release(shipment: s)
              must be preceded by Payment(s) sends Ack(shipment: s)
            }
            """);
    scene.west.isSwitched(true);
    scene.pass(ofSeconds(14));
    scene.west.isSwitched(false);
    scene.pass(ofMinutes(1));
    Instant outage = scene.now();
    Scene.Entity dock = scene.east.start("Dock", 1);
    dock.wakes().sends(new Book(7));
    scene.skip(ofSeconds(8));
    dock.wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(5));

    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
    assertThat(scene.gaps())
        .filteredOn(gap -> gap.from().isAfter(outage))
        .isNotEmpty()
        .noneMatch(gap -> gap.reason().contains("it was switched off"));
  }
}
