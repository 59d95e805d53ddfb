package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Gap;
import io.causeline.rules.RuleException;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A rule whose searches take more time than the monitors have. */
class CostlyRuleTest {
  private record Grant(long bay) {}

  private record Close(long bay) {}

  private static final String COSTLY =
      """
      rule costly {
        when Yard sends Grant(bay: b)
        must not be preceded by Gate sends Close(bay: b) within 1m
      }
      """;

  private static final int BAYS = 30;

  private final Scene scene;
  private final Entity dock;
  private final Entity yard;
  private IntConsumer eachRound = round -> {};
  private int gates;
  private int shipments;
  private long backlogMicros;
  private long questions;
  private long stopwatch;
  private long microsPerReading;

  CostlyRuleTest() throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.timeIsReal = true;
    config.stopwatch = () -> stopwatch += microsPerReading;
    scene = new Scene(config, COSTLY + PAID);
    dock = scene.east.start("Dock", 1);
    yard = scene.west.start("Yard", 1);
    closeGates(8);
  }

  /** Every grant needs a search for each of these, and none is ordered before it. */
  private void closeGates(int secondsAfter) {
    for (int close = 0; close < 4 * BAYS; close++) {
      scene.east.start("Gate", ++gates).wakes().sends(new Close(close % BAYS));
    }
    for (int second = 0; second < secondsAfter; second++) {
      scene.pass(ofSeconds(1));
    }
  }

  @Test
  void givesWayOnMonitorsThatItMakesLate() {
    Duration oldest = run(20, 200);

    assertThat(scene.gaps()).isNotEmpty().allMatch(gap -> gap.rules().equals(List.of("costly")));
    assertThat(oldest).isLessThan(ofSeconds(6));
    assertThat(scene.reports()).hasSize(shipments);
  }

  @Test
  void givesWayAfterATakeoverTooIfItTakesMostOfTheTime() {
    scene.checkpoint(true);
    IntStream.range(0, 4).forEach(second -> scene.pass(ofSeconds(1)));
    scene.restartMonitors();
    microsPerReading = 100;

    Duration oldest = run(20, 200);

    assertThat(scene.gaps()).anyMatch(gap -> gap.reason().contains("its share"));
    assertThat(oldest).isLessThan(ofSeconds(12));
    assertThat(scene.reports()).hasSize(shipments);
  }

  @Test
  void doesNotGiveWayIfThereIsNoOtherRule() throws RuleException {
    scene.apply(COSTLY);

    run(6, 200);

    assertThat(scene.gaps()).noneMatch(gap -> gap.reason().contains("its share"));
  }

  @Test
  void itsReportsStillGainTheirLateMatches() throws RuleException {
    scene.apply(COSTLY.replace("must not", "must").replace("1m", "20s") + PAID);
    scene.east.takePlan();
    scene.west.takePlan();
    closeGates(21);
    closeGates(1);
    LongStream.range(0, 90).forEach(round -> yard.wakes().sends(new Grant(BAYS + round)));
    scene.pass(ofMillis(500));
    Entity gate = scene.east.start("Gate", -1);
    eachRound = round -> gate.wakes().sends(new Close(BAYS + round));

    run(9, 200);

    assertThat(scene.gaps()).anyMatch(gap -> gap.reason().contains("its share"));
    assertThat(scene.reports())
        .filteredOn(report -> report.bindings().get("b") instanceof Long bay && bay >= BAYS)
        .hasSize(90)
        .allMatch(report -> report.matches().size() == 1);
  }

  @Test
  void isCheckedInFullOnMonitorsThatKeepUp() {
    run(3, 0);

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.counts("costly").held()).isEqualTo((long) shipments * BAYS);
  }

  @Test
  void isCheckedInFullOnMonitorsThatAreLateForAnotherReason() {
    run(2, 0);
    scene.judgesNothing = true;
    run(4, 0);
    scene.judgesNothing = false;
    run(2, 0);

    assertThat(scene.gaps()).isEmpty();
  }

  /** noted-58. Answers take long, but no monitor has anything to do meanwhile. */
  @Test
  void doesNotGiveWayOnIdleMonitorsWhoseAnswersAreSlow() {
    scene.delayMessages(ofMillis(700));
    Duration oldest = run(10, 0);

    assertThat(oldest).isLessThan(ofSeconds(10));
    assertThat(scene.gaps().stream().map(Gap::reason).distinct())
        .noneMatch(reason -> reason.contains("its share"));
  }

  /** Messages queue behind the questions. Returns the greatest age of checkedThrough. */
  private Duration run(int seconds, long microsPerQuestion) {
    Duration oldest = Duration.ZERO;
    for (int round = 0; round < 10 * seconds + 80; round++) {
      if (round < 10 * seconds) {
        for (int bay = 0; bay < BAYS; bay++) {
          yard.wakes().sends(new Grant(bay));
        }
        dock.wakes().sends(new Release(++shipments));
      } else if (scene.judgesNothing) {
        break;
      }
      eachRound.accept(round);
      scene.pass(ofMillis(100));
      long asked = scene.engine.questions() - questions;
      questions += asked;
      backlogMicros = Math.max(0, backlogMicros + asked * microsPerQuestion - 100_000);
      if (microsPerQuestion > 0) {
        scene.delayMessages(ofMillis(backlogMicros / 1_000));
      }
      Duration age = Duration.between(scene.checkedThrough(), scene.now());
      oldest = age.compareTo(oldest) > 0 ? age : oldest;
    }
    return oldest;
  }
}
