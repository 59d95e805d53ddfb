package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.PlainJudgeTest.A;
import io.causeline.engine.PlainJudgeTest.B;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.rules.RuleException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** While the monitors fall behind for a moment, slices gather, and are then taken in one step. */
class SlicesTogetherTest {
  private final EngineConfig config = new EngineConfig(64 << 20);

  @ParameterizedTest
  @CsvSource({"1, 2", "4, 1"})
  void aFlowInTwoSlicesIsJudgedOnce(int together, int judged) throws RuleException {
    config.slicesTogether = together;
    Scene scene = scene("when any sends A(k: x) must be followed by any sends B(k: x) within 5s");
    Entity dock = scene.east.start("Dock", 1);
    dock.wakes().sends(new A(7, 1));
    scene.fallBehind(ofMillis(100));
    dock.wakes().sends(new B(7, 1));
    scene.fallBehind(ofMillis(100));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("r").held()).isEqualTo(1);
    assertThat(scene.engine.judgedQuickly()).isEqualTo(judged);
  }

  @Test
  void aSendGetsItsFirstReceiveFromALaterSliceOfTheStep() throws RuleException {
    config.witnessesWorthAsking = 0;
    Scene scene = scene("when any sends B(k: x) must be preceded by any sends A(k: x) within 1m");
    Entity truck = scene.west.start("Truck", 1);
    Scene.Sent sent = scene.east.start("Dock", 1).wakes().sends(new A(7, 1));
    scene.fallBehind(ofMillis(100));
    truck.receives(sent);
    scene.fallBehind(ofMillis(100));
    scene.pass(ofSeconds(3));
    truck.wakes().sends(new B(7, 1));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("r").held()).isEqualTo(1);
    assertThat(scene.engine.questions()).isZero();
  }

  @Test
  void stepsInALaterSliceWakeTheirTrigger() throws RuleException {
    Scene scene =
        scene(
            """
            when any sends A(k: x)
            must be followed by Dock(1) sends B(k: x) within 2 steps or 1h""");
    Entity dock = scene.east.start("Dock", 1);
    Scene.Sent sent = scene.east.start("Shop", 1).wakes().sends(new A(7, 1));
    passBusySlices(scene);
    scene.west.start("Clock", 2);
    scene.fallBehind(ofMillis(100));
    dock.receives(sent);
    IntStream.range(0, 2).forEach(step -> dock.wakes());
    scene.fallBehind(ofMillis(100));
    scene.pass(ofSeconds(3));

    assertThat(scene.reports()).hasSize(1);
  }

  @Test
  void aLargeClockErrorInTheNextSlicePutsNoVerdictInDoubt() throws RuleException {
    Scene scene = scene("when any sends B(k: x) must be preceded by any sends A(k: x) within 1s");
    Entity dock = scene.east.start("Dock", 1);
    dock.wakes().sends(new A(7, 1));
    scene.pass(ofMillis(900));
    dock.wakes().sends(new B(7, 1));
    scene.fallBehind(ofMillis(200));
    scene.east.statesClockError(ofMillis(300));
    scene.fallBehind(ofMillis(100));
    scene.pass(ofSeconds(3));

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.counts("r").held()).isEqualTo(1);
  }

  private Scene scene(String body) throws RuleException {
    var scene = new Scene(config, "rule r { " + body + " }");
    passBusySlices(scene);
    return scene;
  }

  /** After empty slices, the next are asked for one at a time. */
  private static void passBusySlices(Scene scene) {
    for (int slice = 0; slice < 20; slice++) {
      scene.west.start("Clock", 100 + scene.now().toEpochMilli());
      scene.pass(ofMillis(100));
    }
  }
}
