package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.Topic;
import io.causeline.monitor.sim.SimDisk;
import io.causeline.report.Gap;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three monitors die while a newcomer with an empty disk is still fetching their checkpoints. */
class TakeoverTest {
  private final World world = new World(1);
  private final SimMonitor newcomer = world.monitors.get(0);
  private final List<SimMonitor> keepers = world.monitors.subList(1, 4);

  @BeforeEach
  void beginTheTakeover() {
    world.monitors.forEach(SimMonitor::start);
    world.addAgent();
    world.timeline.every(
        60 * MILLI,
        () -> {
          world.workload.book();
          return true;
        });
    pass(15 * SECOND);
    newcomer.kill();
    newcomer.disk = new SimDisk();
    pass(15 * SECOND);
    world.lostTopics.add(Topic.CHAIN_PART);
    newcomer.start();
    for (int turn = 0; turn < 1_000 && awaitedByNewcomer() == 0; turn++) {
      pass(20 * MILLI);
    }
    assertThat(awaitedByNewcomer()).isNotZero();
  }

  @AfterEach
  void close() {
    world.ledger.close();
  }

  @ParameterizedTest(name = "they die after {0} s, and take {1} s to read their disks")
  @CsvSource({"0, 1", "0, 5", "4, 0", "4, 1"})
  void noPartitionStartsEmptyIfTheyReturnWithTheirDisks(long dieAfter, long reading) {
    pass(dieAfter * SECOND);
    restartKeepers();
    pass(reading * SECOND);
    keepers.forEach(it -> it.checkpointsHang = false);
    pass(30 * SECOND);

    assertThat(world.ledger.gaps.values()).noneMatch(TakeoverTest::isOfLostPast);
    assertThatCheckingIsUpToDate();
  }

  @Test
  void checkingGoesOnIfTheOnlyOneWithADiskNeverReadsIt() {
    restartKeepers();
    for (SimMonitor wiped : keepers.subList(1, 3)) {
      wiped.disk = new SimDisk();
      wiped.checkpointsHang = false;
      wiped.kill();
      wiped.start();
    }
    pass(80 * SECOND);

    assertThat(world.ledger.gaps.values()).anyMatch(TakeoverTest::isOfLostPast);
    assertThatCheckingIsUpToDate();
  }

  private void restartKeepers() {
    keepers.forEach(SimMonitor::kill);
    pass(5 * SECOND);
    world.lostTopics.clear();
    for (SimMonitor keeper : keepers) {
      keeper.checkpointsHang = true;
      keeper.start();
    }
    while (world.ledger.leader() == null) {
      pass(20 * MILLI);
    }
  }

  private static boolean isOfLostPast(Gap gap) {
    return gap.reason().contains("no monitor had kept") || gap.reason().contains("not kept by any");
  }

  private void assertThatCheckingIsUpToDate() {
    assertThat(world.ledger.view().overallCheckedThrough())
        .isGreaterThan(world.timeline.now() - 3 * SECOND);
  }

  private long awaitedByNewcomer() {
    return Objects.requireNonNull(newcomer.process).stages.standing().judging().awaited();
  }

  private void pass(long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }
}
