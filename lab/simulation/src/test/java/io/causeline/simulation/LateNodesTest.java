package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Incident;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Checking waits for a node whose records are late, for as long as reports can still be in time.
 */
class LateNodesTest {
  private final World world = new World(3);

  @BeforeEach
  void start() {
    world.monitors.forEach(SimMonitor::start);
    for (int node = 0; node < 3; node++) {
      world.addAgent();
    }
    world.timeline.every(
        60 * MILLI,
        () -> {
          world.workload.book();
          return true;
        });
    pass(12 * SECOND);
  }

  @AfterEach
  void close() {
    world.ledger.close();
  }

  @Test
  void aFleetInWhichSomeNodeIsAlwaysLateHasNoGap() {
    for (int turn = 0; turn < 8; turn++) {
      world.agents.get(turn % 3).holdBatchesFor(7 * SECOND);
      pass(3 * SECOND);
    }
    pass(8 * SECOND);

    assertThat(world.ledger.gaps).isEmpty();
    assertThat(world.oracle.longestWait).isBetween(6 * SECOND, 8_500 * MILLI);
  }

  @Test
  void aNodeThatIsEightSecondsLateLeavesNoTriggerUnderAGap() {
    world.agents.get(0).holdBatchesFor(8 * SECOND);
    pass(7 * SECOND);
    assertThat(world.ledger.roster()).filteredOn(NodeState::isLate).hasSize(1);
    pass(6 * SECOND);

    assertThat(world.ledger.roster()).noneMatch(NodeState::isLate);
    assertThat(world.ledger.gaps.values()).allMatch(gap -> gap.from().equals(gap.to()));
    assertThat(world.oracle.longestWait).isLessThan(9_500 * MILLI);
  }

  @Test
  void theWaitsForOneNodeAfterAnotherAreOneIncident() {
    for (int node = 0; node < 3; node++) {
      world.agents.get(node).holdBatchesFor(8_200 * MILLI);
      pass(11 * SECOND);
    }

    assertThat(world.ledger.gaps.values()).hasSizeGreaterThan(4).allMatch(Gap::isWithdrawn);
    assertThat(Incident.of(world.ledger.gaps.values())).hasSize(1);
  }

  @Test
  void aDeadNodeIsOneIncidentAndMakesNoReportLate() {
    world.agents.get(0).kill();
    pass(20 * SECOND);

    assertThat(world.ledger.reports.values())
        .isNotEmpty()
        .allMatch(it -> it.settledAt().plusSeconds(10).isAfter(it.acknowledgedAt()));
    assertThat(world.ledger.gaps.values())
        .filteredOn(gap -> gap.cause() == Cause.BEHIND)
        .allMatch(gap -> gap.from().equals(gap.to()));
    assertThat(Incident.of(world.ledger.gaps.values()))
        .singleElement()
        .matches(it -> it.head().reason().equals("node-0 fell silent"));
  }

  @Test
  void anUnrelatedJvmsDeathPutsNoRuleUnderTheOverdueGap() {
    addBystander().killProcess();
    pass(15 * SECOND);

    assertThat(world.ledger.gaps.values())
        .isNotEmpty()
        .noneMatch(gap -> gap.cause() == Cause.BEHIND);
    assertThat(world.oracle.longestLag).isLessThan(7_500 * MILLI);
  }

  @Test
  @ExpectedToFail(value = "unrelated-machine-lost", withExceptions = AssertionError.class)
  void norDoesTheLossOfItsMachineDelayAnyRule() {
    addBystander().kill();
    pass(15 * SECOND);

    assertThat(world.oracle.longestLag).isLessThan(5 * SECOND);
  }

  @Test
  void anUnrelatedJvmThatIsOnlyLateIsWaitedFor() {
    addBystander().holdBatchesFor(7 * SECOND);
    pass(12 * SECOND);

    assertThat(world.ledger.gaps).isEmpty();
  }

  @Test
  void soIsAKilledOneThatHadPeersForItsSpoolMayBeFound() {
    SimAgent related = addBystander();
    related.recorder().associated(1);
    pass(SECOND);
    related.killProcess();
    pass(8 * SECOND);

    assertThat(world.ledger.roster()).allMatch(node -> node.status() == NodeState.Status.LIVE);
  }

  private SimAgent addBystander() {
    SimAgent bystander = world.addAgent();
    bystander.isBystander = true;
    pass(6 * SECOND);
    return bystander;
  }

  @Test
  void aSlowLinkDoesNotKeepAllLateOnceAnOverloadIsOver() {
    world.monitors.forEach(it -> it.microsPerSlice = 400 * MILLI);
    pass(17 * SECOND);
    world.agents.get(0).microsPerBatch = 200 * MILLI;
    pass(25 * SECOND);
    world.monitors.forEach(SimMonitor::recoverSpeed);
    pass(20 * SECOND);

    assertThat(world.ledger.view().overallCheckedThrough())
        .isGreaterThan(world.timeline.now() - 3 * SECOND);
  }

  @Test
  void aNodeThatJoinsDuringABacklogKeepsNoGapForThat() {
    world.monitors.forEach(it -> it.microsPerSlice = 900 * MILLI);
    pass(10 * SECOND);
    world.addAgent();
    pass(20 * SECOND);

    assertThat(world.ledger.gaps.values()).map(Gap::cause).containsOnly(Cause.BEHIND);
  }

  @Test
  @ExpectedToFail(value = "edit-in-a-backlog", withExceptions = AssertionError.class)
  void norDoesARuleThatIsEditedDuringOne() {
    world.ledger.applyRules(1);
    pass(5 * SECOND);
    world.monitors.forEach(it -> it.keysStandStill = true);
    pass(2 * SECOND);
    long unread = world.timeline.now();
    pass(8 * SECOND);
    world.ledger.applyRules(2);
    pass(SECOND);
    world.monitors.forEach(it -> it.keysStandStill = false);
    pass(15 * SECOND);

    assertThat(world.ledger.gaps.values())
        .filteredOn(gap -> gap.cause() != Cause.BEHIND)
        .noneMatch(gap -> Oracle.spans(gap, unread));
  }

  @Test
  void theWaitEndsOnceTheNodeIsDeclaredGone() {
    world.agents.get(0).kill();
    pass(5_500 * MILLI);
    world.ledger.declareGone("node-0");
    pass(4 * SECOND);

    assertThat(world.oracle.longestLag).isLessThan(7_500 * MILLI);
    assertThat(Incident.of(world.ledger.gaps.values()))
        .noneMatch(Incident::isOpen)
        .map(it -> it.head().reason())
        .containsExactly("node-0 fell silent");
  }

  @ParameterizedTest(name = "at second {0} of the wait")
  @ValueSource(doubles = {4.5, 7, 8.2})
  void theLeadersDeathDuringTheWaitMakesNoAnswerLate(double second) {
    long diedAt = world.timeline.now();
    world.agents.get(0).kill();
    pass((long) (second * SECOND));
    Objects.requireNonNull(world.ledger.leader()).kill();
    world.ledger.electNoSoonerThan(5 * SECOND);
    pass(20 * SECOND);

    assertThat(world.oracle.longestWait).isLessThan(10 * SECOND);
    assertThat(world.oracle.longestLag).isLessThan(10 * SECOND);
    assertThat(world.oracle.shownUnstored).isNotEmpty().isSubsetOf(world.ledger.gaps.keySet());
    assertThat(world.ledger.gaps.values())
        .filteredOn(gap -> gap.cause() == Cause.BEHIND)
        .map(Gap::to)
        .allMatch(to -> Times.micros(to) < diedAt + 6 * SECOND);
  }

  private void pass(long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }
}
