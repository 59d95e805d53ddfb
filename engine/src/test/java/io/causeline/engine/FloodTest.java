package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A rule that is broken all the time. */
class FloodTest {
  private final EngineConfig config = new EngineConfig(256 << 20);

  private static Instant breakIt(Scene scene, int firstShipment, int times) {
    Entity dock = scene.east.start("Dock", firstShipment);
    for (int shipment = firstShipment; shipment < firstShipment + times; shipment++) {
      dock.wakes().sends(new Release(shipment));
    }
    return scene.now();
  }

  @Test
  void everyViolationGetsAFullReportWhileThereIsTimeToSpare() throws RuleException {
    config.skipsWhenLate = true;
    Scene scene = new Scene(config, PAID);

    for (int round = 0; round < 15; round++) {
      breakIt(scene, 600 * round, 600);
      scene.pass(ofMillis(100));
    }
    scene.pass(ofSeconds(1));

    assertThat(scene.reports()).hasSize(9_000).allMatch(Report::complete);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void aMonitorThatIsLateMakesFewAndListsTheRest() throws RuleException {
    config.skipsWhenLate = true;
    Scene scene = new Scene(config, PAID);
    scene.pass(ofSeconds(1));

    scene.judgesNothing = true;
    Instant last = breakIt(scene, 1, 3_000);
    scene.pass(ofSeconds(4));
    scene.judgesNothing = false;
    scene.pass(ofSeconds(1));

    assertThat(scene.reports()).hasSizeBetween(700, 1_000);
    assertThat(scene.gaps()).allMatch(gap -> gap.keys() != null);
    assertThat(
            scene.isUnderGap("paid", 3_000, last)
                || Freight.shipments(scene.reports()).contains(3_000L))
        .isTrue();
    assertThat(
            scene.gaps().stream().mapToInt(gap -> gap.keys() == null ? 0 : gap.keys().size()).sum()
                + scene.reports().size())
        .isEqualTo(3_000);
  }

  @Test
  void aFloodThatMakesAMonitorLateIsNotSearchedAndOtherRulesAre() throws RuleException {
    config.skipsWhenLate = true;
    Scene scene =
        new Scene(config, PAID + "rule silent { never Truck sends Confirm(shipment: s) }");
    scene.pass(ofSeconds(1));
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.west.start("Truck", 1);
    breakIt(scene, 10_001, 2_000);
    scene.pass(ofMillis(300));
    scene.judgesNothing = true;
    for (int shipment = 1; shipment <= 1_000; shipment++) {
      scene.west.start("Payment", shipment).wakes().sends(new Freight.Ack(shipment));
      dock.wakes().sends(new Release(shipment));
    }
    truck.wakes().sends(new Freight.Confirm(7));
    scene.pass(ofSeconds(4));
    long asked = scene.engine.questions();
    scene.judgesNothing = false;
    scene.pass(ofSeconds(1));

    assertThat(scene.engine.questions() - asked).isLessThan(100);
    assertThat(scene.reports()).filteredOn(report -> report.rule().equals("silent")).hasSize(1);
    assertThat(scene.gaps()).allMatch(gap -> gap.rules().equals(List.of("paid")));
    assertThat(scene.gaps().stream().flatMap(gap -> requireNonNull(gap.keys()).stream()))
        .hasSize(1_000);
  }

  @Test
  void lateCheckingLosesNoReportToTheLimit() throws RuleException {
    config.chainEventsPerSecond = 1_000;
    Scene scene = new Scene(config, PAID);
    scene.pass(ofSeconds(1));

    breakIt(scene, 1, 1_000);
    scene.skip(ofSeconds(2));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).hasSize(1_000);
  }
}
