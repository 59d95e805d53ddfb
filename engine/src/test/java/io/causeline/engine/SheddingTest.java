package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class SheddingTest {
  private static final String NEVER_CONFIRMED =
      """
      rule never {
        when Dock sends Release(shipment: s)
        must not be followed by Truck(s) sends Confirm(shipment: s) within 1h
      }
      """;

  @Test
  void aMatchIsFlaggedThoughTheFirstEventThatWasShedIsOlder() throws RuleException {
    Scene scene = new Scene(NEVER_CONFIRMED);
    Entity truck = scene.west.start("Truck", 7);
    scene.west.delayed = true;
    truck.wakes().sends(new Confirm(7));
    scene.pass(ofMillis(200));
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofMillis(100));

    scene.engine.shed(Keys.partition("never", List.of(7L)), true);
    scene.west.delayed = false;
    scene.pass(ofSeconds(2));
    truck.receives(release).sends(new Confirm(7));
    scene.pass(ofSeconds(10));

    assertThat(scene.isUnderGap("never", 7, released)).isTrue();
  }
}
