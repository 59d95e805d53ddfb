package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.NodeState.Status;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.nio.LongBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LimitsTest {
  private record Grant(long yard, long bay) {}

  private record Close(long yard, long bay) {}

  /** Every grant has to be compared with every close, and none of them fits. */
  @ParameterizedTest(name = "keyed by {0}")
  @ValueSource(strings = {"yard: y,", ""})
  void aHotOrEmptyKeyOverBudgetCostsOnlyItsOwnRule(String key) throws RuleException {
    String costly =
        """
        rule costly {
          when Yard sends Grant(KEY bay: b)
          must not be preceded by Yard sends Close(KEY bay: c) where c > b within 1m
        }
        """;
    Scene scene = new Scene(costly.replace("KEY", key) + PAID);
    Entity yard = scene.west.start("Yard", 1);
    Entity dock = scene.east.start("Dock", 1);
    for (int nth = 0; nth < 4_000; nth++) {
      yard.wakes().sends(new Close(1, 0));
      yard.sends(new Grant(1, 1));
    }
    // Enough shipments that some share the hot key's partition.
    for (int shipment = 0; shipment < 600; shipment++) {
      dock.wakes().sends(new Release(shipment));
    }
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps())
        .isNotEmpty()
        .allMatch(gap -> gap.rules().equals(List.of("costly")))
        .allMatch(gap -> gap.reason().equals("the rule is over its budget"));
    assertThat(scene.counts("costly").held()).isPositive();
    assertThat(scene.counts("costly").held() + scene.counts("costly").unchecked()).isEqualTo(4_000);
    assertThat(scene.reports()).hasSize(600).allMatch(report -> report.rule().equals("paid"));
  }

  @Test
  void matchesThatCannotCountABusyActorsStepsDoNotUseUpTheBudget() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.east.start("Truck", 7);
    scene.west.becomes(Status.SILENT);
    scene.pass(ofSeconds(8));
    for (int nth = 0; nth < 40; nth++) {
      dock.wakes().sends(new Release(7));
    }
    for (int round = 0; round < 100; round++) {
      for (int step = 0; step < 15; step++) {
        truck.wakes();
      }
      dock.wakes().sends(new Release(sharingAPartitionWith7(round)));
      scene.pass(ofMillis(100));
    }

    assertThat(scene.counts("confirmed").unchecked()).isGreaterThan(40);
    assertThat(scene.gaps()).noneMatch(gap -> gap.reason().contains("budget"));
  }

  @Test
  void whenStateMemoryRunsOutEachViolationHasAReportOrAGap() throws RuleException {
    Scene scene = new Scene(withStateLongs(30_000), CONFIRMED);
    Entity dock = scene.east.start("Dock", 1);
    List<Instant> released = new ArrayList<>();
    for (int shipment = 0; shipment < 10_000; shipment++) {
      dock.wakes().sends(new Release(shipment));
      released.add(scene.now());
      scene.pass(ofMillis(shipment % 100 == 0 ? 100 : 0));
    }
    scene.pass(ofHours(2));

    List<Object> reported = shipments(scene.reports());
    assertThat(reported).isNotEmpty().hasSizeLessThan(released.size());
    assertThat(scene.gaps()).anyMatch(gap -> gap.reason().contains("room"));
    for (long shipment = 0; shipment < released.size(); shipment++) {
      Instant at = released.get((int) shipment);
      assertThat(scene.isUnderGap("confirmed", shipment, at) || reported.contains(shipment))
          .as("shipment %d", shipment)
          .isTrue();
    }
  }

  @Test
  void anAckThatThereWasNoRoomForCausesNoFalseReport() throws RuleException {
    Scene scene = new Scene(withStateLongs(30_000), PAID);
    Entity dock = scene.east.start("Dock", 1);
    List<Sent> acks = new ArrayList<>();
    for (int shipment = 0; shipment < 10_000; shipment++) {
      acks.add(scene.west.start("Payment", shipment).wakes().sends(new Ack(shipment)));
    }
    scene.pass(ofSeconds(2));
    acks.forEach(ack -> dock.receives(ack).sends(new Release(((Ack) ack.message()).shipment())));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.gaps()).anyMatch(gap -> gap.reason().contains("room"));
  }

  @Test
  void aRareSearchAgainstTheClocksIsFinished() throws RuleException {
    Scene scene = new Scene(PAID);
    Scene.Node job = scene.join("job");
    job.start("Batch", 1);
    Entity relay = scene.east.start("Relay", 1);
    Entity echo = scene.west.start("Echo", 1);
    Entity dock = scene.east.start("Dock", 1);
    Entity payment = scene.west.start("Payment", 7);
    scene.pass(ofSeconds(2));
    IntStream.range(0, 2_000).forEach(step -> relay.wakes());
    dock.receives(relay.sends("go")).sends(new Release(7));
    echo.receives(payment.wakes().sends(new Ack(7)));
    IntStream.range(0, 2_000).forEach(step -> echo.wakes());
    scene.west.statesClockError(ofMillis(10));
    // An exit may hide an entity's stop, and so a fall of the clock.
    job.exits();
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps()).isEmpty();
    assertThat(shipments(scene.reports())).containsExactly(7L);
  }

  @Test
  void aSearchOverItsBudgetSaysSoInItsGap() throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.searchBudget = 50;
    Scene scene = new Scene(config, PAID);
    Sent ack = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    scene.east.start("Dock", 1).receives(passedOn(scene, ack, 2_000)).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.gaps())
        .singleElement()
        .matches(gap -> gap.reason().matches("the search .* over its budget"));
  }

  @Test
  void aPathTooLongToShowLeavesAChainThatSaysItIsIncomplete() throws RuleException {
    Scene scene = new Scene(CONFIRMED.replace("5 steps or 1h", "1s"));
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.east.start("Truck", 7).receives(passedOn(scene, release, 5_000));
    scene.pass(ofSeconds(3));

    assertThat(scene.reports()).singleElement().matches(report -> !report.complete());
  }

  @Test
  void aHeavyFloodGetsItsFirstReportsAndThenOnlyItsGap() throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.chainEventsPerSecond = 15_000;
    Scene scene = new Scene(config, PAID);
    Entity dock = scene.east.start("Dock", 1);
    int reportsAtFirst = 0;
    Instant last = scene.now();
    for (int shipment = 1; shipment <= 30_000; shipment++) {
      dock.wakes().sends(new Release(shipment));
      last = scene.now();
      if (shipment % 1_000 == 0) {
        scene.pass(ofMillis(100));
      }
      reportsAtFirst = shipment == 10_000 ? scene.reports().size() : reportsAtFirst;
    }
    scene.pass(ofSeconds(1));

    assertThat(reportsAtFirst).isBetween(700, 1_000);
    assertThat(scene.reports()).hasSizeLessThan(reportsAtFirst + 50);
    assertThat(scene.isUnderGap("paid", 30_000, last)).isTrue();
  }

  private static Sent passedOn(Scene scene, Sent first, int hops) {
    Sent passed = first;
    for (int hop = 0; hop < hops; hop++) {
      passed = scene.west.start("Relay", hop).receives(passed).sends("on");
    }
    return passed;
  }

  private static long sharingAPartitionWith7(int nth) {
    int partition = Keys.partition("confirmed", List.of(7L));
    return LongStream.iterate(8, id -> id + 1)
        .filter(id -> Keys.partition("confirmed", List.of(id)) == partition)
        .skip(nth)
        .findFirst()
        .orElseThrow();
  }

  private static EngineConfig withStateLongs(long limit) {
    AtomicLong used = new AtomicLong();
    var config = new EngineConfig(256 << 20);
    config.stateMemory = longs -> used.addAndGet(longs) > limit ? null : LongBuffer.allocate(longs);
    return config;
  }

  @Test
  void aForbiddenOrderWhosePathCostsTooMuchIsNotSaidToHaveExpired() throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.searchBudget = 1;
    Scene scene = new Scene(config, Freight.PAID.replace("must be", "must not be"));
    Scene.Sent ack = scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    Scene.Entity dock = scene.east.start("Dock", 1).receives(ack);
    scene.pass(ofSeconds(1));
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps())
        .singleElement()
        .matches(gap -> gap.reason().contains("ran over its budget"));
  }
}
