package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What comes for a key after the end of its history has freed its events. */
class HistoryEndTest {
  private record Book(long shipment) {}

  private record Delivered(long shipment) {}

  @ParameterizedTest
  @CsvSource({
    "must be preceded by Yard sends Ack(shipment: s), 1",
    "must not be preceded by Yard sends Ack(shipment: s), 9",
    "must not be preceded by Yard sends Ack(shipment: s) within 2h, 100"
  })
  void aSecondStartIsNotTakenForTheFirst(String clause, int minutes) throws RuleException {
    Scene scene = scene(clause);
    Scene.Entity yard = scene.east.start("Yard", 1);
    send(yard, new Book(1), new Ack(1));
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    send(yard, new Delivered(1));
    scene.pass(ofSeconds(5));
    scene.checkpoint(false);
    scene.restartMonitors();
    scene.pass(ofMinutes(minutes));
    send(yard, new Book(1), new Release(1));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
  }

  @Test
  void theReportOfASequenceAcrossTheEndStillGainsALateMatch() throws RuleException {
    Scene scene =
        new Scene(
            """
            rule r {
              history from any sends Book(shipment: s) until any sends Delivered(shipment: s)
              when any sends Book(shipment: s) then any sends Release(shipment: s)
              must be followed by any sends Ack(shipment: s) within 1s
            }
            """);
    Scene.Entity yard = scene.east.start("Yard", 1);
    scene.judgesNothing = true;
    send(yard, new Book(1), new Delivered(1));
    scene.pass(Duration.ofMillis(10));
    send(yard, new Release(1));
    scene.judgesNothing = false;
    scene.pass(ofSeconds(4));
    send(yard, new Ack(1));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).singleElement().matches(it -> it.matches().size() == 1);
  }

  @Test
  void aWindowThatReachesNoFreedEventIsStillDecided() throws RuleException {
    Scene scene = scene("must be preceded by Yard sends Ack(shipment: s) within 2s");
    Scene.Entity yard = scene.east.start("Yard", 1);
    send(yard, new Book(1), new Ack(1), new Delivered(1));
    scene.pass(ofSeconds(5));
    send(yard, new Book(1));
    scene.pass(ofSeconds(5));
    send(yard, new Release(1));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"must, 0, 5", "must, 5, 5", "must not, 5, 5", "must, 3600, 700"})
  void aTriggerWhoseWindowHasNoEndLeftIsUnchecked(String must, int after, int awaited)
      throws RuleException {
    Scene scene = scene(must + " be followed by Yard sends Ack(shipment: s)");
    Scene.Entity yard = scene.east.start("Yard", 1);
    send(yard, new Book(1), new Delivered(1));
    scene.pass(ofSeconds(after).plusMillis(300));
    // An end is forgotten only when another comes to its partition.
    LongStream.range(2, 500).forEach(other -> send(yard, new Book(other), new Delivered(other)));
    scene.pass(ofSeconds(after));
    send(yard, new Release(1));
    scene.pass(ofSeconds(awaited));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
    assertThat(scene.gaps()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTriggerWithNoKnownStartIsDecidedByWhatFollows(boolean acked) throws RuleException {
    Scene scene = scene("must be followed by Yard sends Ack(shipment: s)");
    Scene.Entity yard = scene.east.start("Yard", 1);
    send(yard, new Release(1));
    scene.pass(ofMinutes(1));
    send(yard, acked ? new Ack(1) : new Delivered(1));
    scene.pass(ofSeconds(5));

    RuleCounts counts = scene.counts("r");
    assertThat(acked ? counts.held() : counts.violated()).isEqualTo(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void aFlowWithNoKnownStartIsStillReportedHoursLater() throws RuleException {
    Scene scene = scene("must be followed by Yard sends Ack(shipment: s)");
    Scene.Entity yard = scene.east.start("Yard", 1);
    send(yard, new Release(1));
    scene.pass(ofMinutes(170));
    send(yard, new Delivered(1));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void aFlowThatIsOlderThanItsRuleIsDecidedHoursLater() throws RuleException {
    Scene scene = new Scene(Freight.PAID);
    Scene.Entity yard = scene.east.start("Yard", 1);
    send(yard, new Book(1));
    scene.pass(ofSeconds(1));
    scene.apply(rule("must be followed by Yard sends Ack(shipment: s)"));
    scene.east.takePlan();
    scene.west.takePlan();
    scene.pass(ofSeconds(5));
    send(yard, new Release(1));
    scene.pass(ofMinutes(170));
    send(yard, new Ack(1), new Delivered(1));
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("r").held()).isEqualTo(1);
    assertThat(scene.counts("r").unchecked()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"after the rule, 11", "before the rule, 1450"})
  void aRuleThatCameToARunningSystemLeavesNoTriggerOpenForEverWithNoGap(String end, int minutes)
      throws RuleException {
    Scene scene = new Scene(Freight.PAID);
    Scene.Entity yard = scene.east.start("Yard", 1);
    send(yard, new Book(1));
    if (end.startsWith("before")) {
      send(yard, new Delivered(1));
    }
    addRule(scene);
    if (end.startsWith("after")) {
      send(yard, new Delivered(1));
      forgetEnds(scene, yard);
    }
    send(yard, new Release(1));
    scene.pass(ofMinutes(minutes));

    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
  }

  /** The open find end-before-the-rule. */
  @Test
  @ExpectedToFail(value = "end-before-the-rule", withExceptions = AssertionError.class)
  void aTriggerAfterAnEndFromBeforeItsRuleHasItsGapAtOnce() throws RuleException {
    Scene scene = new Scene(Freight.PAID);
    Scene.Entity yard = scene.east.start("Yard", 1);
    send(yard, new Book(1), new Delivered(1));
    addRule(scene);
    send(yard, new Release(1));
    scene.pass(ofSeconds(10));

    assertThat(scene.counts("r").unchecked()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTriggerAfterAForgottenEndHasItsGapAtOnce(boolean afterTakeover) throws RuleException {
    Scene scene = new Scene(Freight.PAID);
    Scene.Entity yard = scene.east.start("Yard", 1);
    addRule(scene);
    send(yard, new Book(1), new Delivered(1));
    scene.pass(ofSeconds(5));
    scene.checkpoint(true);
    forgetEnds(scene, yard);
    if (afterTakeover) {
      scene.checkpoint(false);
      scene.restartMonitors();
      scene.checkpoint(true);
      scene.restartMonitors();
    }
    send(yard, new Release(1));
    scene.pass(ofSeconds(10));

    assertThat(scene.counts("r").unchecked()).isOne();
  }

  @Test
  void anEndThatIsForgottenAfterATriggerCastsNoDoubtOnIt() throws RuleException {
    Scene scene = new Scene(Freight.PAID);
    Scene.Entity yard = scene.east.start("Yard", 1);
    send(yard, new Book(1));
    addRule(scene);
    send(yard, new Release(1));
    forgetEnds(scene, yard);
    send(yard, new Ack(1));
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("r").held()).isEqualTo(1);
  }

  @Test
  void aClocksErrorFromBeforeAHistoryDoesNotBlurItsEnd() throws RuleException {
    Scene scene = scene("must not be concurrent with Gate sends Ack(shipment: s)");
    Scene.Entity yard = scene.east.start("Yard", 1);
    Scene.Entity gate = scene.west.start("Gate", 1);
    scene.pass(ofSeconds(2));
    for (int round = 0; round < 5; round++) {
      gate.wakes();
      scene.west.statesClockError(ofMillis(400));
      scene.pass(ofMillis(100));
    }
    scene.pass(ofMinutes(1));
    send(yard, new Book(1), new Release(1));
    scene.pass(ofMillis(300));
    send(scene.west.start("Yard", 2), new Delivered(1));
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("r").held()).isEqualTo(1);
    assertThat(scene.gaps()).isEmpty();
  }

  private static void addRule(Scene scene) throws RuleException {
    scene.pass(ofSeconds(1));
    scene.apply(rule("must be followed by Yard sends Ack(shipment: s)"));
    scene.east.takePlan();
    scene.west.takePlan();
    scene.pass(ofSeconds(5));
  }

  /** An end is forgotten only when another comes to its partition. */
  private static void forgetEnds(Scene scene, Scene.Entity yard) {
    for (long first : new long[] {1_000, 2_000}) {
      LongStream.range(first, first + 500).forEach(other -> send(yard, new Delivered(other)));
      scene.pass(ofMinutes(15));
    }
  }

  private static Scene scene(String clause) throws RuleException {
    return new Scene(rule(clause));
  }

  private static String rule(String clause) {
    return """
        rule r {
          history from Yard sends Book(shipment: s) until Yard sends Delivered(shipment: s)
          when Yard sends Release(shipment: s)
          %s
        }
        """
        .formatted(clause);
  }

  private static void send(Scene.Entity yard, Object... messages) {
    for (Object message : messages) {
      yard.wakes().sends(message);
    }
  }
}
