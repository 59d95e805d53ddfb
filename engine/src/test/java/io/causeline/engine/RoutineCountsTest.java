package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.PlainJudgeTest.A;
import io.causeline.engine.PlainJudgeTest.B;
import io.causeline.engine.Scene.Entity;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;

/** Once a rule has had many triggers in a partition, its counts reach the totals only when read. */
class RoutineCountsTest {
  private final Scene scene =
      new Scene(
          "rule r { when any sends A(k: x) must be followed by any sends B(k: x) within 1s }");
  private final Entity dock = scene.east.start("Dock", 1);

  RoutineCountsTest() throws RuleException {}

  @Test
  void aCheckpointHasThem() {
    holdInEachSlice(30);
    scene.checkpoint(true);
    scene.restartMonitors();
    holdInEachSlice(10);
    scene.pass(ofSeconds(3));

    assertThat(scene.counts("r").triggers()).isEqualTo(400);
    assertThat(scene.counts("r").held()).isEqualTo(400);
  }

  @Test
  void aViolationIsStatedWithAllThatCameBeforeIt() {
    holdInEachSlice(15);
    scene.west.start("Dock", 2).wakes().sends(new A(7, 1));
    while (scene.counts("r").violated() == 0) {
      holdInEachSlice(1);
    }

    RuleCounts counts = scene.counts("r");
    assertThat(counts.held()).isGreaterThan(240);
    assertThat(counts.triggers()).isEqualTo(counts.held() + 1);
  }

  private void holdInEachSlice(int slices) {
    for (int slice = 0; slice < slices; slice++) {
      for (int trigger = 0; trigger < 10; trigger++) {
        dock.wakes().sends(new A(7, 1));
        dock.sends(new B(7, 1));
      }
      scene.pass(ofMillis(100));
    }
  }
}
