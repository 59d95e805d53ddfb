package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Cause;
import io.causeline.report.NodeState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Monitors that are far behind give up nobody whom they do not need yet, and that may be sound. */
class OwnLatenessTest {
  private final World world = new World(4);
  private final Set<Integer> everBlamed = new HashSet<>();
  private final Set<List<String>> everWorking = new HashSet<>();

  @BeforeEach
  void fallBehind() {
    world.monitors.forEach(SimMonitor::start);
    world.addAgent();
    world.addAgent();
    pass(12 * SECOND);
    world.timeline.every(
        60 * MILLI,
        () -> {
          world.workload.book();
          world.ledger.roster().stream()
              .filter(node -> node.isLate() || node.status() == NodeState.Status.SILENT)
              .forEach(node -> everBlamed.add(node.id()));
          everWorking.add(world.ledger.view().workers());
          return true;
        });
    judgeASliceIn(500 * MILLI);
    pass(20 * SECOND);
  }

  @AfterEach
  void close() {
    world.ledger.close();
  }

  @Test
  void aConnectedNodeWhoseBatchesWaitIsNotSilent() {
    world.agents.get(0).holdBatchesFor(12 * SECOND);
    pass(15 * SECOND);
    drain();

    assertThat(everBlamed).isEmpty();
    assertThat(world.ledger.gaps.values()).allMatch(gap -> gap.cause() == Cause.BEHIND);
  }

  @Test
  void oneThatStaysMuteIsOnceCheckingWaitsForIt() {
    world.agents.get(0).holdBatchesFor(600 * SECOND);
    pass(15 * SECOND);
    drain();

    assertThat(everBlamed).hasSize(1);
  }

  @Test
  void aDeadNodeIsSilentAsSoonAsEver() {
    world.agents.get(0).killProcess();
    pass(9 * SECOND);

    assertThat(world.ledger.roster()).anyMatch(node -> node.status() == NodeState.Status.SILENT);
  }

  @Test
  void aMonitorThatStandsStillForAMomentKeepsItsPartitions() {
    SimMonitor victim =
        world.monitors.stream().filter(it -> it != world.ledger.leader()).findFirst().orElseThrow();
    victim.pause(true);
    pass(4 * SECOND);
    victim.pause(false);
    pass(5 * SECOND);
    drain();

    assertThat(everWorking).allMatch(workers -> workers.size() == 5);
  }

  @Test
  void oneThatStaysAwayLosesThem() {
    world.monitors.get(0).pause(true);
    pass(15 * SECOND);

    assertThat(world.ledger.view().workers()).hasSize(4);
    drain();
  }

  private void drain() {
    judgeASliceIn(0);
    pass(20 * SECOND);
    assertThat(world.timeline.now() - world.ledger.view().overallCheckedThrough())
        .isLessThan(3 * SECOND);
  }

  private void judgeASliceIn(long micros) {
    world.monitors.forEach(it -> it.microsPerSlice = micros);
  }

  private void pass(long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }
}
