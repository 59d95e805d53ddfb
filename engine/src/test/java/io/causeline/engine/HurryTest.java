package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The gaps of an engine that skips time. */
class HurryTest {
  @Test
  void manyOpenMatchesAreAllUnderAGapThatNamesFewOfThem() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    List<Instant> released = new ArrayList<>();
    for (int shipment = 0; shipment < 2_000; shipment++) {
      scene.east.start("Dock", shipment).wakes().sends(new Release(shipment));
      released.add(scene.now());
    }
    scene.pass(ofSeconds(3));

    scene.engine.hurryUntil(Times.micros(scene.now()));
    loseSomeTime(scene);

    for (int shipment = 0; shipment < released.size(); shipment++) {
      assertThat(scene.isUnderGap("confirmed", shipment, released.get(shipment))).isTrue();
    }
    assertThat(
            scene.gaps().stream().mapToInt(gap -> gap.keys() == null ? 0 : gap.keys().size()).sum())
        .isLessThan(500);
  }

  @Test
  void aRareTriggerIsStillNamedButOnlyALaterOneIsASuspect() throws RuleException {
    Scene scene = new Scene(PAID);
    loseSomeTime(scene);
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.engine.hurryUntil(Times.micros(released.plusSeconds(1)));
    scene.pass(ofSeconds(2));
    scene.east.start("Dock", 2).wakes().sends(new Release(8));
    scene.pass(ofSeconds(2));

    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
    assertThat(scene.gaps())
        .filteredOn(gap -> gap.to() == null || gap.to().isAfter(released))
        .allMatch(gap -> gap.keys() != null);
    assertThat(Freight.shipments(scene.suspects())).containsExactly(8L);
  }

  private static void loseSomeTime(Scene scene) {
    scene.pass(ofMillis(500));
    scene.west.start("Truck", -1).wakes();
    scene.west.losesItsBatch();
    scene.pass(ofSeconds(5));
  }
}
