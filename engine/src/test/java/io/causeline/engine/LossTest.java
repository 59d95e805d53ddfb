package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LossTest {
  private final Scene scene = new Scene(PAID);
  private final Entity dock = scene.east.start("Dock", 1);

  LossTest() throws RuleException {}

  @Test
  void aSuspectBecomesAReportOrIsClearedWhenTheSilentNodeReturns() {
    releaseTwoWhileWestIsSilent();
    assertThat(scene.reports()).isEmpty();
    assertThat(shipments(scene.suspects())).containsExactlyInAnyOrder(7L, 8L);
    assertThat(scene.gaps()).anyMatch(gap -> gap.to() == null && gap.reason().contains("west"));

    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(3));

    assertThat(shipments(scene.reports())).containsExactly(8L);
    assertThat(scene.suspects()).isEmpty();
    assertThat(scene.gaps()).noneMatch(gap -> gap.to() == null);
  }

  @Test
  void thePartitionsNextOwnerClearsASuspectToo() {
    releaseTwoWhileWestIsSilent();
    scene.checkpoint(true);
    scene.restartMonitors();
    scene.pass(ofSeconds(1));

    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(5));

    assertThat(shipments(scene.reports())).containsExactly(8L);
    assertThat(scene.suspects()).isEmpty();
  }

  @Test
  void aPatternThatOnlyLateRecordsMatchHasMatched() {
    releaseTwoWhileWestIsSilent();

    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).singleElement().matches(report -> !report.neverMatched());
  }

  @Test
  void aSuspectStaysOneIfTheSilentNodeNeverReturns() {
    releaseTwoWhileWestIsSilent();

    scene.west.becomes(Status.GONE);
    scene.pass(ofMinutes(2));

    assertThat(scene.reports()).isEmpty();
    assertThat(shipments(scene.suspects())).containsExactlyInAnyOrder(7L, 8L);
    assertThat(scene.gaps()).noneMatch(gap -> gap.to() == null);
  }

  @Test
  void aStepThatWasLostLongBeforeATriggerLeavesItsWindowCountable() throws RuleException {
    Scene trucks = new Scene(Freight.CONFIRMED);
    Entity gate = trucks.east.start("Dock", 1);
    Entity truck = trucks.west.start("Truck", 7);
    trucks.pass(ofSeconds(1));
    truck.wakes();
    trucks.west.losesItsBatch();
    trucks.pass(ofSeconds(10));

    Sent release = gate.wakes().sends(new Release(7));
    Instant released = trucks.now();
    truck.receives(release).sends(new Freight.Confirm(7));
    trucks.pass(ofSeconds(2));

    assertThat(trucks.gaps()).isNotEmpty();
    assertThat(trucks.isUnderGap("confirmed", 7, released)).isFalse();
    assertThat(trucks.counts("confirmed").held()).isEqualTo(1);
  }

  /** Shipment 7 is paid for on the silent node; shipment 8 is not paid for at all. */
  private void releaseTwoWhileWestIsSilent() {
    Entity payment = scene.west.start("Payment", 7);
    scene.pass(ofSeconds(1));
    scene.west.becomes(Status.SILENT);
    scene.pass(ofSeconds(1));
    dock.receives(payment.wakes().sends(new Ack(7))).sends(new Release(7));
    dock.wakes().sends(new Release(8));
    scene.pass(ofSeconds(8));
  }

  /** The same messages, from a version of the application that renamed their field. */
  private interface Renamed {
    record Ack(long consignment) {}

    record Release(long consignment) {}
  }

  @Test
  void anAckThatLacksTheFieldIsAnErrorAndNoViolation() {
    Sent ack = scene.west.start("Payment", 7).wakes().sends(new Renamed.Ack(7));
    dock.receives(ack).sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").errors())
        .singleElement()
        .asString()
        .contains("Ack", "shipment");
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
  }

  @Test
  void aTriggerThatLacksTheFieldIsAnErrorAndNoPass() {
    dock.wakes().sends(new Renamed.Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").errors())
        .singleElement()
        .asString()
        .contains("Release", "shipment");
    assertThat(scene.counts("paid").held()).isZero();
    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
  }

  @Test
  void aTriggerFromANodesSilenceIsReportedLateAndNeedsNoSecondGap() throws RuleException {
    Scene returning = new Scene(PAID);
    Entity dock = returning.west.start("Dock", 1);
    returning.pass(ofSeconds(1));
    returning.west.fallsSilent();
    dock.wakes().sends(new Release(7));
    Instant released = returning.now();
    returning.pass(ofSeconds(15));
    returning.west.becomes(Status.LIVE);
    returning.pass(ofSeconds(3));

    assertThat(shipments(returning.reports())).containsExactly(7L);
    assertThat(returning.counts("paid").triggers()).isEqualTo(1);
    assertThat(returning.isUnderGap(returning.west, "paid", 7, released)).isTrue();
    assertThat(returning.gaps()).allMatch(gap -> gap.reason().equals("west fell silent"));
  }

  @Test
  void aMatchThatLateCheckingCannotReadAgainIsNotLostSilently() throws RuleException {
    Scene late = new Scene(CONFIRMED.replace("5 steps or 1h", "5m"));
    late.pass(ofSeconds(1));
    late.west.fallsSilent();
    late.pass(ofSeconds(2));
    late.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = late.now();
    late.pass(ofSeconds(20));
    late.engine.losePieces(Times.micros(released));
    late.west.becomes(Status.LIVE);
    late.pass(ofMinutes(6));

    assertThat(late.isUnderGap("confirmed", 7, released)).isTrue();
  }

  @Test
  void whatLateCheckingCannotReadAgainStaysCheckedForRulesWithShorterWindows()
      throws RuleException {
    loseOldRecordsOfNodeThatIs(Status.LIVE);
  }

  @Test
  void soItDoesIfItsNodeHasGoneSince() throws RuleException {
    loseOldRecordsOfNodeThatIs(Status.GONE);
  }

  private static void loseOldRecordsOfNodeThatIs(Status status) throws RuleException {
    Scene late = new Scene(CONFIRMED.replace("5 steps or 1h", "5m") + Freight.PAID);
    late.pass(ofSeconds(1));
    late.west.fallsSilent();
    late.pass(ofSeconds(2));
    late.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = late.now();
    late.pass(ofSeconds(20));
    late.showCheckedThrough();
    late.engine.losePieces(Times.micros(released));
    late.east.becomes(status);
    late.west.becomes(Status.LIVE);
    late.pass(ofSeconds(10));

    assertThat(late.isUnderGap("confirmed", 8, released)).isTrue();
    assertThat(late.isUnderGap("paid", 8, released)).isFalse();
  }

  /**
   * The second release makes the key ask about the first ack in the turn that tells of the loss.
   */
  @Test
  void anOpenMatchIsFlaggedThoughItsKeyWaitsWhenALossIsFound() throws RuleException {
    Scene both =
        new Scene(PAID + CONFIRMED.replace("must be", "must not be").replace("5 steps or ", ""));
    both.east.associatesWith(both.west);
    Entity gate = both.east.start("Dock", 1);
    gate.wakes().sends(new Release(7));
    Instant released = both.now();
    both.pass(ofSeconds(20));
    both.east.start("Payment", 7).wakes().sends(new Ack(7));
    gate.wakes().sends(new Release(7));
    both.west.statesClockError(ofSeconds(1));
    both.pass(ofSeconds(8));

    assertThat(both.isUnderGap("confirmed", 7, released)).isTrue();
  }
}
