package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Triggers that end a sequence, and so wait out the clocks' error before they are judged. */
class SequenceTest {
  @ParameterizedTest
  @CsvSource({"must, 0", "must not, 1"})
  void anEventCountsThoughTheClocksErrorHasGrownSinceTheTrigger(String must, int reports)
      throws RuleException {
    Scene scene =
        new Scene(
            """
            rule r {
              when Dock sends Ack(shipment: s) then Dock sends Release(shipment: s)
              %s be followed by Dock sends Confirm(shipment: s) within 1m
            }
            """
                .formatted(must));
    Scene.Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(2));
    dock.wakes().sends(new Ack(7));
    dock.wakes().sends(new Release(7));
    scene.pass(ofMillis(300));
    for (int round = 0; round < 20; round++) {
      if (round == 2) {
        dock.wakes().sends(new Confirm(7));
      }
      scene.west.start("Job", round).wakes();
      scene.west.statesClockError(ofMillis(400));
      scene.pass(ofMillis(100));
    }
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).hasSize(reports);
    assertThat(scene.counts("r").held()).isEqualTo(1 - reports);
  }

  private static final String SOON =
      "rule r { never any sends Ack(shipment: s) then Dock sends Release(shipment: s) within 10s }";

  @ParameterizedTest(name = "{0} s after a loss")
  @CsvSource({"5, 1", "15, 0"})
  void aLossLeavesOnlyItsWindowUnchecked(int seconds, int unchecked) throws RuleException {
    var scene = new Scene(SOON);
    scene.east.associatesWith(scene.west);
    scene.pass(ofSeconds(20));
    scene.west.declaresLoss("a hook broke");
    scene.pass(ofSeconds(seconds));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.pass(ofSeconds(10));

    assertThat(scene.counts("r").unchecked()).isEqualTo(unchecked);
  }

  @Test
  void aWindowFreesItsEvents() throws RuleException {
    var scene = new Scene(SOON);
    scene.pass(ofSeconds(2));
    scene.east.start("Dock", 1).wakes().sends(new Ack(7));
    scene.pass(ofSeconds(5));
    assertThat(scene.engine.stateBytes()).isPositive();

    scene.pass(ofSeconds(10));
    assertThat(scene.engine.stateBytes()).isZero();
  }

  @Test
  void aCloseCallIsUnchecked() throws RuleException {
    var scene = new Scene(SOON);
    scene.pass(ofSeconds(2));
    Scene.Entity dock = scene.east.start("Dock", 1);
    dock.receives(scene.west.start("Payment", 7).wakes().sends(new Ack(7)));
    scene.pass(ofSeconds(10));
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.gaps()).extracting(Gap::cause).containsExactly(Cause.CLOSE_CALL);
  }
}
