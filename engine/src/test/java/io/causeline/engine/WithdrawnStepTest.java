package io.causeline.engine;

import static io.causeline.wire.RecordKind.SEND;
import static io.causeline.wire.RecordKind.STRAND;
import static io.causeline.wire.RecordKind.WITHDRAWN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.state.SuspectedTriggers;
import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow step that is withdrawn should leave nothing behind. */
class WithdrawnStepTest {
  private static final String RULE =
      "when %s sends Load(shipment: s) then Dock receives Load(shipment: s)"
          + " must be preceded by any sends Paid(shipment: s)";
  private static final String DONE_THEN_PAID =
      "when Dock sends Done(shipment: s) must be followed by any sends Paid(shipment: s) within 3s";
  private static final String PAID_THEN_DONE =
      "when Dock sends Done(shipment: s) must be preceded by any sends Paid(shipment: s)";

  @Test
  void itsSuspectIsClearedIfTheStepBindsEveryVariable() throws RuleException {
    assertSuspectIsCleared(RULE.formatted("Shop"));
  }

  @Test
  void itsSuspectIsClearedIfAnEarlierEventBindsAVariable() throws RuleException {
    assertSuspectIsCleared(RULE.formatted("Shop(shop)"));
  }

  @ParameterizedTest
  @CsvSource({
    "must be followed by Dock(s) sends Done(shipment: s) within 1 step, true",
    "must be followed by Dock(s) sends Done(shipment: s) within 1 step or 30s, true",
    "must not be followed by Dock receives Load(shipment: s) within 30s, true",
    "must not be followed by Dock receives Load(shipment: s) within 30s, false"
  })
  void itsSuspectStaysWhileTheMatchIsOpen(String clause, boolean stepsAgain) throws RuleException {
    SlowDock run = new SlowDock("when Shop sends Load(shipment: s) " + clause).beginsSlowStep();
    run.scene.pass(ofSeconds(10));
    List<String> suspect = run.scene.suspects().stream().map(Report::id).toList();
    assertThat(suspect).hasSize(1);

    run.ends(WITHDRAWN);
    assertThat(run.scene.suspects()).as("the suspects of the open match").hasSize(1);
    run.changeOwners();
    if (stepsAgain) {
      run.dock.receives(RecordKind.STEP, "Load", run.shop.last);
    }
    run.scene.pass(ofSeconds(25));

    assertThat(run.scene.suspects()).isEmpty();
    assertThat(run.scene.reports()).map(Report::id).isEqualTo(stepsAgain ? suspect : List.of());
    assertThat(run.scene.counts("r").unchecked()).isZero();
  }

  @Test
  void aContinuationDoesNotShowItsNumber() throws RuleException {
    SlowDock run = continuesDuringSlowStep(DONE_THEN_PAID);
    run.ends(WITHDRAWN);
    run.scene.pass(ofSeconds(2));

    assertThat(stepsOfDone(run)).containsExactly(run.dock.step);
  }

  @ParameterizedTest
  @CsvSource({"WITHDRAWN, 1", "CONFIRMED, 2"})
  void aReportWaitsForTheContinuationsNumber(RecordKind outcome, long step) throws RuleException {
    SlowDock run = continuesDuringSlowStep(PAID_THEN_DONE);
    assertThat(run.scene.reports()).isEmpty();
    run.ends(outcome);

    assertThat(stepsOfDone(run)).containsExactly(step);
    assertThat(run.scene.gaps()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"WITHDRAWN, 1", "CONFIRMED, 2"})
  void theNumberIsFoundLongAfterTheOutcome(RecordKind outcome, long step) throws RuleException {
    SlowDock run = continuesDuringSlowStep(DONE_THEN_PAID.replace("3s", "200s"));
    run.ends(outcome);
    run.scene.pass(ofSeconds(200));

    assertThat(stepsOfDone(run)).containsExactly(step);
  }

  @Test
  void aContinuationHasNoNumberWhileTheHandlerHangs() throws RuleException {
    SlowDock run = continuesDuringSlowStep(PAID_THEN_DONE);
    run.scene.pass(ofSeconds(8));

    assertThat(stepsOfDone(run)).hasSize(1).containsOnlyNulls();
  }

  @ParameterizedTest
  @CsvSource({"WITHDRAWN, 0", "CONFIRMED, 1"})
  void aWindowOfStepsGoesByTheOutcome(RecordKind outcome, int reports) throws RuleException {
    SlowDock run =
        continuesDuringSlowStep(
            "when Shop sends Load(shipment: s)"
                + " must be followed by Dock(s) sends Done(shipment: s) within 1 step or 4s");
    run.ends(outcome);
    run.scene.pass(ofSeconds(5));

    assertThat(run.scene.reports()).hasSize(reports);
    assertThat(run.scene.gaps()).isEmpty();
  }

  /** One of the dock's continuations sends Done while the dock's second step is tentative. */
  private static SlowDock continuesDuringSlowStep(String rule) throws RuleException {
    SlowDock run = new SlowDock(rule);
    SlowDock.Player dock = run.beginsSlowStep().dock;
    long now = Times.micros(run.scene.now());
    long strand = run.writer.begin(STRAND, now, dock, dock.role, 7, dock.step, true, Stamp.NONE);
    run.writer.cause(run.beforeUndecided, 1).message(null);
    run.writer.begin(SEND, now, dock, dock.role, 7, dock.step, true, strand);
    run.writer
        .cause(strand, Stamp.OWN)
        .message(new Shape("Done", List.of("Done"), List.of("shipment"), 1))
        .value(7);
    run.scene.pass(ofSeconds(1));
    return run;
  }

  private static Stream<@Nullable Long> stepsOfDone(SlowDock run) {
    return run.scene.reports().stream()
        .flatMap(report -> report.events().stream())
        .filter(event -> "Done".equals(event.message()))
        .map(Event::step);
  }

  /** The new owner starts from a checkpoint that is older than the suspect. */
  private static void assertSuspectIsCleared(String rule) throws RuleException {
    SlowDock run = new SlowDock(rule).beginsSlowStep();
    Scene scene = run.scene;
    scene.pass(ofSeconds(3));
    scene.checkpoint(true);
    scene.pass(ofSeconds(5));
    assertThat(scene.suspects()).hasSize(1);
    var stored = new SuspectedTriggers(List.of(scene.suspects().get(0).trigger()));

    scene.renewKeyOwners();
    IntStream.range(0, Keys.PARTITIONS).forEach(it -> scene.engine.noteSuspects(it, stored));
    scene.delayMessages(ofMillis(300));
    run.ends(WITHDRAWN);
    scene.pass(ofSeconds(10));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.suspects()).as("the suspects after the withdrawal").isEmpty();
  }
}
