package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;

/** Witnesses spare the usual flows their questions, and must never prove what is not so. */
class WitnessTest {
  @Test
  void aBusyActorsStepsBeforeTheTriggerReachesItNeedNoQuestion() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Entity truck = scene.west.start("Truck", 7);
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    Sent release = dock.wakes().sends(new Release(7));
    truck.wakes().wakes().wakes().wakes().wakes().wakes();
    truck.receives(release).sends(new Confirm(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("confirmed").held()).isEqualTo(1);
    assertThat(scene.engine.questions()).isZero();
  }

  @Test
  void stepsCountOnceALaterMessageHasOvertakenTheTrigger() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Entity truck = scene.west.start("Truck", 7);
    Entity dock = scene.east.start("Dock", 1);
    Entity yard = scene.east.start("Yard", 1);
    scene.pass(ofSeconds(1));
    Sent release = dock.wakes().sends(new Release(7));
    truck.receives(yard.receives(dock.wakes().sends("word")).sends("word"));
    truck.wakes().wakes().wakes().wakes().wakes();
    truck.receives(release).sends(new Confirm(7));
    scene.pass(ofSeconds(2));

    assertThat(shipments(scene.reports())).containsExactly(7L);
  }

  @Test
  void anEventThatEndsItsHistoryAtOnceNeedsNoQuestion() throws RuleException {
    Scene scene =
        new Scene(
            """
            rule released {
              history from any sends Ack(shipment: s) until any sends Confirm(shipment: s)
              when Payment(s) sends Ack(shipment: s)
              must be followed by Dock sends Release(shipment: s)
            }
            """);
    scene.pass(ofSeconds(1));
    Sent ack = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    Sent release = scene.east.start("Dock", 1).receives(ack).sends(new Release(7));
    scene.west.start("Truck", 7).receives(release).sends(new Confirm(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("released").held()).isEqualTo(1);
    assertThat(scene.engine.questions()).isZero();
  }

  @Test
  void anOrderThatWasFoundByWayOfALedgerIsNotTakenForOneThatAvoidsIt() throws RuleException {
    Scene scene =
        new Scene(
            PAID + PAID.replace("paid", "direct").replace("within", "through Shipment(s) within"));
    Entity shipment = scene.west.start("Shipment", 7);
    Sent ack = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    shipment.receives(scene.east.start("Ledger", 1).receives(ack).sends("word"));
    scene.pass(ofSeconds(3));
    scene.east.start("Dock", 1).receives(shipment.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").held()).isEqualTo(1);
    assertThat(scene.reports()).extracting(Report::rule).containsExactly("direct");
  }
}
