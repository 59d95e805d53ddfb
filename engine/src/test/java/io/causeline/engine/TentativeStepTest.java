package io.causeline.engine;

import static io.causeline.engine.SlowDock.role;
import static io.causeline.wire.RecordKind.CONFIRMED;
import static io.causeline.wire.RecordKind.STEP;
import static io.causeline.wire.RecordKind.WITHDRAWN;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.state.SuspectedTriggers;
import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shop sends Load to a dock, whose handler is slow. */
class TentativeStepTest {
  private static final String UNPAID =
      "when Dock receives Load(shipment: s) must be preceded by any sends Paid(shipment: s)";

  /** Each is broken if the dock handles its message, and not if it stashes it. */
  static List<String> rulesThatRestOnTheStep() {
    return List.of(
        UNPAID,
        UNPAID.replace("when", "when Shop sends Load(shipment: s) then"),
        "when Shop sends Load(shipment: s) must not be followed by Dock receives Load(shipment: s) within 1s",
        "when Shop sends Bill(shipment: s) must not be concurrent with Dock receives Load(shipment: s) within 1s",
        "when Shop sends Load(shipment: s) must be followed by Dock(s) sends Done(shipment: s) within 1 steps");
  }

  @ParameterizedTest
  @MethodSource("rulesThatRestOnTheStep")
  void aHandlerOfSixSecondsIsDecidedWithNoGap(String rule) throws RuleException {
    for (RecordKind outcome : List.of(CONFIRMED, WITHDRAWN)) {
      SlowDock run = new SlowDock(rule).beginsSlowStep();
      Instant begun = run.scene.now();
      run.scene.pass(ofSeconds(6));
      assertThat(run.scene.reports()).isEmpty();
      assertThat(run.scene.checkedThrough()).isBefore(begun);

      run.ends(outcome);

      assertThat(run.scene.reports())
          .hasSize(outcome == CONFIRMED ? 1 : 0)
          .allMatch(Report::complete);
      assertThat(run.scene.gaps()).isEmpty();
      assertThat(run.scene.checkedThrough()).isAfter(begun.plusSeconds(6));
    }
  }

  @ParameterizedTest
  @MethodSource("rulesThatRestOnTheStep")
  void aHandlerThatHangsGivesASuspectThatTheNextOwnerReportsOrClears(String rule)
      throws RuleException {
    for (RecordKind outcome : List.of(CONFIRMED, WITHDRAWN)) {
      SlowDock run = new SlowDock(rule).beginsSlowStep();
      Instant begun = run.scene.now();
      run.scene.pass(ofSeconds(3));
      run.changeOwners();
      assertThat(run.scene.checkedThrough()).isBefore(begun);
      run.scene.pass(ofSeconds(4));

      assertThat(run.scene.reports()).isEmpty();
      assertThat(run.scene.gaps())
          .singleElement()
          .satisfies(gap -> assertThat(gap.keys()).containsExactly(Map.of("s", 7L)));
      assertThat(run.scene.checkedThrough()).isAfter(begun.plusSeconds(6));
      List<String> suspect = run.scene.suspects().stream().map(Report::id).toList();
      assertThat(suspect).hasSize(1);

      run.changeOwners();
      run.ends(outcome);
      if (outcome == WITHDRAWN && rule.endsWith("steps")) {
        assertThat(run.scene.suspects()).as("the window is open again").hasSize(1);
        run.dock.sends("Done");
        run.scene.pass(ofSeconds(2));
      }

      assertThat(run.scene.suspects()).isEmpty();
      assertThat(run.scene.reports())
          .map(Report::id)
          .isEqualTo(outcome == CONFIRMED ? suspect : List.of());
    }
  }

  @ParameterizedTest
  @MethodSource("rulesThatRestOnTheStep")
  void anOutcomeAfterHoursGivesAReportWithItsWholeChain(String rule) throws RuleException {
    SlowDock run = new SlowDock(rule).beginsSlowStep();
    run.scene.pass(ofHours(2));
    run.changeOwners();

    run.ends(CONFIRMED);

    assertThat(run.scene.reports())
        .as("%s", run.scene.gaps().stream().map(Gap::reason).toList())
        .singleElement()
        .matches(Report::complete);
    assertThat(run.scene.reports().get(0).events())
        .anyMatch(event -> event.id().equals("1-" + Stamp.seq(run.undecided)));
  }

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "1, true", "1, false", "2, true", "2, false"})
  void aSuspectThatNoCheckpointHasIsClearedWhenItsStepIsWithdrawn(int rule, boolean readsFirst)
      throws RuleException {
    SlowDock run = new SlowDock(rulesThatRestOnTheStep().get(rule)).beginsSlowStep();
    Scene scene = run.scene;
    scene.pass(ofSeconds(3));
    scene.checkpoint(true);
    scene.pass(ofSeconds(5));
    assertThat(scene.suspects()).hasSize(1);
    var stored = new SuspectedTriggers(List.of(scene.suspects().get(0).trigger()));
    IntConsumer read = partition -> scene.engine.noteSuspects(partition, stored);

    scene.renewKeyOwners();
    IntStream.range(0, Keys.PARTITIONS).forEach(readsFirst ? read : scene.engine::awaitSuspects);
    scene.delayMessages(ofMillis(300));
    run.ends(WITHDRAWN);
    scene.pass(ofSeconds(10));
    IntStream.range(0, Keys.PARTITIONS).forEach(read);
    scene.pass(ofSeconds(1));

    assertThat(scene.suspects()).isEmpty();
    assertThat(scene.reports()).isEmpty();
  }

  @Test
  void aHandlerThatHangsCostsNoGapWhereTheRuleHoldsEitherWay() throws RuleException {
    SlowDock run = new SlowDock(UNPAID);
    run.shop.sends("Paid");
    run.beginsSlowStep().scene.pass(ofSeconds(20));

    run.ends(CONFIRMED);

    assertThat(run.scene.gaps()).isEmpty();
    assertThat(run.scene.counts("r").held()).isOne();
  }

  @Test
  void aStepWhoseNodeDiesStaysASuspect() throws RuleException {
    SlowDock run = new SlowDock(UNPAID).beginsSlowStep();
    run.scene.pass(ofSeconds(1));

    run.scene.east.becomes(NodeState.Status.GONE);
    run.scene.pass(ofSeconds(3));

    assertThat(run.scene.reports()).isEmpty();
    assertThat(run.scene.suspects()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 600})
  void nothingPassesThroughAWithdrawnStep(int secondsLater) throws RuleException {
    SlowDock run =
        new SlowDock(
            "when Dock sends Done(shipment: s) must be preceded by Shop sends Load(shipment: s)");
    run.beginsSlowStep(run.shop.sends("Load")).ends(WITHDRAWN);
    run.scene.pass(ofSeconds(secondsLater));

    run.dock.sends("Done");
    run.scene.pass(ofSeconds(1));

    assertThat(run.scene.reports()).hasSize(1);
    assertThat(run.scene.gaps()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"Bank, 0", "Fraud, 1"})
  void aSlowSetUpGivesItsKindLater(String kind, int reports) throws RuleException {
    SlowDock run =
        new SlowDock(
            "when Dock receives Paid(shipment: s) must be caused by Bank sends Paid(shipment: s)");
    SlowDock.Player payer = run.new Player(role("Factory").mayBecome(List.of("Bank", "Dock")));
    long paid = payer.sends("Paid");
    run.dock.receives(STEP, "Paid", paid);
    run.scene.pass(ofSeconds(6));

    payer.tells(CONFIRMED, paid - 1, role(kind));
    payer.tells(CONFIRMED, paid, role(kind));
    run.scene.pass(ofSeconds(1));
    // By the next receive, only the archives have the outcome.
    run.scene.pass(ofMinutes(10));
    run.dock.receives(STEP, "Paid", paid);
    run.scene.pass(ofSeconds(1));

    assertThat(run.scene.gaps()).isEmpty();
    assertThat(run.scene.reports())
        .hasSize(2 * reports)
        .allSatisfy(
            report ->
                assertThat(report.events()).map(Event::who).containsOnly("Fraud/7", "Dock/7"));
  }
}
