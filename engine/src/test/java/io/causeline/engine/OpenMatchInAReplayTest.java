package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** A match that the last owner had open, with no gap, comes into doubt only in the replay. */
class OpenMatchInAReplayTest {
  @Test
  void itGetsAGapThoughItsSuspectIsOld() throws RuleException {
    var config = new EngineConfig(64 << 20);
    config.timeIsReal = true;
    var scene = new Scene(config, Freight.CONFIRMED.replace("1h", "30s"));
    Entity truck = scene.west.start("Truck", 8);
    scene.pass(ofSeconds(1));
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(8));
    Instant released = scene.now();
    scene.pass(ofMillis(100));
    truck.wakes().wakes().wakes().wakes().wakes().wakes().wakes();
    scene.pass(ofMillis(500));
    scene.checkpoint(true);
    Instant lost = scene.now();
    truck.receives(release);
    scene.pass(ofSeconds(5));
    assertThat(scene.gaps()).isEmpty();

    scene.engine.losePieces(Times.micros(lost));
    // The ledger seems to stay behind from here on, so there is no time for late checking.
    scene.fallBehind(ofSeconds(10));
    scene.restartMonitors();
    scene.pass(ofMinutes(1));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("confirmed", 8, released)).isTrue();
  }
}
