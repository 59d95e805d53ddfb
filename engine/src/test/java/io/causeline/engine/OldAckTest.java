package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.chain;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.rules.RuleException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of an old event is found in the monitors' archives. */
@SuppressWarnings("NullAway.Init") // Each test begins with pay().
class OldAckTest {
  private static final String STRICT = PAID.replace("within", "through Shipment(s) within");

  private Scene scene;
  private Entity dock;
  private Entity shipment;
  private Entity payment;
  private Sent ack;
  private Instant released;

  private void pay(String rules) throws RuleException {
    pay(new Scene(rules));
  }

  private void pay(Scene in) {
    scene = in;
    dock = scene.east.start("Dock", 1);
    shipment = scene.west.start("Shipment", 7);
    payment = scene.east.start("Payment", 7);
    ack = payment.receives(shipment.wakes().sends("capture")).sends(new Ack(7));
  }

  private void release() {
    dock.receives(shipment.wakes().sends("go")).sends(new Release(7));
    released = scene.now();
    scene.pass(ofSeconds(2));
  }

  private void keepBusy(Entity entity) {
    for (int step = 0; step < 200; step++) {
      entity.wakes();
    }
  }

  private void assertHeld() {
    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("paid").held()).isEqualTo(1);
  }

  private void assertReported() {
    assertThat(scene.gaps()).isEmpty();
    assertThat(shipments(scene.reports())).containsExactly(7L);
    assertThat(scene.reports().get(0).complete()).isTrue();
    assertThat(chain(scene.reports().get(0)))
        .contains("Payment/7 RECEIVE String", "Payment/7 SEND Ack", "Dock/1 SEND Release");
  }

  private void assertUnchecked() {
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
  }

  @Test
  void anAckThatNobodyHeardIsReportedADayLaterThoughTheDockIsBusy() throws RuleException {
    pay(PAID);
    scene.pass(ofDays(1));
    keepBusy(dock);
    release();
    assertReported();
  }

  @Test
  void anAckThatStayedAmongAFewActorsIsReportedAfterARestart() throws RuleException {
    pay(PAID);
    Entity ledger = scene.west.start("Ledger", 1).receives(ack);
    scene.pass(ofMinutes(10));
    scene.east.start("Archive", 1).receives(ledger.wakes().sends("file"));
    payment.stops();
    scene.pass(ofMinutes(10));
    scene.checkpoint(true);
    scene.restartMonitors();
    scene.pass(ofMinutes(10));
    release();
    assertReported();
  }

  @ParameterizedTest(name = "the rule has through: {0}")
  @ValueSource(booleans = {false, true})
  void aRequestThatWaitedAtABusyDockStillCounts(boolean through) throws RuleException {
    pay(through ? STRICT : PAID);
    shipment.receives(ack);
    keepBusy(scene.west.start("Ledger", 1).receives(shipment.sends("book it")));
    scene.pass(ofMinutes(10));
    shipment.stops();
    scene.pass(ofHours(1));
    dock.receives(scene.east.start("Shipment", 7).wakes().sends("go"));
    keepBusy(dock);
    scene.pass(ofMinutes(5));
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(2));
    assertHeld();
  }

  @ParameterizedTest(name = "{0} s before the release")
  @ValueSource(ints = {0, 60, 100, 600})
  void anAckThatIsDeliveredLateCounts(int seconds) throws RuleException {
    pay(PAID);
    scene.pass(ofMinutes(10));
    shipment.receives(ack);
    scene.pass(ofSeconds(seconds));
    release();
    assertHeld();
  }

  @ParameterizedTest(name = "{0} s before the release")
  @ValueSource(ints = {0, 60, 100, 600})
  void whatThePaymentSendsInItsNextIncarnationIsAfterTheAck(int seconds) throws RuleException {
    pay(PAID);
    payment.stops();
    scene.pass(ofMinutes(10));
    shipment.receives(scene.west.start("Payment", 7).wakes().sends("status"));
    scene.pass(ofSeconds(seconds));
    release();
    assertHeld();
  }

  @ParameterizedTest(name = "the rule has through: {0}")
  @ValueSource(booleans = {false, true})
  void anAckToABusyLedgerCountsUnlessThePathMayNotPassIt(boolean through) throws RuleException {
    pay(through ? STRICT : PAID);
    Entity ledger = scene.west.start("Ledger", 1).receives(ack);
    keepBusy(ledger);
    scene.pass(ofMinutes(10));
    shipment.receives(ledger.wakes().sends("statement"));
    scene.pass(ofMinutes(10));
    release();
    if (through) {
      assertReported();
    } else {
      assertHeld();
    }
  }

  @Test
  void anAckThatCausedNothingIsReportedWhenTheTriggersCausesHaveExpired() throws RuleException {
    pay(PAID.replace("preceded", "caused"));
    Sent go = shipment.wakes().sends("go");
    scene.pass(ofMinutes(10));
    Sent passed = scene.west.start("Yard", 1).receives(go).sends("go");
    scene.pass(ofMinutes(10));
    dock.receives(passed).sends(new Release(7));
    scene.pass(ofSeconds(2));
    assertThat(shipments(scene.reports())).containsExactly(7L);
  }

  @Test
  void anAckThatIsPassedOnSlowlyIsStillACause() throws RuleException {
    pay(PAID.replace("preceded", "caused"));
    scene.pass(ofMinutes(10));
    Sent go = shipment.receives(ack).sends("go");
    scene.pass(ofHours(1));
    dock.receives(go).sends(new Release(7));
    scene.pass(ofSeconds(2));
    assertHeld();
  }

  @Test
  void followingASlowChainDoesNotHoldBackTheCheck() throws RuleException {
    pay(PAID);
    shipment.receives(ack);
    for (int step = 0; step < 40; step++) {
      scene.pass(ofSeconds(1));
      shipment.wakes();
    }
    scene.pass(ofSeconds(38));
    scene.delayMessages(ofMillis(100));
    for (int second = 0; second < 12; second++) {
      scene.pass(ofSeconds(1));
      assertThat(scene.checkedThrough()).isAfter(scene.now().minusSeconds(7));
    }
  }

  @Test
  void aLossInBetweenLeavesTheTriggerUnchecked() throws RuleException {
    pay(PAID);
    scene.pass(ofMinutes(10));
    shipment.receives(ack);
    scene.west.losesItsBatch();
    scene.pass(ofMinutes(10));
    release();
    assertUnchecked();
  }

  @Test
  void aPaymentThatLivedTwiceAtOnceLeavesTheTriggerUnchecked() throws RuleException {
    pay(PAID);
    scene.pass(ofMinutes(10));
    shipment.receives(scene.west.start("Payment", 7).wakes().sends("status"));
    scene.pass(ofMinutes(10));
    release();
    assertUnchecked();
  }

  @Test
  void heardAcksLeaveRoomForOneThatNobodyHeard() throws RuleException {
    Scene crowded = new Scene(PAID);
    for (int other = 100; other < 120; other++) {
      Sent heard = crowded.east.start("Payment", other).wakes().sends(new Ack(other));
      crowded.west.start("Shipment", other).receives(heard);
    }
    crowded.pass(ofSeconds(10));
    pay(crowded);
    scene.pass(ofMinutes(10));
    release();
    assertReported();
  }

  @ParameterizedTest(name = "it is delivered: {0}")
  @ValueSource(booleans = {false, true})
  void anAckFromBeforeTheArchivesAgeLeavesTheTriggerUnchecked(boolean delivered)
      throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.archiveMicros = 600_000_000;
    config.archiveBytes = 1 << 18;
    pay(new Scene(config, PAID));
    scene.pass(ofMinutes(5));
    if (delivered) {
      shipment.receives(ack);
    }
    scene.pass(ofHours(2));
    release();

    assertUnchecked();
    assertThat(scene.gaps()).allMatch(gap -> gap.reason().contains("is older than what is kept"));
  }

  @ParameterizedTest(name = "monitor {0} loses its archive")
  @ValueSource(ints = {0, 1})
  void aCopyThatWasLostOnItsWayIsMadeAgain(int monitor) throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.archiveCopies = 2;
    config.slicesMove = true;
    Scene running = new Scene(config, PAID);
    running.pass(ofSeconds(5));
    pay(running);
    scene.loseMessagesBetweenMonitors();
    scene.pass(ofMillis(300));
    scene.engine.useNetwork((from, to, delivery) -> delivery.run());
    scene.pass(ofSeconds(3));
    scene.showCheckedThrough();
    scene.pass(ofMinutes(5));
    scene.checkpoint(true);
    scene.engine.loseArchive(monitor);
    scene.restartMonitors();
    scene.pass(ofSeconds(20));
    release();
    scene.pass(ofSeconds(5));

    assertReported();
  }

  @ParameterizedTest(name = "with {0} copies")
  @ValueSource(ints = {1, 2})
  void anArchiveThatIsLostLeavesTheTriggerUncheckedUnlessItHasACopy(int copies)
      throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.archiveCopies = copies;
    pay(new Scene(config, PAID));
    // Whichever monitor has lost its archive, neither side of the search can be seen whole.
    for (int slice = 0; slice < 4; slice++) {
      scene.pass(ofMillis(100));
      shipment.wakes();
    }
    scene.pass(ofMinutes(10));
    // The first monitor's archive is restored before the second's is lost.
    for (int monitor = 0; monitor < 2; monitor++) {
      scene.checkpoint(true);
      scene.engine.loseArchive(monitor);
      scene.restartMonitors();
      scene.pass(ofMinutes(10));
    }
    release();

    if (copies == 1) {
      assertUnchecked();
    } else {
      assertReported();
    }
  }
}
