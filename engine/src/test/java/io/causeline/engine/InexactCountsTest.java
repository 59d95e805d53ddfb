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
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** The open finds in which a rule's count of triggers is not the run's. No verdict is wrong. */
@EnabledIfSystemProperty(named = "open", matches = "true")
class InexactCountsTest {
  private static final String RULE =
      "rule r { when Dock sends Release(shipment: s)"
          + " must not be preceded by any sends Ack(shipment: s) within 1s }";

  /** noted-31. */
  @Test
  void aPartitionThatLosesAllItsCheckpointsHasCountedWhatItChecked() throws RuleException {
    Scene scene = new Scene(RULE);
    Entity dock = scene.east.start("Dock", 1);
    int sent = 0;
    for (; sent < 630; sent++) {
      dock.wakes().sends(new Release(7));
      scene.pass(ofMillis(100));
    }
    scene.adopt(Keys.partition("r", List.of(7L)), List.of());
    scene.pass(ofSeconds(10));

    assertThat(scene.counts("r").triggers()).isEqualTo(sent);
  }

  /** load-3-unread. */
  @Test
  void timeThatIsNeverReadHasItsTriggersCounted() throws RuleException {
    Scene scene = new Scene(RULE);
    scene.pass(ofSeconds(2));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.skip(ofMinutes(15));
    scene.pass(ofSeconds(10));

    assertThat(scene.counts("r").triggers()).isOne();
  }
}
