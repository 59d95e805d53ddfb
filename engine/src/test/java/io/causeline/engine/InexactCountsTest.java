package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule's count of triggers is the run's, or says that it may not be. */
class InexactCountsTest {
  private static final String RULE =
      "rule r { when Dock sends Release(shipment: s)"
          + " must not be preceded by any sends Ack(shipment: s) within 1s }";

  /** noted-31. */
  @Test
  void aPartitionThatLosesAllItsCheckpointsMarksTheCounts() throws RuleException {
    Scene scene = new Scene(RULE);
    Entity dock = scene.east.start("Dock", 1);
    int sent = 0;
    for (; sent < 630; sent++) {
      dock.wakes().sends(new Release(7));
      scene.pass(ofMillis(100));
    }
    scene.checkpoint(true);
    scene.restartMonitors();
    scene.pass(ofMillis(100));
    assertThat(scene.counts("r").inexact()).isFalse();

    scene.adopt(Keys.partition("r", List.of(7L)), List.of());
    scene.pass(ofSeconds(10));

    assertThat(scene.counts("r").inexact()).isTrue();
    assertThat(scene.counts("r").triggers()).isBetween(sent - 50L, (long) sent);
  }

  /** load-3-unread. */
  @ParameterizedTest(name = "the log drops it: {0}")
  @ValueSource(booleans = {false, true})
  void aBacklogHasItsTriggersCountedOrTheCountsMarked(boolean dropped) throws RuleException {
    Scene scene = new Scene(RULE);
    scene.pass(ofSeconds(2));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    if (dropped) {
      scene.skip(ofMinutes(4));
    } else {
      scene.fallBehind(ofMinutes(4));
    }
    scene.pass(ofSeconds(10));

    assertThat(scene.counts("r").inexact()).isEqualTo(dropped);
    assertThat(scene.counts("r").triggers()).isEqualTo(dropped ? 0 : 1);
  }
}
