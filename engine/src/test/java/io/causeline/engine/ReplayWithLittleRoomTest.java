package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.host.EngineConfig;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;

class ReplayWithLittleRoomTest {
  /** Slices are ordered ahead by the size of the last, so a run of large ones finds no room. */
  @Test
  void aSliceThatFoundNoRoomIsFetchedAsSoonAsItIsNeeded() throws RuleException {
    Scene scene = new Scene(new EngineConfig(64 << 10), Freight.PAID);
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    scene.findingsAreLost = true;
    int flows = 0;
    for (int slice = 0; slice < 100; slice++) {
      for (int left = slice % 10 < 5 ? 1 : 100; left > 0; left--, flows++) {
        var ack = scene.west.start("Payment", flows).wakes().sends(new Ack(flows));
        scene.east.start("Dock", flows).receives(ack).sends(new Release(flows));
      }
      scene.pass(ofMillis(100));
    }
    scene.pass(ofSeconds(1));

    scene.restartMonitors();
    scene.pass(ofMillis(100));

    assertThat(scene.counts("paid").held()).isEqualTo(flows);
  }
}
