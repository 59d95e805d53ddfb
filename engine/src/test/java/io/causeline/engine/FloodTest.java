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
import io.causeline.wire.Keys;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A rule that is broken all the time. */
class FloodTest {
  private final EngineConfig config = new EngineConfig(256 << 20);

  private static void breakIt(Scene scene, int firstShipment, int times) {
    Entity dock = scene.east.start("Dock", firstShipment);
    for (int shipment = firstShipment; shipment < firstShipment + times; shipment++) {
      dock.wakes().sends(new Release(shipment));
    }
  }

  private static int listedKeys(Scene scene) {
    return scene.gaps().stream().mapToInt(gap -> requireNonNull(gap.keys()).size()).sum();
  }

  @Test
  void everyViolationGetsAFullReportWhileThereIsTimeToSpare() throws RuleException {
    config.timeIsReal = true;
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
  void aMonitorThatIsLateMakesFewListsTheRestAndReportsThoseLater() throws RuleException {
    config.timeIsReal = true;
    Scene scene = new Scene(config, PAID);
    scene.pass(ofSeconds(1));

    scene.judgesNothing = true;
    breakIt(scene, 1, 3_000);
    scene.pass(ofSeconds(4));
    scene.judgesNothing = false;
    scene.pass(ofSeconds(1));

    assertThat(scene.gaps()).allMatch(gap -> gap.keys() != null);
    assertThat(listedKeys(scene)).isBetween(2_000, 2_300);
    assertThat(scene.reports()).hasSize(3_000).allMatch(Report::complete);
  }

  @Test
  void aBacklogOfSomePartitionsIsNoFlood() throws RuleException {
    config.timeIsReal = true;
    config.chainEventsPerSecond = 60_000;
    Scene scene = new Scene(config, PAID);
    scene.pass(ofSeconds(1));
    List<Integer> moving = IntStream.range(0, Keys.PARTITIONS / 2).boxed().toList();
    var saved = moving.stream().map(it -> scene.engine.checkpoint(it, true).bytes()).toList();
    scene.findingsAreLost = true;
    for (int round = 0; round < 200; round++) {
      breakIt(scene, 2 * round, 2);
      scene.pass(ofMillis(100));
    }

    scene.findingsAreLost = false;
    moving.forEach(it -> scene.adopt(it, List.of(saved.get(it))));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).hasSizeGreaterThan(150);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void aFloodThatMakesAMonitorLateIsNotSearchedAndOtherRulesAre() throws RuleException {
    // So nothing is kept for long enough to be judged again.
    config.searchMicros = 2_000_000;
    config.timeIsReal = true;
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
    assertThat(listedKeys(scene)).isEqualTo(1_000);
  }

  @Test
  void aTriggerThatWasPutOffUnjudgedIsNotReportedIfItHolds() throws RuleException {
    config.timeIsReal = true;
    Scene scene = new Scene(config, PAID);
    scene.pass(ofSeconds(1));
    Entity dock = scene.east.start("Dock", 1);
    Entity relay = scene.west.start("Relay", 1);
    breakIt(scene, 10_001, 2_000);
    scene.pass(ofMillis(300));
    scene.judgesNothing = true;
    relay.receives(scene.west.start("Payment", 7).wakes().sends(new Freight.Ack(7)));
    scene.west.start("Payment", 8).wakes().sends(new Freight.Ack(8));
    scene.pass(ofMillis(100));
    for (int step = 0; step < 50; step++) {
      relay.wakes();
    }
    dock.receives(relay.wakes().sends(new Freight.Confirm(0)));
    dock.wakes().sends(new Release(7));
    Instant released = scene.now();
    dock.wakes().sends(new Release(8));
    scene.pass(ofSeconds(4));
    scene.judgesNothing = false;

    scene.pass(ofSeconds(6));

    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
    assertThat(Freight.shipments(scene.reports())).contains(8L).doesNotContain(7L);
  }

  @Test
  void aFloodGoesOnBesideLongSearchesWhoseRoundsAreQuick() throws RuleException {
    Scene scene = withLongSearches(18, ofMillis(100));
    for (int slice = 0; slice < 60; slice++) {
      breakIt(scene, 100 * slice + 100, slice < 45 ? 100 : 0);
      scene.pass(ofMillis(100));
      scene.showCheckedThrough();
    }

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.reports()).hasSize(4_520).allMatch(Report::complete);
  }

  @Test
  void whatWasPutOffIsReportedBesideLongSearchesWhoseRoundsAreVeryQuick() throws RuleException {
    Scene scene = withLongSearches(46, ofMillis(50));
    for (int round = 0; round < 88; round++) {
      scene.engine.storeHasRoomFor(round < 40 ? 0 : 10_000);
      breakIt(scene, 100 + round, round == 32 ? 3_000 : 0);
      scene.pass(ofMillis(50));
      scene.showCheckedThrough();
    }

    assertThat(scene.gaps()).isNotEmpty();
    assertThat(scene.reports()).hasSize(3_000).allMatch(report -> report.rule().equals("paid"));
  }

  private Scene withLongSearches(int rounds, Duration delay) throws RuleException {
    config.timeIsReal = true;
    Scene scene =
        new Scene(config, PAID + "rule far { never Truck receives Confirm(shipment: s) }");
    scene.delayMessages(delay);
    for (int second = 0; second < 10; second++) {
      scene.pass(ofSeconds(1));
    }
    // Each hop lies in a slice of its own, and so costs its chain a round.
    List<Scene.Sent> hops =
        LongStream.range(0, 20).mapToObj(it -> scene.fromOutside(new Freight.Confirm(it))).toList();
    for (int hop = 0; hop < rounds; hop++) {
      scene.pass(ofMillis(100));
      Entity relay = scene.west.start("Relay", hop);
      hops = hops.stream().map(it -> relay.receives(it).sends(it.message())).toList();
    }
    hops.forEach(scene.west.start("Truck", 1)::receives);
    return scene;
  }

  @Test
  void aFloodGivesWayWhileTheLedgerIsLateThoughItsMonitorIsNot() throws RuleException {
    config.timeIsReal = true;
    Scene scene = new Scene(config, PAID);
    scene.pass(ofSeconds(1));
    scene.showCheckedThrough();
    scene.pass(ofSeconds(4));

    breakIt(scene, 1, 3_000);
    scene.pass(ofSeconds(1));

    assertThat(scene.reports()).hasSizeLessThan(1_000);
    assertThat(listedKeys(scene) + scene.reports().size()).isEqualTo(3_000);

    for (int second = 0; second < 4; second++) {
      scene.showCheckedThrough();
      scene.pass(ofSeconds(1));
    }

    assertThat(scene.reports()).hasSize(3_000);
  }

  @Test
  void searchesThatGiveNoReportLeaveRoomForLateChecking() throws RuleException {
    config.timeIsReal = true;
    Scene scene = new Scene(config, PAID.replace("48h", "1s"));
    scene.engine.storeHasRoomFor(10);
    scene.pass(ofSeconds(1));
    breakIt(scene, 1, 3);
    scene.hearLate(ofSeconds(2));
    scene.delayMessages(ofMillis(50));

    relayAcksForTenSeconds(scene, scene::showCheckedThrough);

    assertThat(Freight.shipments(scene.reports())).containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @Test
  void searchesThatGiveNoReportDoNotProlongAFlood() throws RuleException {
    config.timeIsReal = true;
    config.chainEventsPerSecond = 40_000;
    Scene scene = new Scene(config, PAID.replace("48h", "1s"));
    scene.pass(ofSeconds(1));
    scene.showCheckedThrough();
    scene.pass(ofSeconds(4));
    breakIt(scene, 100_000, 500);
    Instant flood = scene.now();

    relayAcksForTenSeconds(scene, () -> {});

    assertThat(scene.gaps())
        .isNotEmpty()
        .allMatch(gap -> requireNonNull(gap.to()).isBefore(flood.plusSeconds(6)));
  }

  private static void relayAcksForTenSeconds(Scene scene, Runnable afterEachRound) {
    List<Scene.Sent> relayed = List.of();
    for (int round = 1; round <= 100; round++) {
      for (Scene.Sent sent : relayed) {
        long shipment = ((Freight.Confirm) sent.message()).shipment();
        scene.east.start("Dock", shipment).receives(sent).sends(new Release(shipment));
      }
      relayed =
          LongStream.range(100L * round, 100L * round + 40)
              .mapToObj(shipment -> relayAck(scene, shipment))
              .toList();
      scene.pass(ofMillis(100));
      afterEachRound.run();
    }
  }

  /** No witness shows that the ack led to what is sent last. */
  private static Scene.Sent relayAck(Scene scene, long shipment) {
    Scene.Sent sent =
        scene.west.start("Payment", shipment).wakes().sends(new Freight.Ack(shipment));
    for (String kind : List.of("First", "Second", "Third")) {
      sent =
          scene
              .west
              .start(kind, shipment)
              .receives(sent)
              .wakes()
              .sends(new Freight.Confirm(shipment));
    }
    return sent;
  }

  @Test
  void lateCheckingLosesNoReportToTheLimit() throws RuleException {
    config.chainEventsPerSecond = 1_000;
    Scene scene = new Scene(config, PAID);
    scene.pass(ofSeconds(1));

    breakIt(scene, 1, 1_000);
    scene.hearLate(ofSeconds(2));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).hasSize(1_000);
  }
}
