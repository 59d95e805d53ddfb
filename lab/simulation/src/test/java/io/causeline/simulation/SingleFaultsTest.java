package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.checkpoint.CopyCounts;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.Topic;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.wire.Keys;
import io.causeline.wire.LossCause;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that chance would seldom draw, each in a healthy cluster, with the oracle watching. */
class SingleFaultsTest {
  private final World world = new World(1);
  private final Faults faults = new Faults(world);
  private boolean booking = true;

  @BeforeEach
  void start() {
    world.monitors.forEach(SimMonitor::start);
    for (int i = 0; i < 3; i++) {
      world.addAgent();
    }
    world.timeline.every(
        60 * MILLI,
        () -> {
          world.workload.book();
          return booking;
        });
    pass(20 * SECOND);
  }

  @AfterEach
  void close() {
    world.ledger.close();
  }

  @Test
  void theLeadersGapCoversARuleThatEndedWhileNoPartitionTookATurn() {
    world.monitors.forEach(it -> it.keysStandStill = true);
    pass(5 * SECOND);
    world.ledger.clearRules();
    long endedAt = world.timeline.now();
    pass(12 * SECOND);

    assertThat(world.ledger.checkedThrough()).isGreaterThan(endedAt);
    assertThat(world.ledger.gaps.values()).flatMap(Gap::rules).containsAll(Workload.RULE_NAMES);
    assertThat(world.oracle.longestWait).isLessThan(10 * SECOND);
  }

  @Test
  void theLeadersGapCoversDeadlinesThatFallAfterTheLastNodesExit() {
    booking = false;
    world.agents.forEach(SimAgent::exit);
    pass(1_500 * MILLI);
    world.monitors.forEach(it -> it.keysStandStill = true);
    long stalledAt = world.timeline.now();
    pass(15 * SECOND);

    assertThat(world.ledger.checkedThrough()).isGreaterThan(stalledAt);
  }

  @ParameterizedTest(name = "starved: {0}, with an election of {1} ms")
  @CsvSource({"false, 2000", "true, 3500", "true, 5000"})
  void theLeadersDeathUnderOverloadMakesNoAnswerLate(boolean starved, long electionMillis) {
    faults.burst(60 * SECOND);
    pass(4 * SECOND);
    world.monitors.forEach(it -> it.pause(starved));
    pass(500 * MILLI);
    world.monitors.forEach(it -> it.pause(false));
    while (world.timeline.now() - world.ledger.checkedThrough() < 8_400 * MILLI
        && world.ledger.gaps.isEmpty()) {
      pass(10 * MILLI);
    }
    Objects.requireNonNull(world.ledger.leader()).kill();
    world.ledger.electNoSoonerThan(electionMillis * MILLI);
    pass(20 * SECOND);

    assertThat(world.oracle.longestLag).isLessThan(10 * SECOND);
  }

  @ParameterizedTest
  @EnumSource(names = {"FETCH", "FOR_SLICE_OWNER"})
  void copiesAreShortUntilAnEmptyMonitorHasFetchedItsRecords(Topic neededForCopies) {
    assertThat(shortage()).isNull();
    world.lostTopics.add(neededForCopies);
    faults.wipe(world.monitors.subList(0, 1), SECOND);
    pass(40 * SECOND);
    assertThat(shortage()).contains("fetching their copies");

    world.lostTopics.clear();
    pass(30 * SECOND);
    assertThat(shortage()).isNull();
  }

  @ParameterizedTest
  @EnumSource(names = {"FETCH", "FOR_SLICE_OWNER"})
  void theCopiesOfARemovedMonitorAreMadeAgain(Topic neededForCopies) {
    SimMonitor removed = world.monitors.get(4);
    world.lostTopics.add(neededForCopies);
    removed.kill();
    world.ledger.dismiss(removed.name);
    pass(15 * SECOND);
    assertThat(shortage()).contains("fetching their copies");

    world.lostTopics.clear();
    pass(40 * SECOND);
    assertThat(shortage()).isNull();
  }

  @Test
  void aMonitorThatWasPausedFetchesWhatItMissed() {
    world.monitors.get(0).pause(true);
    pass(5 * SECOND);
    world.lostTopics.add(Topic.FETCH);
    world.monitors.get(0).pause(false);
    pass(3 * SECOND);
    assertThat(shortage()).contains("fetching their copies");

    world.lostTopics.clear();
    pass(15 * SECOND);
    assertThat(shortage()).isNull();
  }

  @Test
  void aLeaderThatCannotExchangeRecordsGivesUpTheLeadAndItsShare() {
    SimMonitor leader = Objects.requireNonNull(world.ledger.leader());
    leader.deafToPeers = true;
    pass(20 * SECOND);

    assertThat(world.ledger.view().workers()).hasSize(4).doesNotContain(leader.name);
    assertThat(world.ledger.gaps).isEmpty();
  }

  @Test
  void lostCheckpointsAreALossThoughRetentionHasForgottenTheirNodes() {
    world.agents.forEach(SimAgent::exit);
    pass(5 * SECOND);
    world.ledger.forgetAllNodes();
    faults.wipe(world.monitors, SECOND);
    pass(8 * SECOND);
    long joinedAt = world.timeline.now();
    world.addAgent();
    pass(8 * SECOND);

    assertThat(world.ledger.gaps.values())
        .as("for triggers that look back to the forgotten nodes' events")
        .anyMatch(gap -> gap.rules().contains("kept") && Times.micros(gap.from()) > joinedAt);
  }

  @Test
  void aNodeThatJoinsInSkippedTimeHasNoGapFromBeforeItsRun() {
    long checked = world.ledger.checkedThrough();
    faults.burst(30 * SECOND);
    pass(8 * SECOND);
    SimAgent joiner = world.addAgent();
    // Its first batch would show that it needs no gap at all.
    joiner.holdBatchesFor(15 * SECOND);
    pass(15 * SECOND);

    assertThat(world.ledger.gaps.values())
        .filteredOn(gap -> gap.reason().startsWith(joiner.name + " joined"))
        .isNotEmpty()
        .allMatch(gap -> Times.micros(gap.from()) > checked);
  }

  @ParameterizedTest
  @ValueSource(strings = {"dies", "is cut off and returns", "joins"})
  void gapsThatComeLongAfterwardsLieUnderTheOverdueGap(String node) {
    world.monitors.forEach(it -> it.keysStandStill = true);
    pass(SECOND);
    switch (node) {
      case "dies" -> world.agents.get(0).kill();
      case "joins" -> world.addAgent();
      default -> world.agents.get(0).cutOff = true;
    }
    pass(30 * SECOND);
    Map<String, Gap> earlier = Map.copyOf(world.ledger.gaps);
    long passed = world.ledger.checkedThrough();

    faults.burst(10 * SECOND);
    world.monitors.forEach(it -> it.keysStandStill = false);
    pass(3 * SECOND);
    world.agents.get(0).cutOff = false;
    pass(30 * SECOND);

    List<Gap> overdue = earlier.values().stream().filter(it -> it.cause() == Cause.BEHIND).toList();
    for (Gap gap : world.ledger.gaps.values()) {
      long from = Times.micros(gap.from());
      Gap before = earlier.get(gap.id());
      if (from < passed - 3 * SECOND && (before == null || gap.from().isBefore(before.from()))) {
        assertThat(overdue)
            .filteredOn(it -> Oracle.spans(it, from) && Oracle.spans(it, passed - 3 * SECOND))
            .map(it -> world.ledger.gaps.get(it.id()))
            .filteredOn(it -> Oracle.spans(it, from) && Oracle.spans(it, passed - 3 * SECOND))
            .flatMap(Gap::rules)
            .containsAll(gap.rules());
      }
    }
    assertThat(world.ledger.gaps.values().stream().filter(gap -> gap.to() == null))
        .hasSize(node.equals("dies") ? 1 : 0);
  }

  @Test
  void lateCheckingIsShownAsUnderWayUntilItsGapsSayThatItIsDone() {
    for (int silence = 0; silence < 3; silence++) {
      world.agents.get(silence).cutOff = true;
      pass(11 * SECOND);
      world.agents.get(silence).cutOff = false;
      assertThat(world.monitors).anyMatch(SimMonitor::isCheckingLate);
      for (int left = 3_000;
          left > 0 && world.monitors.stream().anyMatch(SimMonitor::isCheckingLate);
          left--) {
        pass(10 * MILLI);
      }

      assertThat(world.ledger.gaps.values())
          .isNotEmpty()
          .noneMatch(gap -> gap.checkedLate().isEmpty())
          .filteredOn(Gap::isOfDeclaredLoss)
          .allMatch(gap -> gap.checkedLate().size() == Keys.PARTITIONS);
    }
  }

  @Test
  void aRunThatWasUnheardHasAllItsGapsThoughCheckingIsBehind() {
    world.monitors.forEach(it -> it.keysStandStill = true);
    pass(SECOND);
    world.addAgent().unheardMicros = 15 * SECOND;
    pass(9 * SECOND);
    Map<String, Instant> starts = startsOfUnheardGaps();
    assertThat(starts).hasSize(1);

    faults.burst(10 * SECOND);
    world.monitors.forEach(it -> it.keysStandStill = false);
    pass(60 * SECOND);

    assertThat(world.ledger.gaps.values()).anyMatch(gap -> gap.cause() == Cause.BEHIND);
    assertThat(startsOfUnheardGaps()).isEqualTo(starts);
    assertThat(world.ledger.gaps.values()).noneMatch(gap -> gap.to() == null);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aShortPauseOfAMajorityIsAGapOnlyForJvmsThatHadNotJoined(int paused) {
    long from = world.timeline.now();
    world.monitors.subList(0, paused).forEach(it -> it.pause(true));
    pass(3_500 * MILLI);
    world.monitors.subList(0, paused).forEach(it -> it.pause(false));
    long to = world.timeline.now();
    pass(10 * SECOND);

    assertThat(List.of(from, to)).allMatch(world.oracle::coversUnheardJvm);
    assertThat(world.ledger.gaps.values()).singleElement().matches(Gap::beforeJoining);
  }

  @Test
  void aShortRestartOfAllWithASlowReplayMakesNoAnswerLate() {
    world.monitors.forEach(SimMonitor::kill);
    pass(3 * SECOND);
    world.monitors.forEach(SimMonitor::start);
    world.monitors.forEach(it -> it.keysStandStill = true);
    pass(15 * SECOND);
    world.monitors.forEach(it -> it.keysStandStill = false);
    pass(10 * SECOND);

    assertThat(world.oracle.longestWait).isLessThan(10 * SECOND);
    assertThat(world.ledger.gaps.values()).noneMatch(gap -> gap.to() == null);
  }

  @Test
  void monitorsThatRunForATwentiethOfTheTimeStillShowTheOverdueGap() {
    for (int turn = 0; turn < 12; turn++) {
      world.monitors.forEach(it -> it.pause(true));
      pass(1_900 * MILLI);
      world.monitors.forEach(it -> it.pause(false));
      pass(100 * MILLI);
    }
    pass(15 * SECOND);

    // A gap that falls due while all stand still is shown when they next run.
    assertThat(world.oracle.longestWait).isLessThan(11 * SECOND);
    assertThat(world.ledger.gaps.keySet()).containsAll(world.oracle.shownUnstored);
    assertThat(world.ledger.gaps.values()).noneMatch(gap -> gap.to() == null);
  }

  @Test
  void aLongElectionIsNoOutage() {
    Objects.requireNonNull(world.ledger.leader()).kill();
    world.ledger.electNoSoonerThan(5 * SECOND);
    pass(20 * SECOND);

    assertThat(world.ledger.gaps).isEmpty();
  }

  @Test
  void aJvmThatIsKilledWithinAnElectionHasAGapFromItsStart() {
    world.ledger.electNoSoonerThan(5 * SECOND);
    long began = world.timeline.now();
    pass(3 * SECOND);
    SimAgent job = world.addAgent();
    job.unheardMicros = 3 * SECOND;
    pass(SECOND);
    job.kill();
    pass(12 * SECOND);

    assertThat(world.ledger.gaps.values())
        .anyMatch(gap -> List.of(job.name).equals(gap.nodes()) && Oracle.spans(gap, began));
  }

  @Test
  void aJvmThatIsEndedBeforeItsFirstBatchHasAGapFromItsStart() {
    long began = world.timeline.now() - 10 * SECOND;
    SimAgent job = world.addAgent();
    job.unheardMicros = 10 * SECOND;
    job.diesOnJoining = true;
    pass(8 * SECOND);

    assertThat(world.ledger.gaps.values())
        .anyMatch(gap -> List.of(job.name).equals(gap.nodes()) && Oracle.spans(gap, began));
  }

  @Test
  void aJvmThatExitsWithAWrongClockHasAGapUntilItsLatestPossibleEnd() {
    SimAgent job = world.agents.get(0);
    job.cutOff = true;
    job.clockError = 4_000_000;
    long trueEnd = world.timeline.now() + 3_500 * MILLI;
    job.exit();
    pass(3_600 * MILLI);
    job.cutOff = false;
    pass(8 * SECOND);

    assertThat(world.ledger.gaps.values())
        .anyMatch(gap -> gap.reason().contains("clock") && Oracle.spans(gap, trueEnd));
    assertThat(world.ledger.roster())
        .filteredOn(node -> world.ledger.hasExited(node.id()))
        .singleElement()
        .matches(node -> node.since() >= trueEnd);
  }

  private Map<String, Instant> startsOfUnheardGaps() {
    return world.ledger.gaps.values().stream()
        .filter(gap -> gap.reason().endsWith(LossCause.RAN_UNHEARD.text()))
        .collect(Collectors.toMap(Gap::id, Gap::from));
  }

  @ParameterizedTest(name = "the ledger cannot be read for {0} s")
  @ValueSource(ints = {0, 15})
  void aSuspectThatWasShownJustBeforeItsOwnerDiedIsCleared(int unreadableSeconds) {
    SimAgent node = world.agents.get(0);
    node.cutOff = true;
    while (suspects().isEmpty()) {
      pass(10 * MILLI);
    }
    Report first = suspects().get(0);
    int partition = Keys.partition(first.rule(), List.of(first.bindings().get("s")));
    world.monitors.stream()
        .filter(it -> Objects.requireNonNull(it.process).stages.judging().holds(partition))
        .toList()
        .forEach(SimMonitor::kill);
    node.cutOff = false;
    world.ledger.unreadableUntil = world.timeline.now() + unreadableSeconds * SECOND;
    pass(30 * SECOND);

    assertThat(suspects()).isEmpty();
  }

  private List<Report> suspects() {
    return world.ledger.gaps.values().stream().flatMap(gap -> gap.suspects().stream()).toList();
  }

  @Test
  void aSlowElectionJustBeforeTheLeadersFirstGapMakesNoAnswerLate() {
    faults.burst(60 * SECOND);
    while (world.timeline.now() - world.ledger.checkedThrough() < 5_800 * MILLI
        && world.ledger.gaps.isEmpty()) {
      pass(10 * MILLI);
    }
    Objects.requireNonNull(world.ledger.leader()).kill();
    world.ledger.electNoSoonerThan(4_500 * MILLI);
    pass(20 * SECOND);

    assertThat(world.oracle.longestLag).isLessThan(10 * SECOND);
  }

  @Test
  void whatAMonitorJudgedAndNeverStoredIsJudgedAgain() {
    SimMonitor monitor = follower();
    faults.burst(20 * SECOND);
    pass(5 * SECOND);
    monitor.writesHang = true;
    pass(15 * SECOND);
    monitor.kill();
    pass(30 * SECOND);

    assertThat(world.ledger.checkedThrough()).isGreaterThan(world.timeline.now() - 3 * SECOND);
    assertThat(world.oracle.longestWait).isLessThan(10 * SECOND);
  }

  @Test
  void aGapThatWasLongOnItsWayIsNotStoredForTimeThatHasBeenPassed() {
    SimMonitor monitor = follower();
    monitor.writesHang = true;
    monitor.outOfRoom = true;
    for (int round = 0; round < 20; round++) {
      IntStream.range(0, 50).forEach(unused -> world.workload.book());
      pass(100 * MILLI);
    }
    pass(40 * SECOND);
    assertThat(world.ledger.gaps).isEmpty();
    long passed = world.ledger.checkedThrough();
    monitor.writesHang = false;
    pass(5 * SECOND);

    assertThat(world.ledger.refusals).isPositive();
    // The monitor gets its share back, still has no room, and rightly flags the present.
    assertThat(world.ledger.gaps.values())
        .isNotEmpty()
        .allMatch(gap -> Times.micros(gap.from()) >= passed - 2 * SECOND);

    // The ledger takes nothing more from the refused engine, so another must judge its share.
    monitor.outOfRoom = false;
    pass(20 * SECOND);
    int refusals = world.ledger.refusals;
    pass(10 * SECOND);
    assertThat(world.ledger.refusals).isEqualTo(refusals);
    assertThat(world.ledger.view().overallCheckedThrough())
        .isGreaterThan(world.timeline.now() - 3 * SECOND);
    assertThat(world.oracle.longestWait).isLessThan(10 * SECOND);
  }

  @Test
  void findingsThatWaitedLongAreStoredIfTheirMonitorsKeptTheirPartitions() {
    faults.burst(20 * SECOND);
    pass(5 * SECOND);
    world.ledger.holdsFindings = true;
    pass(25 * SECOND);
    world.ledger.holdsFindings = false;
    pass(30 * SECOND);

    assertThat(world.ledger.refusals).isZero();
    assertThat(world.ledger.view().overallCheckedThrough())
        .isGreaterThan(world.timeline.now() - 3 * SECOND);
    assertThat(world.oracle.longestWait).isLessThan(10 * SECOND);
  }

  private SimMonitor follower() {
    return world.monitors.stream()
        .filter(it -> !it.equals(world.ledger.leader()))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void agentsLeaveAMonitorThatHasLeftTheLedger() {
    SimAgent agent = world.agents.get(0);
    SimMonitor intake = world.monitors.stream().filter(agent::isAt).findAny().orElseThrow();
    intake.cannotVote = true;
    pass(10 * SECOND);

    assertThat(world.agents).noneMatch(it -> it.isAt(intake));
    assertThat(world.ledger.gaps).isEmpty();
  }

  private @Nullable String shortage() {
    List<MonitorState> standings =
        world.ledger.view().members().stream()
            .map(member -> world.monitors.get(world.names().indexOf(member.name())))
            .map(it -> Objects.requireNonNull(it.process).stages.standing())
            .toList();
    return CopyCounts.shortage(world.ledger.view(), standings, standings.size());
  }

  private void pass(long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }
}
