package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The promises while all monitors judge more slowly than slices come. */
class OverloadTest {
  private final World world = new World(2);

  @BeforeEach
  void start() {
    world.monitors.forEach(SimMonitor::start);
    world.addAgent();
    world.addAgent();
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
  void monitorsThatAreATenthShortForHalfAMinuteLeaveNoGap() {
    judgeASliceIn(111 * MILLI);
    pass(30 * SECOND);
    judgeASliceIn(11 * MILLI);
    pass(10 * SECOND);

    assertThat(world.ledger.gaps).isEmpty();
    assertThat(world.oracle.longestWait).isBetween(2 * SECOND, 4_500 * MILLI);
  }

  @Test
  void aBusyMomentAfterWaitingForANodeIsNoOverload() {
    world.agents.get(0).kill();
    pass(3_800 * MILLI);
    judgeASliceIn(2_500 * MILLI);
    world.monitors.forEach(it -> it.pause(true));
    pass(500 * MILLI);
    world.monitors.forEach(it -> it.pause(false));
    pass(2_200 * MILLI);
    judgeASliceIn(0);
    pass(5 * SECOND);

    assertThat(world.oracle.longestLag).isGreaterThan(6 * SECOND);
    assertThat(ofOverload())
        .allMatch(gap -> gap.reason().startsWith("checking waited") && gap.from().equals(gap.to()));
  }

  @ParameterizedTest(name = "from second {0} of the overload")
  @ValueSource(ints = {9, 12})
  void aLedgerThatStandsStillMakesNoAnswerLate(int second) {
    judgeASliceIn(300 * MILLI);
    pass(second * SECOND);
    world.ledger.stalledUntil = world.timeline.now() + 8 * SECOND;
    pass(8 * SECOND);
    judgeASliceIn(0);
    pass(25 * SECOND);

    assertThat(world.oracle.longestWait).isLessThan(10 * SECOND);
    assertAllIsCheckedAndSaysSo();
  }

  @ParameterizedTest(name = "at second {0} of the overload")
  @ValueSource(doubles = {5.5, 6.5, 8})
  void aSlowElectionMakesNoAnswerLateWheneverItComes(double second) {
    judgeASliceIn(300 * MILLI);
    pass((long) (second * SECOND));
    Objects.requireNonNull(world.ledger.leader()).kill();
    world.ledger.electNoSoonerThan(4_500 * MILLI);
    pass(20 * SECOND);

    assertThat(world.oracle.longestLag).isLessThan(10 * SECOND);
    assertThat(world.oracle.longestWait).isLessThan(10 * SECOND);
  }

  /** load-2s. The elections that stalls cause join several of them into one. */
  @Test
  void aStallOfAllDisksShowsTheGapInTime() {
    stallLedger(3 * SECOND);
    pass(3_500 * MILLI);
    stallLedger(11 * SECOND);
    pass(10 * SECOND);
    assertThat(world.oracle.shownUnstored).isNotEmpty();

    pass(25 * SECOND);
    assertThat(world.oracle.longestWait).isLessThan(10 * SECOND);
    assertThat(ofOverload())
        .allMatch(gap -> gap.to() != null)
        .map(Gap::id)
        .containsAll(world.oracle.shownUnstored);
  }

  @Test
  void aGapThatWasShownStaysOnRecordThoughTheStallTurnsIntoAnOutage() {
    stallLedger(20 * SECOND);
    pass(9_500 * MILLI);
    assertThat(world.oracle.shownUnstored).isNotEmpty();
    world.monitors.stream().skip(2).forEach(SimMonitor::kill);
    pass(15 * SECOND);
    world.monitors.stream().skip(2).forEach(SimMonitor::start);
    pass(30 * SECOND);

    assertThat(ofOverload())
        .allMatch(gap -> gap.to() != null && !gap.isWithdrawn())
        .map(Gap::id)
        .containsAll(world.oracle.shownUnstored);
  }

  @Test
  void aBacklogIsWorkedOffWhileTheLedgerStandsStill() {
    world.monitors.forEach(it -> it.keysStandStill = true);
    pass(12 * SECOND);
    judgeASliceIn(50 * MILLI);
    world.monitors.forEach(it -> it.keysStandStill = false);
    long stalledAt = world.timeline.now();
    stallLedger(9 * SECOND);
    pass(8 * SECOND);

    assertThat(world.monitors)
        .map(it -> Objects.requireNonNull(it.process).stages.judging().frontier())
        .allMatch(frontier -> frontier > stalledAt - SECOND);
  }

  @Test
  void aStallOfFourSecondsLeavesNoGap() {
    stallLedger(4 * SECOND);
    pass(15 * SECOND);

    assertThat(world.ledger.gaps).isEmpty();
  }

  /** K11-long-stall. */
  @Test
  void aLongStallJustAsAnOverloadBeginsMakesNoAnswerLate() {
    judgeASliceIn(300 * MILLI);
    pass(5 * SECOND);
    stallLedger(8 * SECOND);
    pass(20 * SECOND);

    assertThat(world.oracle.longestWait).isLessThan(10 * SECOND);
  }

  @Test
  void twoDeathsInABacklogLoseNoTime() {
    judgeASliceIn(300 * MILLI);
    pass(4 * SECOND);
    judgeASliceIn(65 * MILLI);
    world.monitors.subList(1, 3).forEach(SimMonitor::kill);
    pass(30 * SECOND);

    assertThat(world.ledger.gaps.values()).allMatch(gap -> gap.cause() == Cause.BEHIND);
    assertThat(world.oracle.unreported()).isEmpty();
  }

  private void stallLedger(long micros) {
    world.ledger.stalledUntil = world.timeline.now() + micros;
  }

  @Test
  void theOpenGapKeepsNothingIfNoAnswerWasLate() {
    overloadUntilAGapOpens();
    judgeASliceIn(0);
    pass(12 * SECOND);

    assertThat(world.ledger.view().gaps()).isOne();
    assertThat(world.ledger.gaps.values()).allMatch(gap -> gap.from().equals(gap.to()));
  }

  @Test
  void theOpenGapLeavesNoPartInTheTimeAfterCheckingCaughtUp() {
    overloadUntilAGapOpens();
    judgeASliceIn(0);
    pass(SECOND);
    var caughtUp = Times.instant(world.ledger.view().rosterTime());
    pass(11 * SECOND);

    assertThat(ofOverload())
        .isNotEmpty()
        .allSatisfy(gap -> assertThat(gap.to()).isBefore(caughtUp));
  }

  @Test
  void theOpenGapKeepsTheTimeWhoseAnswersWereLate() {
    overloadUntilAGapOpens();
    long stalledAt = world.timeline.now();
    world.ledger.stalledUntil = stalledAt + 9 * SECOND;
    judgeASliceIn(0);
    pass(30 * SECOND);

    assertThat(ofOverload())
        .noneMatch(gap -> Oracle.spans(gap, stalledAt + 2 * SECOND))
        .filteredOn(gap -> Oracle.spans(gap, stalledAt - SECOND))
        .flatMap(Gap::rules)
        .containsAll(Workload.RULE_NAMES);
  }

  @Test
  void theOpenGapOutlastsItsRulesUntilCheckingHasPassedThem() {
    overloadUntilAGapOpens();
    pass(6 * SECOND);
    long told = world.ledger.checkedThrough();
    world.ledger.clearRules();
    pass(4 * SECOND);
    judgeASliceIn(0);
    pass(5 * SECOND);

    assertThat(ofOverload())
        .allMatch(gap -> gap.to() != null)
        .filteredOn(gap -> Oracle.spans(gap, told - 2 * SECOND))
        .flatMap(Gap::rules)
        .containsAll(Workload.RULE_NAMES);
  }

  /** restart-1. */
  @ParameterizedTest(name = "at second {0} of the overload")
  @ValueSource(ints = {9, 12})
  void gapsSayThatTheyWereCheckedThoughAllMonitorsAreKilled(int second) {
    judgeASliceIn(300 * MILLI);
    for (int round = 0; round < 2; round++) {
      pass(second * SECOND);
      world.monitors.forEach(SimMonitor::kill);
      pass(2 * SECOND);
      world.monitors.forEach(SimMonitor::start);
    }
    judgeASliceIn(0);
    pass(30 * SECOND);

    assertAllIsCheckedAndSaysSo();
  }

  private void assertAllIsCheckedAndSaysSo() {
    assertThat(world.ledger.gaps.values()).isNotEmpty().allMatch(gap -> gap.to() != null);
    assertThat(world.ledger.view().counts().values()).allMatch(it -> it.unchecked() == 0);
    assertThat(world.oracle.neverCheckedShare(0, world.timeline.now())).isZero();
  }

  private List<Gap> ofOverload() {
    return world.ledger.gaps.values().stream().filter(gap -> gap.cause() == Cause.BEHIND).toList();
  }

  private void overloadUntilAGapOpens() {
    judgeASliceIn(300 * MILLI);
    while (world.ledger.gaps.isEmpty()) {
      pass(10 * MILLI);
    }
  }

  private void judgeASliceIn(long micros) {
    world.monitors.forEach(it -> it.microsPerSlice = micros);
  }

  private void pass(long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }
}
