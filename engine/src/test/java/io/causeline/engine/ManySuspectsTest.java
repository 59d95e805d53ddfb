package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;

/** A lost machine breaks thousands of flows at once. */
class ManySuspectsTest {
  private final EngineConfig config = new EngineConfig(256 << 20);

  ManySuspectsTest() {
    config.timeIsReal = true;
  }

  @Test
  void allAreShownAtOnceIfThereIsTime() throws RuleException {
    Scene scene = withWestLost();
    release(scene, 3_000);
    pass(scene, 10);

    assertThat(scene.suspects()).hasSize(3_000);
  }

  @Test
  void thoseThatTheLedgerHasNoRoomForAreShownLater() throws RuleException {
    Scene scene = withWestLost();
    scene.engine.storeHasRoomFor(0);
    release(scene, 3_000);
    pass(scene, 40);
    assertThat(scene.suspects()).hasSizeBetween(900, 2_400);

    scene.engine.storeHasRoomFor(500);
    pass(scene, 50);

    assertThat(scene.suspects()).hasSize(3_000);
    assertThat(scene.counts("paid").unchecked()).isEqualTo(3_000);
  }

  @Test
  void theyAreShownUnderTheOverdueGap() throws RuleException {
    Scene scene = withWestLost();
    release(scene, 10);
    scene.fallBehind(ofSeconds(20));
    scene.engine.flagged(Times.micros(scene.now().minusSeconds(8)));
    pass(scene, 20);

    assertThat(scene.suspects()).hasSize(10);
  }

  @Test
  void theirNumberStillHasALimit() throws RuleException {
    config.chainEventsPerSecond = 4_000;
    Scene scene = withWestLost();
    release(scene, 3_000);
    pass(scene, 40);

    assertThat(scene.suspects()).hasSizeBetween(480, 600);
  }

  private Scene withWestLost() throws RuleException {
    Scene scene = new Scene(config, PAID);
    scene.east.associatesWith(scene.west);
    pass(scene, 20);
    scene.west.fallsSilent();
    pass(scene, 10);
    return scene;
  }

  private static void release(Scene scene, int shipments) {
    Scene.Entity dock = scene.east.start("Dock", 1);
    for (int shipment = 1; shipment <= shipments; shipment++) {
      dock.wakes().sends(new Release(shipment));
    }
  }

  private static void pass(Scene scene, int slices) {
    for (int left = slices; left > 0; left--) {
      scene.pass(ofMillis(100));
      scene.showCheckedThrough();
    }
  }
}
