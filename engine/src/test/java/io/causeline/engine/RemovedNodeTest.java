package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Node;
import io.causeline.report.Incident;
import io.causeline.report.NodeState.Status;
import io.causeline.rules.RuleException;
import java.time.Instant;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The west node falls silent and is removed from its cluster. It may run on, and join again. */
class RemovedNodeTest {
  private static final String PAID = "must be preceded by any sends Ack(shipment: s) within 2s";
  private static final String UNTIL =
      "history from any sends Release(shipment: s) until any sends Confirm(shipment: s)";

  @ParameterizedTest
  @ValueSource(strings = {PAID, "must be followed by any sends Ack(shipment: s) within 2s"})
  void orderIsDecidedOnTheOtherMembers(String clause) throws RuleException {
    Scene scene = removed(clause);
    assertReported(scene);
    assertThat(scene.isUnderGap(scene.west, "r", 2, scene.now())).as("its own triggers").isTrue();
  }

  @Test
  void aMatchThatAnUntilEndsUnansweredIsReported() throws RuleException {
    Scene scene = removed(UNTIL, "must be followed by any sends Ack(shipment: s)");
    Entity dock = scene.east.start("Dock", 9).wakes();
    dock.sends(new Release(1));
    scene.pass(ofSeconds(3));
    dock.wakes().sends(new Confirm(1));
    scene.pass(ofSeconds(6));
    assertThat(scene.reports()).hasSize(1);
  }

  @Test
  void itIsASuspectThatNamesTheLossIfItsTriggerLeadsToAWrite() throws RuleException {
    Scene scene = removed(UNTIL, "must be followed by any sends Ack(shipment: s)");
    Entity dock = scene.east.start("Dock", 9).wakes();
    dock.sends(new Release(1));
    dock.writes(1, 1);
    scene.pass(ofSeconds(3));
    dock.wakes().sends(new Confirm(1));
    scene.pass(ofSeconds(6));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.gaps())
        .filteredOn(gap -> !gap.suspects().isEmpty())
        .singleElement()
        .matches(gap -> gap.reason().contains("west fell silent"));
  }

  @Test
  void concurrencyIsNot() throws RuleException {
    assertUnchecked(removed("must not be concurrent with any sends Ack(shipment: s) within 1s"));
  }

  @Test
  void aWindowThatReachesBackToItsRemovalIsNot() throws RuleException {
    assertUnchecked(removed("must be preceded by any sends Ack(shipment: s) within 12s"));
  }

  @Test
  void anUnorderedEventOfAnEntityThatMovedIsReported() throws RuleException {
    Scene scene = cluster(PAID);
    scene.west.start("Dock", 9).wakes();
    scene.west.start("Payment", 1).wakes();
    remove(scene);
    Entity payment = scene.east.start("Payment", 1);
    payment.wakes().sends(new Ack(1));
    assertReported(scene);
  }

  @Test
  void whatItMayHaveWrittenToTheJournalSinceCounts() throws RuleException {
    Scene scene = cluster(PAID);
    scene.west.canPersist();
    scene.west.start("Dock", 8).wakes();
    // So many writes that the monitors no longer remember which states were reached.
    Entity busy = scene.east.start("Truck", 1).wakes();
    LongStream.range(100, 2_100).forEach(state -> busy.writes(state, 1));
    remove(scene);

    scene.east.start("Dock", 7).recoversEventOfAge(7, ofMillis(500)).wakes().sends(new Release(1));
    Instant at = scene.now();
    scene.pass(ofSeconds(1));
    scene.east.start("Dock", 6).wakes().sends(new Release(2));
    scene.pass(ofSeconds(6));

    assertThat(scene.isUnderGap("r", 1, at)).isTrue();
    assertThat(scene.reports()).singleElement().matches(it -> it.bindings().containsValue(2L));
  }

  @Test
  void itCountsAgainOnceItRejoins() throws RuleException {
    Scene scene = removed(PAID);
    scene.east.associatesWith(scene.west);
    assertUnchecked(scene);
  }

  @Test
  void aRejoinFlagsTheMatchesThatAreOpen() throws RuleException {
    Scene scene = removed("must not be followed by any sends Ack(shipment: s) within 1h");
    Instant at = release(scene);
    assertThat(scene.isUnderGap("r", 1, at)).isFalse();

    scene.east.associatesWith(scene.west);
    scene.pass(ofSeconds(5));
    assertThat(scene.isUnderGap("r", 1, at)).isTrue();
  }

  @Test
  void aRejoinThatWasLostWithItsBatchIsNotTakenForNone() throws RuleException {
    Scene scene = removed("must be preceded by any sends Ack(shipment: s) within 1s");
    scene.east.associatesWith(scene.west);
    scene.east.losesItsBatch();
    for (int round = 0; round < 4; round++) {
      scene.pass(ofSeconds(2));
      scene.east.start("Dock", round).wakes().sends(new Release(1));
    }
    scene.pass(ofSeconds(30));
    assertThat(scene.counts("r").unchecked()).isEqualTo(4);
  }

  @Test
  void aSecondRemovalCutsItOffAgain() throws RuleException {
    Scene scene = removed(PAID);
    scene.east.associatesWith(scene.west);
    scene.pass(ofSeconds(40));
    scene.east.partsFrom(scene.west, true);
    scene.pass(ofSeconds(3));
    assertReported(scene);
  }

  @Test
  void itCountsWhileAnyNodeThatIsHeardIsInTouchWithIt() throws RuleException {
    Scene scene = cluster(PAID);
    Node between = scene.join("between");
    between.associatesWith(scene.west);
    between.associatesWith(scene.east);
    remove(scene);
    assertUnchecked(scene);

    between.partsFrom(scene.west, false);
    scene.pass(ofSeconds(3));
    assertReported(scene);
  }

  @Test
  void itCountsUntilTheEndOfTheLastNodeThatWasInTouch() throws RuleException {
    Scene scene = cluster("must be preceded by any sends Ack(shipment: s) within 5s");
    Node between = scene.join("between");
    between.associatesWith(scene.west);
    remove(scene);
    between.exits();
    scene.pass(ofSeconds(1));
    between.hasExited();
    assertUnchecked(scene);
    assertReported(scene);
  }

  @Test
  void aQuarantineWithNoRemovalIsNotEnough() throws RuleException {
    Scene scene = cluster(PAID);
    scene.pass(ofSeconds(6));
    scene.west.fallsSilent();
    scene.east.partsFrom(scene.west, false);
    scene.pass(ofSeconds(10));
    assertUnchecked(scene);
  }

  @Test
  void checkpointsAndSkipsDoNotUndoARemoval() throws RuleException {
    Scene scene = removed(PAID);
    scene.skip(ofSeconds(3));
    scene.pass(ofSeconds(10));
    scene.checkpoint(true);
    scene.restartMonitors();
    assertReported(scene);
  }

  @Test
  void theOperatorsWordChangesNoVerdictOnOrder() throws RuleException {
    Scene scene = removed(PAID);
    scene.west.becomes(Status.GONE);
    scene.pass(ofSeconds(1));
    assertReported(scene);
  }

  @Test
  void itsReturnWithAWrongClockUndoesNoVerdict() throws RuleException {
    assertThatItsReturnUndoesNothing(true);
  }

  /** The find gale-3-declared. */
  @Test
  void itsReturnWithADeclaredLossUndoesNoVerdict() throws RuleException {
    assertThatItsReturnUndoesNothing(false);
  }

  private static void assertThatItsReturnUndoesNothing(boolean clockWasFrozen)
      throws RuleException {
    Scene scene = cluster("must not be preceded by any sends Ack(shipment: s) within 1s");
    scene.pass(ofSeconds(6));
    scene.west.paused = true;
    scene.west.fallsSilent();
    remove(scene);
    Instant at = release(scene);
    assertThat(scene.counts("r").held()).isOne();

    if (clockWasFrozen) {
      scene.west.statesClockError(ofSeconds(30));
    } else {
      scene.west.declaresLoss("a hook failed");
    }
    scene.west.paused = false;
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(20));

    assertThat(scene.counts("r").held()).isOne();
    assertThat(scene.isUnderGap("r", 1, at)).isFalse();
    assertThat(Incident.of(scene.gaps())).as("one incident").hasSize(1);
  }

  private static Scene cluster(String clause) throws RuleException {
    return cluster("", clause);
  }

  private static Scene cluster(String history, String clause) throws RuleException {
    Scene scene =
        new Scene("rule r { " + history + " when Dock sends Release(shipment: s) " + clause + " }");
    scene.east.associatesWith(scene.west);
    return scene;
  }

  private static Scene removed(String clause) throws RuleException {
    return removed("", clause);
  }

  private static Scene removed(String history, String clause) throws RuleException {
    Scene scene = cluster(history, clause);
    remove(scene);
    return scene;
  }

  private static void remove(Scene scene) {
    scene.pass(ofSeconds(6));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(8));
    scene.east.partsFrom(scene.west, true);
    scene.pass(ofSeconds(10));
  }

  private static Instant release(Scene scene) {
    Entity dock = scene.east.start("Dock", 9).wakes();
    dock.sends(new Release(1));
    Instant at = scene.now();
    dock.stops();
    scene.pass(ofSeconds(6));
    return at;
  }

  private static void assertReported(Scene scene) {
    Instant at = release(scene);
    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.isUnderGap("r", 1, at)).isFalse();
  }

  private static void assertUnchecked(Scene scene) {
    Instant at = release(scene);
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("r", 1, at)).isTrue();
  }
}
