package io.causeline.engine;

import static io.causeline.engine.Services.PROOF;
import static io.causeline.engine.Services.event;
import static io.causeline.engine.Services.persists;
import static io.causeline.engine.Services.reads;
import static io.causeline.engine.Services.stores;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.Scene.Strand;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.Slices;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A query reads an event before the journal confirms it. All that follows the read is then after
 * the {@code persists}, though its clock is lower.
 */
@SuppressWarnings("NullAway.Init") // Each test begins with write().
class EarlyReadTest {
  private Scene scene;
  private Entity payment;
  private Sent write;

  @Test
  void aChainHoldsTheStepsFromBeforeTheConfirmation() throws RuleException {
    write("be followed by", "2 steps or 5s");
    Entity dock = scene.west.start("Dock", 7).receives(read());
    scene.pass(ofSeconds(1));
    confirm();
    scene.pass(ofMillis(500));
    dock.wakes().wakes();
    scene.pass(ofSeconds(10));

    assertThat(scene.reports()).singleElement().matches(Report::complete);
    assertThat(scene.reports().get(0).events())
        .filteredOn(event -> "Dock/7".equals(event.actor()))
        .extracting(Event::step)
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void aCountGoesOnAcrossAMoveThatBeganBeforeTheConfirmation() throws RuleException {
    write("be followed by", "1 steps or 1h");
    scene.west.start("Dock", 7).receives(read()).stops();
    scene.pass(ofSeconds(1));
    confirm();
    scene.pass(ofSeconds(4));
    scene.east.start("Dock", 7).wakes();
    scene.pass(ofSeconds(10));

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.reports()).singleElement().matches(Report::complete);
  }

  @ParameterizedTest
  @CsvSource({
    "be followed by, 5s, true",
    "cause, 5s, true",
    "cause, 3 steps or 5s, true",
    "not be followed by, 5s, true",
    "not cause, 5s, true",
    "not cause, 1h, true",
    "not cause, 3 steps, true",
    "be followed by, 5s, false",
    "cause, 5s, false",
    "not be followed by, 5s, false",
    "not cause, 5s, false",
    "not be concurrent with, 5s, false"
  })
  void aLossBeforeTheConfirmationMayHideTheRead(String relation, String window, boolean releaseToo)
      throws RuleException {
    write(relation, window);
    Entity dock = scene.west.start("Dock", 7);
    scene.pass(ofMillis(300));
    dock.receives(read());
    if (releaseToo) {
      dock.sends(new Release(7));
    }
    scene.west.losesItsBatch();
    scene.pass(ofMillis(500));
    if (!releaseToo) {
      dock.wakes().sends(new Release(7));
    }
    scene.pass(ofSeconds(2));
    Instant confirmed = confirm();
    scene.pass(ofSeconds(9));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("r", 7, confirmed)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"caused, 2, true", "preceded, 2, true", "preceded, 3, true", "preceded, 3, false"})
  void aTriggerAwaitsTheConfirmation(String relation, long eventRead, boolean keyIsBusy)
      throws RuleException {
    var config = new EngineConfig(64 << 20);
    config.busyKeyEvents = keyIsBusy ? 1 : config.busyKeyEvents;
    scene =
        new Scene(
            config,
            """
            rule r {
              when Dock sends Release(shipment: s)
              must be %s by Payment persists Ack(shipment: s) within 5s
            }
            """
                .formatted(relation));
    scene.pass(ofSeconds(6));
    Entity unread = scene.east.start("Payment", 8).wakes();
    unread.records(persists(new Ack(7), 1, unread.records(stores(1))));
    payment = scene.east.start("Payment", 7);
    write = payment.wakes().records(stores(2));
    // No rule names event 3, so it has no confirmation.
    payment.writes(3, PROOF);
    Strand reader = scene.west.thread("reader");
    reader.records(reads(event(eventRead, PROOF)));
    scene.west.start("Dock", 7).receives(reader.sends("paid")).sends(new Release(7));
    scene.pass(ofSeconds(1));
    confirm();
    scene.pass(ofSeconds(3));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.counts("r").held()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          when RELEASE must be preceded by ACK within 200ms                  | 0
          when RELEASE must be caused by ACK within 200ms                    | 0
          when ACK must be followed by RELEASE within 200ms                  | 0
          when ACK must cause RELEASE within 200ms                           | 0
          when ACK must be followed by Dock(s) sends Release within 2 steps or 200ms | 0
          when RELEASE must not be preceded by ACK within 200ms              | 1
          when RELEASE must not be caused by ACK within 200ms                | 1
          when ACK must not be followed by RELEASE within 200ms              | 1
          when ACK must not cause RELEASE within 200ms                       | 1
          when ACK must not be concurrent with RELEASE within 200ms          | 0
          when RELEASE must not be concurrent with ACK within 5s             | 0
          when RELEASE must be preceded by ACK unless Dock sends Confirm(shipment: s) between within 200ms | 0
          when RELEASE must be preceded by ACK through Dock(s) within 200ms  | 0
          when ACK then RELEASE within 200ms must be followed by Dock sends Confirm(shipment: s) within 1s | 1
          history from ACK when RELEASE must be preceded by ACK              | 0
          history from ACK until RELEASE when ACK must be followed by RELEASE | 0
          history from ACK until RELEASE when ACK must not be followed by RELEASE | 1
          never RELEASE then ACK within 5s                                   | 0
          when RELEASE must be followed by ACK within 5s                     | 1
          when ACK must be preceded by RELEASE within 5s                     | 1
          never ACK then RELEASE within 200ms                                | 1
          """)
  void aLateConfirmationPutsNoReadOutsideTheWindow(String rule, int reports) throws RuleException {
    for (boolean keyIsBusy : new boolean[] {false, true}) {
      var config = new EngineConfig(64 << 20);
      config.busyKeyEvents = keyIsBusy ? 1 : config.busyKeyEvents;
      String text =
          rule.replace("ACK", "Payment persists Ack(shipment: s)")
              .replace("RELEASE", "Dock sends Release(shipment: s)");
      scene = new Scene(config, "rule r { " + text + " }");
      scene.pass(ofSeconds(6));
      payment = scene.east.start("Payment", 7);
      write = payment.wakes().records(stores(2));
      scene.pass(ofMillis(50));
      scene.west.start("Dock", 7).receives(read()).sends(new Release(7));
      scene.pass(ofSeconds(2));
      confirm();
      scene.pass(ofSeconds(9));

      assertThat(scene.gaps()).as("busy: %s", keyIsBusy).isEmpty();
      assertThat(scene.reports()).as("busy: %s", keyIsBusy).hasSize(reports);
      assertThat(scene.reports().toString()).doesNotContain("outside the window");
    }
  }

  @Test
  void aTriggerAwaitsTheWriteThatOnlyBeginsItsHistory() throws RuleException {
    aLateConfirmationPutsNoReadOutsideTheWindow(
        "history from ACK when RELEASE must be preceded by Dock sends Confirm(shipment: s)", 1);
  }

  @Test
  void aHistoryDiscountsNoLossBetweenItsWriteAndTheConfirmation() throws RuleException {
    writeUnder(
        """
        history from Payment persists Ack(shipment: s)
        when Dock sends Confirm(shipment: s) must be preceded by Dock sends Release(shipment: s)
        """);
    scene.pass(ofMillis(300));
    Sent release = scene.west.start("Dock", 7).receives(read()).sends(new Release(7));
    scene.west.losesItsBatch();
    scene.pass(ofSeconds(2));
    confirm();
    scene.pass(ofSeconds(1));
    scene.west.start("Dock", 8).receives(release).sends(new Confirm(7));
    Instant confirmed = scene.now();
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap(scene.west, "r", 7, confirmed)).isTrue();
  }

  @Test
  void aConfirmationMayLieInTheWritesOwnSliceAndPastTheFrontier() throws RuleException {
    writeUnder(
        """
        when Dock sends Release(shipment: s)
        must not be preceded by Payment persists Ack(shipment: s) within 1s
        """);
    scene.west.start("Dock", 7).receives(read()).sends(new Release(7));
    long now = Times.micros(scene.now());
    scene.pass(Duration.of(Slices.lastMicro(Slices.of(now)) - 10 - now, ChronoUnit.MICROS));
    confirm();
    scene.pass(ofSeconds(3));

    assertThat(scene.reports()).hasSize(1);
  }

  private void write(String relation, String window) throws RuleException {
    writeUnder(
        "when Payment persists Ack(shipment: s) must %s Dock(s) sends Release(shipment: s) within %s"
            .formatted(relation, window));
  }

  private void writeUnder(String rule) throws RuleException {
    scene = new Scene("rule r { " + rule + " }");
    scene.pass(ofSeconds(1));
    payment = scene.east.start("Payment", 7);
    write = payment.wakes().records(stores(2));
  }

  private Sent read() {
    Strand reader = scene.west.thread("reader");
    reader.records(reads(event(2, PROOF)));
    return reader.sends("paid");
  }

  private Instant confirm() {
    payment.wakes().records(persists(new Ack(7), 2, write));
    return scene.now();
  }

  @Test
  void aWriteWhoseConfirmationWasLostLeavesLaterWritesChecked() throws RuleException {
    var shop =
        new Scene(
            "rule r { when any persists Ack(shipment: s)"
                + " must not be followed by any sends Release(shipment: s) within 2s }");
    shop.pass(Duration.ofSeconds(6));
    shop.east.start("Payment", 1).wakes().records(Services.stores(1));
    shop.pass(Duration.ofSeconds(1));
    shop.east.declaresLoss("the agent's process was killed");
    shop.pass(Duration.ofSeconds(10));
    Scene.Entity payment = shop.east.start("Payment", 2).wakes();
    Scene.Sent write = payment.records(Services.stores(2));
    payment.records(Services.persists(new Freight.Ack(2), 2, write));
    shop.pass(Duration.ofSeconds(8));

    assertThat(shop.counts("r").held()).isOne();
  }
}
