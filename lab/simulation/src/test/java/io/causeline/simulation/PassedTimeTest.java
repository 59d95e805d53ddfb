package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.sim.Dice;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Edits of the rules during silences, overloads, takeovers and outages. Replays and late passes
 * then go through old time, and the oracle fails a gap over a trigger that had none.
 */
class PassedTimeTest {
  /** These two once failed. {@code -DpassedSeeds=N} runs more. */
  static LongStream seeds() {
    return LongStream.concat(
        LongStream.of(1, 35), LongStream.range(0, Long.getLong("passedSeeds", 0)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void timeThatHasReadAsHealthyStaysSo(long seed) {
    assertThat(play(seed).violations).isPositive();
  }

  /** The open find K4-repeated. */
  @Test
  @ExpectedToFail(value = "K4-repeated", withExceptions = AssertionError.class)
  void aLatePassStatesNoNewGapForOldTime() {
    assertThat(play(11).repeatedGaps).isZero();
  }

  private static Oracle play(long seed) {
    var world = new World(seed);
    var faults = new Faults(world);
    try (SimLedger unused = world.ledger) {
      world.monitors.forEach(SimMonitor::start);
      for (int i = 0; i < 3; i++) {
        world.addAgent().spoolBatches = 10_000;
      }
      world.timeline.every(
          200 * MILLI,
          () -> {
            world.workload.book();
            return true;
          });
      pass(world, 10 * SECOND);
      for (int round = 0; round < 3; round++) {
        strike(world, faults);
      }
      pass(world, 30 * SECOND);
      return world.oracle;
    } catch (AssertionError failure) {
      String at = Timeline.show(world.timeline.now());
      throw new AssertionError(
          "%s%n%s: %s".formatted(String.join("\n", faults.story), at, failure), failure);
    }
  }

  private static void strike(World world, Faults faults) {
    Dice dice = world.faultDice;
    if (dice.chance(0.7)) {
      faults.strikeNode(dice.between(6 * SECOND, 40 * SECOND));
    }
    for (int edit = 0; edit < 3; edit++) {
      world.timeline.after(dice.between(0, 30 * SECOND), faults::editRules);
    }
    pass(world, dice.between(0, 15 * SECOND));
    long lasting = dice.between(SECOND, 25 * SECOND);
    switch (dice.below(5)) {
      case 0 -> faults.stallEngines(lasting);
      case 1 -> faults.overload(lasting);
      case 2 -> faults.losePower(lasting);
      default -> faults.strikeMonitors(1 + dice.below(2), lasting);
    }
    pass(world, lasting + dice.between(5 * SECOND, 15 * SECOND));
  }

  private static void pass(World world, long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }
}
