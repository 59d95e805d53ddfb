package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.NodeState.Status;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new owner starts from a checkpoint, and says again whatever the ledger may lack. */
class TakeoverTest {
  private final Scene scene = new Scene(CONFIRMED);

  TakeoverTest() throws RuleException {
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
  }

  @Test
  void aLateTakerStillOwnsUpToTheLastRecordsOfAGoneNode() {
    scene.findingsAreLost = true;
    scene.west.delayed = true;
    scene.west.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(1));
    scene.west.becomes(Status.GONE);
    scene.pass(ofSeconds(90));
    scene.restartMonitors();
    scene.pass(ofSeconds(2));

    assertThat(scene.isUnderGap(scene.west, "confirmed", 7, released)).isTrue();
  }

  @Test
  void aGapThatWasNeverStoredIsStatedByTheTaker() {
    scene.findingsAreLost = true;
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofMillis(200));
    scene.west.start("Truck", 7).wakes();
    scene.west.losesItsBatch();
    scene.pass(ofSeconds(5));
    scene.restartMonitors();
    scene.pass(ofSeconds(2));

    assertThat(scene.isUnderGap("confirmed", 7, released)).isTrue();
  }

  @Test
  void whatWasSkippedWithNoStoredGapIsCheckedByTheTaker() {
    scene.findingsAreLost = true;
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.skip(ofMillis(200));
    scene.pass(ofMillis(500));
    scene.restartMonitors();
    scene.pass(ofMinutes(61));

    assertThat(shipments(scene.reports())).containsExactly(7L);
    assertThat(scene.gaps()).isEmpty();
  }

  @ParameterizedTest(name = "the first owner''s findings were stored: {0}")
  @ValueSource(booleans = {true, false})
  void aReplayGivesOneReportAndCountsEachTriggerOnce(boolean stored) {
    scene.findingsAreLost = !stored;
    Entity dock = scene.east.start("Dock", 1);
    Sent seven = dock.wakes().sends(new Release(7));
    Sent eight = dock.wakes().sends(new Release(8));
    scene.west.start("Truck", 7).receives(seven).sends(new Confirm(7));
    scene.west.start("Truck", 8).receives(eight).wakes().wakes().wakes().wakes().wakes();
    scene.pass(ofSeconds(3));
    scene.restartMonitors();
    scene.pass(ofSeconds(3));

    assertThat(shipments(scene.reports())).containsExactly(8L);
    assertThat(scene.counts("confirmed"))
        .extracting(RuleCounts::triggers, RuleCounts::held, RuleCounts::violated)
        .containsExactly(2L, 1L, 1L);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void whatTheFirstOwnerStoresAfterTheTakeoverIsNotCountedAgain() {
    int partition = Keys.partition("confirmed", List.of(7L));
    long beforeItsLastWrite = Times.micros(scene.checkedThrough());
    byte[] checkpoint = scene.engine.checkpoint(partition, true).bytes();
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.pass(ofSeconds(3));

    scene.engine.adopt(partition, List.of(checkpoint), beforeItsLastWrite);
    scene.engine.stored(partition, Times.micros(scene.checkedThrough()));
    scene.pass(ofSeconds(3));

    assertThat(scene.counts("confirmed").triggers()).isEqualTo(1);
  }

  @Test
  void twoOwnersWhoseWritesOverlapCountEachTriggerOnce() {
    int partition = Keys.partition("confirmed", List.of(7L));
    long beforeItsLastWrite = Times.micros(scene.checkedThrough());
    byte[] checkpoint = scene.engine.checkpoint(partition, true).bytes();
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.pass(ofSeconds(3));

    scene.engine.adopt(partition, List.of(checkpoint), beforeItsLastWrite);
    scene.engine.stored(partition, beforeItsLastWrite);
    scene.pass(ofSeconds(3));

    assertThat(scene.counts("confirmed").triggers()).isEqualTo(1);
  }

  @Test
  void aLateCheckThatTheNextOwnerRepeatsCorrectsTheCountsOnce() throws RuleException {
    Scene paid = new Scene(Freight.PAID);
    paid.pass(ofSeconds(1));
    Sent ack = paid.west.start("Payment", 7).wakes().sends(new Freight.Ack(7));
    paid.hearLate(ofMillis(200));
    paid.pass(ofMillis(200));
    paid.east.start("Dock", 1).wakes().sends(new Release(8));
    paid.east.start("Dock", 2).receives(ack).sends(new Release(7));
    paid.pass(ofMillis(600));
    paid.checkpoint(true);
    assertThat(paid.counts("paid").unchecked()).isPositive();
    paid.pass(ofSeconds(3));
    assertThat(paid.counts("paid").unchecked()).isZero();

    paid.restartMonitors();
    paid.pass(ofSeconds(5));

    assertThat(paid.counts("paid"))
        .extracting(
            RuleCounts::triggers, RuleCounts::held, RuleCounts::violated, RuleCounts::unchecked)
        .containsExactly(2L, 1L, 1L, 0L);
  }

  @Test
  void aStoredReportStaysCountedThoughTheTakerCannotCheckItsTimeAgain() {
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(8));
    scene.west.start("Truck", 8).receives(release).wakes().wakes().wakes().wakes().wakes();
    scene.pass(ofSeconds(3));
    assertThat(scene.counts("confirmed").violated()).isEqualTo(1);

    scene.restartMonitors();
    scene.skip(ofMinutes(30));
    scene.pass(ofMinutes(1));

    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.counts("confirmed").violated()).isEqualTo(1);
    assertThat(scene.counts("confirmed").triggers()).isEqualTo(1);
  }

  /** Two concurrent triggers share one report, and four have six. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void reportedTriggersWhoseRecordsTheTakerLacksStayViolated(int docks) throws RuleException {
    Scene alone =
        new Scene(
            """
            rule alone {
              when Dock sends Release(shipment: s)
              must not be concurrent with Dock sends Release(shipment: s) within 1s
            }
            """);
    alone.pass(ofSeconds(2));
    alone.checkpoint(true);
    Instant checkpointed = alone.now();
    for (int dock = 0; dock < docks; dock++) {
      alone.east.start("Dock", dock).wakes().sends(new Release(7));
    }
    alone.pass(ofSeconds(3));
    assertThat(alone.reports()).hasSize(docks * (docks - 1) / 2);

    alone.engine.losePieces(Times.micros(checkpointed));
    alone.restartMonitors();
    alone.pass(ofSeconds(5));
    alone.east.start("Dock", 8).wakes().sends(new Release(8));
    alone.west.start("Dock", 9).wakes().sends(new Release(8));
    alone.pass(ofSeconds(5));

    assertThat(alone.counts("alone"))
        .extracting(RuleCounts::triggers, RuleCounts::violated, RuleCounts::unchecked)
        .containsExactly(docks + 2L, docks + 2L, 0L);
  }

  @Test
  void aReportedTriggerThatTheTakerLeavesUncheckedCountsOnlyAsViolated() {
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(8));
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    Instant checkpointed = scene.now();
    scene.west.start("Truck", 8).receives(release).wakes().wakes().wakes().wakes().wakes();
    scene.pass(ofSeconds(3));

    scene.engine.losePieces(Times.micros(checkpointed));
    scene.restartMonitors();
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.counts("confirmed"))
        .extracting(RuleCounts::triggers, RuleCounts::violated, RuleCounts::unchecked)
        .containsExactly(1L, 1L, 0L);
  }

  @Test
  void aTriggerUnderAGapThatIsThenReportedCountsAsViolated() throws RuleException {
    Scene once =
        new Scene(
            """
            rule once {
              when Dock sends Release(shipment: s)
              must not be followed by Dock sends Confirm(shipment: s) within 10m
            }
            """);
    Entity dock = once.east.start("Dock", 1);
    dock.wakes().sends(new Release(7));
    once.pass(ofSeconds(1));
    dock.wakes();
    once.east.losesItsBatch();
    once.pass(ofSeconds(8));
    assertThat(once.counts("once").unchecked()).isEqualTo(1);

    dock.wakes().sends(new Confirm(7));
    once.pass(ofSeconds(3));

    assertThat(once.reports()).hasSize(1);
    assertThat(once.counts("once"))
        .extracting(RuleCounts::triggers, RuleCounts::violated, RuleCounts::unchecked)
        .containsExactly(1L, 1L, 0L);
  }

  @ParameterizedTest
  @EnumSource(names = {"LIVE", "GONE"})
  void aSilenceThatEndsWhileNoMonitorRunsIsClosedByTheTaker(Status end) {
    scene.west.fallsSilent();
    scene.pass(ofSeconds(8));
    scene.checkpoint(true);
    Instant silent = scene.now();
    scene.judgesNothing = true;
    scene.west.becomes(end);
    scene.pass(ofSeconds(1));
    scene.judgesNothing = false;
    scene.restartMonitors();
    scene.pass(ofSeconds(3));

    assertThat(scene.gaps())
        .singleElement()
        .satisfies(gap -> assertThat(gap.to()).isAfterOrEqualTo(silent));
  }

  /** The checkpoint has the triggers' states before the ledger has their counts. */
  @ParameterizedTest
  @ValueSource(ints = {100, 200, 300, 400, 1_000})
  void countsAreExactHoweverSoonAfterACheckpointTheOwnerDies(int millis) {
    Entity dock = scene.east.start("Dock", 1);
    for (int round = 0; round < 20 + millis / 100; round++) {
      scene
          .west
          .start("Truck", round)
          .receives(dock.wakes().sends(new Release(round)))
          .sends(new Confirm(round));
      dock.wakes().sends(new Unreadable.Release());
      scene.pass(ofMillis(100));
      if (round == 19) {
        scene.checkpoint(true);
      }
    }

    scene.restartMonitors();
    scene.pass(ofSeconds(3));

    long each = 20L + millis / 100;
    assertThat(scene.counts("confirmed"))
        .extracting(RuleCounts::triggers, RuleCounts::held, RuleCounts::unchecked)
        .containsExactly(2 * each, each, each);
  }

  private static final class Unreadable {
    record Release() {}
  }
}
