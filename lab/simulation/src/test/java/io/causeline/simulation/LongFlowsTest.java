package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.sim.Dice;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.wire.Keys;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Matches that stay open while nodes die, and starved monitors skip and check late in turn. */
class LongFlowsTest {
  @ParameterizedTest(name = "after a {0}")
  @CsvSource({"backlog,22", "silence,14"})
  void matchesThatALatePassOpenedKeepAGapIfItsOwnerDies(String fault, int seconds) {
    var world = new World(1);
    try (SimLedger unused = world.ledger) {
      start(world, 3, false);
      if (fault.equals("backlog")) {
        new Faults(world).burst(seconds * SECOND);
      } else {
        cutOff(world, world.agents.get(0), seconds * SECOND);
      }
      passUntil(
          world,
          () ->
              world.ledger.gaps.values().stream().anyMatch(gap -> isOfLack(gap) && isChecked(gap)));
      world.monitors.subList(0, 2).forEach(SimMonitor::kill);
      // The new owners keep up with the present, but have little time for late checking.
      world.monitors.forEach(it -> it.microsPerLinkedMessage = 25_000);
      pass(world, 10 * SECOND);
      world.monitors.forEach(it -> it.microsPerLinkedMessage = 0);
      pass(world, 15 * SECOND);

      assertAllChecked(world);
    }
  }

  @Test
  void matchesThatALatePassOpenedKeepAGapIfTheLeaderHasNotHeardOfThem() {
    var world = new World(1);
    try (SimLedger unused = world.ledger) {
      start(world, 3, false);
      cutOff(world, world.agents.get(0), 14 * SECOND);
      pass(world, 15_500 * MILLI);
      world.ledger.holdsFindings = true;
      pass(world, 4 * SECOND);
      world.monitors.forEach(it -> it.keysStandStill = true);
      pass(world, 9 * SECOND);
      world.ledger.holdsFindings = false;
      pass(world, 8 * SECOND);
      world.monitors.forEach(it -> it.keysStandStill = false);
      pass(world, 20 * SECOND);

      assertAllChecked(world);
    }
  }

  private static void assertAllChecked(World world) {
    assertThat(world.ledger.gaps.values())
        .filteredOn(LongFlowsTest::isOfLack)
        .allMatch(LongFlowsTest::isChecked);
  }

  private static boolean isOfLack(Gap gap) {
    return gap.cause() == Cause.BEHIND || gap.cause() == Cause.NODE_SILENT;
  }

  private static boolean isChecked(Gap gap) {
    return gap.checkedLate().size()
        == (gap.keyRanges() == null ? Keys.PARTITIONS : gap.keyRanges().size());
  }

  /** {@code -DlongSeeds=N} runs more. */
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("longSeeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noViolationIsMissed(long seed) {
    var world = new World(seed);
    try (SimLedger unused = world.ledger) {
      play(world, new Faults(world));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norIsOneWhenFaultsOverlap(long seed) {
    Churn.run(seed);
  }

  private static void start(World world, int nodes, boolean disksAreShort) {
    world.workload.hasLongFlows = true;
    world.monitors.forEach(it -> it.disk.isShort = disksAreShort);
    world.monitors.forEach(SimMonitor::start);
    for (int i = 0; i < nodes; i++) {
      world.addAgent();
    }
    world.timeline.every(
        300 * MILLI,
        () -> {
          world.workload.book();
          return true;
        });
    pass(world, 8 * SECOND);
  }

  private static void play(World world, Faults faults) {
    Dice dice = world.faultDice;
    start(world, 6, dice.chance(0.3));
    for (SimAgent victim : world.agents.subList(0, dice.below(4))) {
      world.timeline.after(dice.between(0, 60 * SECOND), () -> strike(world, victim));
    }
    for (int round = 0; round < 5; round++) {
      long lasting = dice.between(SECOND, 14 * SECOND);
      starve(world, faults, lasting);
      pass(world, lasting + dice.between(0, 10 * SECOND));
    }
    pass(world, 30 * SECOND);
    assertThat(world.oracle.violations).isPositive();
  }

  private static void strike(World world, SimAgent victim) {
    long lasting = world.faultDice.between(6 * SECOND, 25 * SECOND);
    if (world.faultDice.chance(0.6)) {
      victim.kill();
      world.addAgent();
      world.timeline.after(lasting, () -> world.ledger.declareGone(victim.name));
    } else {
      cutOff(world, victim, lasting);
    }
  }

  private static void cutOff(World world, SimAgent victim, long lasting) {
    victim.cutOff = true;
    world.timeline.after(lasting, () -> victim.cutOff = false);
  }

  private static void passUntil(World world, BooleanSupplier condition) {
    long giveUp = world.timeline.now() + 60 * SECOND;
    while (!condition.getAsBoolean()) {
      assertThat(world.timeline.now()).isLessThan(giveUp);
      pass(world, 10 * MILLI);
    }
  }

  private static void starve(World world, Faults faults, long lasting) {
    Dice dice = world.faultDice;
    switch (dice.below(6)) {
      case 0 -> faults.stallEngines(lasting);
      case 1 -> faults.overload(lasting);
      case 2 -> faults.burst(lasting);
      case 3 -> faults.strikeMonitors(1 + dice.below(2), lasting);
      case 4 -> {
        faults.story.add(Timeline.show(world.timeline.now()) + ": findings wait " + lasting);
        world.ledger.holdsFindings = true;
        world.timeline.after(lasting, () -> world.ledger.holdsFindings = false);
      }
      default -> {
        faults.story.add(Timeline.show(world.timeline.now()) + ": keys stand still " + lasting);
        for (SimMonitor monitor : world.monitors) {
          monitor.keysStandStill = dice.chance(0.7);
          world.timeline.after(dice.between(0, lasting), () -> monitor.keysStandStill = false);
        }
      }
    }
  }

  private static void pass(World world, long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }
}
