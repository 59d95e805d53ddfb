package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.sim.Dice;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.wire.Keys;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults that keep late checking from finishing. The oracle fails a violation that has no report if
 * all its gaps say that late checking left nothing. The simulated log keeps 30 s, and more only if
 * a disk is not short.
 */
class CheckedLateTest {
  @Test
  void aSilenceThatOutlastsTheLogIsNeverCalledChecked() {
    play(
        1,
        world -> {
          cutOff(world, 0, 100 * SECOND);
          pass(world, 125 * SECOND);
          assertThat(world.ledger.gaps.values())
              .filteredOn(Gap::isOfDeclaredLoss)
              .isNotEmpty()
              .allMatch(gap -> gap.checkedLate().isEmpty());
        });
  }

  @ParameterizedTest(name = "meanwhile {0} monitors restart")
  @ValueSource(ints = {0, 2})
  void aSilenceThatIsOlderThanTheLogsAgeIsCheckedWhole(int restarted) {
    play(
        1,
        world -> {
          world.monitors.forEach(it -> it.disk.isShort = false);
          cutOff(world, 0, 70 * SECOND);
          pass(world, 50 * SECOND);
          world.monitors.subList(0, restarted).forEach(SimMonitor::kill);
          pass(world, 3 * SECOND);
          world.monitors.subList(0, restarted).forEach(SimMonitor::start);
          pass(world, 57 * SECOND);
          assertThat(world.ledger.view().counts().values()).allMatch(it -> it.unchecked() == 0);
        });
  }

  @Test
  void ofASilenceThatOutgrowsTheLogItsLastPartIsChecked() {
    assertLastPartIsChecked(false);
  }

  /** admitted-33-moved. */
  @Test
  void thatLastPartIsAlsoCheckedAfterARestart() {
    assertLastPartIsChecked(true);
  }

  private static void assertLastPartIsChecked(boolean restarts) {
    play(
        1,
        world -> {
          cutOff(world, 0, 50 * SECOND);
          pass(world, 44 * SECOND);
          if (restarts) {
            world.monitors.forEach(SimMonitor::kill);
            world.monitors.forEach(SimMonitor::start);
          }
          pass(world, 6 * SECOND);
          long returnedAt = world.timeline.now();
          Set<String> before = Set.copyOf(world.ledger.reports.keySet());
          pass(world, 20 * SECOND);
          assertThat(world.ledger.reports.values())
              .filteredOn(report -> !before.contains(report.id()))
              .anyMatch(report -> Times.micros(report.settledAt()) < returnedAt - 15 * SECOND);
        });
  }

  @Test
  void anOutageThatOutlastsTheLogIsCheckedLate() {
    play(1, world -> assertAllCheckedAfterOutage(world, 50));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30})
  void whatNoDiskHasAfterAnOutageComesFromTheSpools(int seconds) {
    play(
        1,
        world -> {
          List<Runnable> losses =
              world.monitors.subList(0, 4).stream().map(it -> it.disk.stopSyncing()).toList();
          pass(world, 23 * SECOND);
          losses.forEach(Runnable::run);
          assertAllCheckedAfterOutage(world, seconds);
        });
  }

  @ParameterizedTest
  @CsvSource({"5,60", "2,150"})
  void aBacklogThatIsLargerThanTheLogsMemoryWaitsForTheDisks(long seed, int seconds) {
    play(
        seed,
        world -> {
          world.monitors.subList(0, 4).forEach(it -> it.disk.list().forEach(it.disk::delete));
          assertAllCheckedAfterOutage(world, seconds);
        });
  }

  @Test
  void checkpointsThatNoDiskTakesAreHandedOverFromTheHeap() {
    play(
        1,
        world -> {
          world.monitors.subList(1, 5).forEach(it -> it.disk.refusesChains = true);
          pass(world, 150 * SECOND);
          world.monitors.get(4).kill();
          pass(world, 30 * SECOND);
          assertThat(world.ledger.gaps).isEmpty();
        });
  }

  private static void assertAllCheckedAfterOutage(World world, int seconds) {
    long began = world.timeline.now();
    world.monitors.forEach(SimMonitor::kill);
    pass(world, seconds * SECOND);
    world.monitors.forEach(SimMonitor::start);
    pass(world, 40 * SECOND);

    assertThat(world.ledger.gaps.values())
        .map(Gap::reason)
        .noneMatch(reason -> reason.contains("did not arrive"));
    assertThat(world.ledger.reports.values())
        .filteredOn(report -> Times.micros(report.settledAt()) > began + 5 * SECOND)
        .anyMatch(report -> Times.micros(report.settledAt()) < began + 10 * SECOND);
    assertThat(world.ledger.view().counts().values()).allMatch(counts -> counts.unchecked() == 0);
  }

  @Test
  void aTakeoverDoesNotCallTheTriggersBesideALostNodeChecked() {
    play(
        1,
        world -> {
          world.agents.get(0).cutOff = true;
          pass(world, 12 * SECOND);
          world.monitors.get(3).kill();
          pass(world, 20 * SECOND);
          assertThat(world.ledger.gaps.values())
              // The wait for the node has left no trigger under its own gap.
              .filteredOn(gap -> gap.cause() != Cause.BEHIND || !gap.from().equals(gap.to()))
              .anyMatch(gap -> gap.keys() != null)
              .allMatch(gap -> gap.checkedLate().isEmpty());
        });
  }

  /** page-43. Each monitor states its own keys of one gap, and so knows only a part of its time. */
  @Test
  void afterALongSilenceEveryKeysGapSaysThatItWasChecked() {
    play(
        1,
        world -> {
          cutOff(world, 0, 30 * SECOND);
          pass(world, 40 * SECOND);
          assertThat(world.oracle.uncheckedShare(0, world.timeline.now())).isPositive();
          assertThat(world.oracle.neverCheckedShare(0, world.timeline.now())).isZero();
        });
  }

  @Test
  void aGapThatASlowMonitorWidensIsCalledCheckedAgain() {
    play(
        1,
        world -> {
          cutOff(world, 0, 11 * SECOND);
          pass(world, 11 * SECOND);
          world.monitors.get(3).keysStandStill = true;
          pass(world, 1_500 * MILLI);
          world.monitors.get(3).keysStandStill = false;
          pass(world, 20 * SECOND);
          assertThat(world.ledger.gaps.values())
              .filteredOn(Gap::isOfDeclaredLoss)
              .singleElement()
              .matches(gap -> gap.checkedLate().size() == Keys.PARTITIONS);
        });
  }

  /** {@code -DlateSeeds=N} runs more. */
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("lateSeeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void silencesStallsAndTakeoversInAnyOrder(long seed) {
    playSilencesStallsAndTakeovers(seed, true);
    playSilencesStallsAndTakeovers(seed, false);
  }

  private static void playSilencesStallsAndTakeovers(long seed, boolean disksAreShort) {
    play(
        seed,
        world -> {
          world.monitors.forEach(it -> it.disk.isShort = disksAreShort);
          Dice dice = world.faultDice;
          var faults = new Faults(world);
          for (int node = 0; node < 2; node++) {
            int victim = node;
            long lasting = dice.between(6 * SECOND, (dice.chance(0.5) ? 20 : 70) * SECOND);
            world.timeline.after(
                dice.between(0, 25 * SECOND), () -> cutOff(world, victim, lasting));
          }
          for (int round = 0; round < 4; round++) {
            long lasting = dice.between(SECOND, 12 * SECOND);
            switch (dice.below(4)) {
              case 0 -> faults.stallEngines(lasting);
              case 1 -> faults.overload(lasting);
              default -> faults.strikeMonitors(1 + dice.below(2), lasting);
            }
            pass(world, lasting + dice.between(8 * SECOND, 20 * SECOND));
          }
          pass(world, 25 * SECOND);
          assertThat(world.oracle.violations).isPositive();
        });
  }

  private static void play(long seed, Consumer<World> faults) {
    var world = new World(seed);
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
      pass(world, 20 * SECOND);
      faults.accept(world);
    }
  }

  private static void cutOff(World world, int node, long lasting) {
    world.agents.get(node).cutOff = true;
    world.timeline.after(lasting, () -> world.agents.get(node).cutOff = false);
  }

  private static void pass(World world, long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }
}
