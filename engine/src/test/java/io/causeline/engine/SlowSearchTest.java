package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** A search that takes too long gets a gap for its key alone, and still gives its report. */
class SlowSearchTest {
  record Hop() {}

  @Test
  void aChainThatTakesManyRoundsHoldsNothingUpAndComesWhole() throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.timeIsReal = true;
    Scene scene = new Scene(config, PAID);
    Scene.Entity dock = releaseAfterManyHops(scene);
    Instant released = scene.now();

    pass(scene, 8);
    dock.wakes().sends(new Release(7));
    Instant releasedAgain = scene.now();
    pass(scene, 1);

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.checkedThrough()).isAfter(released);
    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
    assertThat(scene.isUnderGap("paid", 7, releasedAgain)).isTrue();
    assertThat(scene.isUnderGap("paid", 8, released)).isFalse();

    pass(scene, 10);

    assertThat(shipments(scene.reports())).containsExactly(7L, 7L);
    assertThat(scene.reports()).allMatch(Report::complete);
  }

  @Test
  void aChainThatIsGivenUpIsAGapAndNoShortReport() throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.timeIsReal = true;
    Scene scene = new Scene(config, PAID);
    pass(scene, 10);
    scene.delayMessages(ofMillis(300));
    Scene.Entity relay = scene.west.start("Relay", 1);
    Scene.Sent hop = scene.fromOutside(new Hop());
    for (int hops = 0; hops < 40; hops++) {
      scene.pass(ofMillis(200));
      hop = relay.receives(hop).sends(new Hop());
    }
    scene.east.start("Dock", 1).receives(hop).sends(new Release(7));
    Instant released = scene.now();

    pass(scene, 30);

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
  }

  @Test
  void aChainWhoseStepsWereGivenUpIsNotCalledComplete() throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.timeIsReal = true;
    Scene scene = new Scene(config, CONFIRMED.replace("5 steps or 1h", "3s"));
    pass(scene, 10);
    Scene.Entity truck = scene.west.start("Truck", 7);
    truck.receives(scene.east.start("Dock", 1).wakes().sends(new Release(7)));
    Instant released = scene.now();
    for (int step = 0; step < 9; step++) {
      scene.pass(ofMillis(200));
      truck.wakes();
    }
    scene.delayMessages(ofMillis(900));

    pass(scene, 25);

    assertThat(scene.isUnderGap("confirmed", 7, released)).isTrue();
    assertThat(scene.reports()).noneMatch(Report::complete);
  }

  @Test
  void aCountOfStepsThatIsGivenUpIsNotBlamedOnALoss() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    pass(scene, 1);
    scene.delayMessages(ofMillis(200));
    Scene.Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Scene.Entity truck = scene.west.start("Truck", 7).receives(release);
    for (int step = 0; step < 9; step++) {
      truck.wakes();
    }
    while (scene.engine.questions() == 0) {
      scene.pass(ofMillis(100));
    }
    scene.engine.useNetwork((from, to, delivery) -> {});
    pass(scene, 8);

    assertThat(scene.gaps()).extracting(Gap::cause).containsOnly(Cause.SLOW_SEARCH);
  }

  @Test
  void theRoundsOfOneSearchDoNotSpendTheBudgetOfTheKeysOtherTriggers() throws RuleException {
    Scene scene =
        new Scene(
            PAID
                + "rule quiet { when Truck sends Confirm(shipment: s)"
                + " must not be followed by Payment sends Ack(shipment: s) within 1m }");
    Scene.Entity relay = scene.west.start("Relay", 1);
    Scene.Sent hop = scene.fromOutside(new Hop());
    for (int hops = 0; hops < 80; hops++) {
      scene.pass(ofMillis(100));
      hop = relay.receives(hop).sends(new Hop());
    }
    scene.east.start("Dock", 1).receives(hop).sends(new Release(7));
    Scene.Entity truck = scene.west.start("Truck", 1);
    for (int open = 0; open < 2_000; open++) {
      truck.wakes().sends(new Confirm(7));
    }

    pass(scene, 2);

    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void theSearchesForOneTriggersSetsOfValuesShareTheirRounds() throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Payment sends Ack(shipment: s) then Dock sends Release"
                + " must be caused by Truck sends Confirm }");
    Scene.Entity dock = scene.east.start("Dock", 1);
    for (int shipment = 0; shipment < 30; shipment++) {
      dock.receives(scene.west.start("Payment", shipment).wakes().sends(new Ack(shipment)));
      scene.pass(ofMillis(200));
    }
    scene.delayMessages(ofMillis(200));
    dock.wakes().sends(new Release(7));

    pass(scene, 8);

    assertThat(scene.reports()).hasSize(30);
  }

  @Test
  void timeInWhichAMonitorStoodStillDoesNotCountAgainstItsQuestions() throws RuleException {
    Scene scene = new Scene(PAID);
    releaseAfterManyHops(scene);
    pass(scene, 2);
    scene.loseMessagesBetweenMonitors();
    pass(scene, 1);
    scene.judgesNothing = true;
    pass(scene, 7);
    scene.judgesNothing = false;
    scene.delayMessages(ofMillis(200));

    pass(scene, 15);

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.reports()).singleElement().matches(Report::complete);
  }

  @Test
  void aSlowSearchAcrossASilenceIsLeftToTheLatePass() throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.timeIsReal = true;
    Scene scene = new Scene(config, PAID);
    scene.east.associatesWith(scene.west);
    pass(scene, 10);
    scene.west.fallsSilent();
    Scene.Sent hop = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    for (int hops = 0; hops < 30; hops++) {
      scene.pass(ofMillis(200));
      hop = scene.east.start("Relay", hops).receives(hop).sends(new Hop());
    }
    scene.west.becomes(Status.LIVE);
    scene.pass(ofMillis(200));
    scene.delayMessages(ofMillis(200));
    scene.east.start("Dock", 1).receives(hop).sends(new Release(7));
    Instant released = scene.now();

    pass(scene, 3);

    assertThat(scene.checkedThrough()).isAfter(released);
    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();

    scene.engine.useNetwork((from, to, delivery) -> delivery.run());
    for (int second = 0; second < 10; second++) {
      pass(scene, 1);
      scene.showCheckedThrough();
    }

    assertThat(scene.counts("paid").held()).isEqualTo(1);
  }

  /** Returns the dock. Each hop lies in a slice of its own, and each message takes 200 ms. */
  private static Scene.Entity releaseAfterManyHops(Scene scene) {
    pass(scene, 10);
    scene.delayMessages(ofMillis(200));
    Scene.Entity relay = scene.west.start("Relay", 1);
    Scene.Sent hop = scene.fromOutside(new Hop());
    for (int hops = 0; hops < 25; hops++) {
      scene.pass(ofMillis(200));
      hop = relay.receives(hop).sends(new Hop());
    }
    Scene.Entity dock = scene.east.start("Dock", 1);
    dock.receives(hop).sends(new Release(7));
    return dock;
  }

  /** In short rounds, since each message takes at least one. */
  private static void pass(Scene scene, int seconds) {
    for (int second = 0; second < seconds; second++) {
      scene.pass(ofSeconds(1));
    }
  }
}
