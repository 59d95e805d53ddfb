package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Cause;
import io.causeline.report.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backlog's time is given up only if no log has room for it. */
class ShortLogTest {
  @ParameterizedTest(name = "{0} logs of {1} KB are shorter than the backlog")
  @CsvSource({
    "2, 8, 60, false",
    "3, 8, 60, false",
    "3, 32, 60, false",
    "4, 32, 100000, false",
    "5, 32, 100000, true",
    "5, 8, 60, true"
  })
  void timeIsSkippedOnlyIfNoLogHasRoomForIt(
      int shortLogs, int kilobytes, int pieces, boolean skips) {
    playBacklog(1, shortLogs, kilobytes, pieces, skips);
  }

  /** About every second seed fails. */
  @Test
  @ExpectedToFail(value = "rescue-leaves-a-chain", withExceptions = AssertionError.class)
  void norIsAChainLostIfFourLogsIndexOnlyFiveSeconds() {
    for (int seed = 1; seed <= 12; seed++) {
      playBacklog(seed, 4, 32, 60, false);
    }
  }

  private static void playBacklog(
      int seed, int shortLogs, int kilobytes, int pieces, boolean skips) {
    var world = new World(seed);
    try (SimLedger unused = world.ledger) {
      for (int at = 0; at < world.monitors.size(); at++) {
        world.logPieces = at < shortLogs ? pieces : 100_000;
        world.logBytes = at < shortLogs ? kilobytes << 10 : 16 << 20;
        world.monitors.get(at).start();
      }
      world.addAgent();
      world.addAgent();
      world.timeline.every(
          200 * MILLI,
          () -> {
            world.workload.book();
            return true;
          });
      pass(world, 10 * SECOND);
      world.monitors.forEach(it -> it.microsPerSlice = 800 * MILLI);
      pass(world, 25 * SECOND);
      world.monitors.forEach(SimMonitor::recoverSpeed);
      pass(world, 10 * SECOND);

      assertThat(world.ledger.gaps.values().stream().anyMatch(it -> it.cause() == Cause.SKIPPED))
          .isEqualTo(skips);
      if (skips) {
        assertThat(world.oracle.unreported())
            .hasSizeGreaterThan((int) world.oracle.violations / 10);
      } else {
        assertThat(world.oracle.unreported()).isEmpty();
        assertThat(world.ledger.reports.values()).allMatch(Report::complete);
      }
      assertThat(world.ledger.view().overallCheckedThrough())
          .isGreaterThan(world.timeline.now() - 3 * SECOND);
    }
  }

  /** Each violation of `paid` needs a search, which reaches up to 9 s back. */
  @Test
  void searchesReachAsFarAsTheLongestOfASlicesLogs() {
    var world = new World(1);
    world.archives = false;
    try (SimLedger unused = world.ledger) {
      for (int at = 0; at < world.monitors.size(); at++) {
        world.logPieces = at < 2 ? 30 : 100_000;
        world.monitors.get(at).start();
      }
      world.addAgent();
      world.addAgent();
      pass(world, 5 * SECOND);
      world.timeline.every(
          20 * MILLI,
          () -> {
            world.workload.book();
            return true;
          });
      pass(world, 25 * SECOND);

      assertThat(world.ledger.view().counts())
          .hasEntrySatisfying("paid", it -> assertThat(it.unchecked()).isZero());
      assertThat(world.ledger.reports.values())
          .filteredOn(report -> report.rule().equals("paid"))
          .hasSizeGreaterThan(50)
          .allMatch(Report::complete);
    }
  }

  @Test
  void aBacklogThatOutgrowsEveryIndexIsCheckedInFull() {
    var world = new World(1);
    try (SimLedger unused = world.ledger) {
      world.logPieces = 400;
      world.monitors.forEach(SimMonitor::start);
      world.addAgent();
      world.addAgent();
      world.timeline.every(
          200 * MILLI,
          () -> {
            world.workload.book();
            return true;
          });
      pass(world, 10 * SECOND);
      world.monitors.forEach(it -> it.microsPerSlice = 800 * MILLI);
      pass(world, 70 * SECOND);
      world.monitors.get(0).kill();
      world.monitors.get(1).kill();
      pass(world, 3 * SECOND);
      world.monitors.get(0).start();
      world.monitors.forEach(SimMonitor::recoverSpeed);
      pass(world, 20 * SECOND);

      assertThat(world.ledger.gaps.values()).allMatch(gap -> gap.cause() == Cause.BEHIND);
      assertThat(world.oracle.unreported()).isEmpty();
      assertThat(world.ledger.reports.values()).isNotEmpty().allMatch(Report::complete);
      assertThat(world.ledger.view().overallCheckedThrough())
          .isGreaterThan(world.timeline.now() - 3 * SECOND);
    }
  }

  private static void pass(World world, long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }
}
