package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.Gap;
import io.causeline.rules.RuleException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RuleChangeTest {
  private static final String PAID_JUST_NOW = PAID.replace("48h", "5s");

  @ParameterizedTest
  @ValueSource(strings = {"must", "must not"})
  void stepsThatANodeTookBeforeItHadTheRuleAreNotTakenForNone(String must) throws RuleException {
    Scene scene = new Scene(PAID);
    Entity truck = scene.west.start("Truck", 7);
    scene.apply(
        """
        actor Rig = name "7"
        rule r {
          when Dock sends Release(shipment: s)
          %s be followed by Rig(s) sends Confirm(shipment: s) within 2 steps or 15s
        }
        """
            .formatted(must));
    scene.east.takePlan();
    scene.pass(ofSeconds(1));
    truck.receives(scene.east.start("Dock", 1).wakes().sends(new Release(7)));
    truck.wakes().wakes().wakes();
    scene.pass(ofSeconds(2));
    scene.west.takePlan();
    scene.pass(ofSeconds(4));
    truck.wakes().sends(new Confirm(7));
    scene.pass(ofSeconds(20));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
  }

  @Test
  void anOpenMatchIsFlaggedWhenAnIdleNodeTurnsOutToLackItsRule() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.apply(
        """
        rule r {
          when Dock sends Release(shipment: s)
          must not be followed by Truck sends Confirm(shipment: s) within 1h
        }
        """);
    scene.east.takePlan();
    scene.pass(ofSeconds(3));
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.east.associatesWith(scene.west);
    scene.pass(ofSeconds(10));
    scene.west.start("Truck", 7).receives(release).sends(new Confirm(7));
    scene.pass(ofSeconds(8));

    assertThat(scene.isUnderGap("r", 7, released)).isTrue();
  }

  @Test
  void aNodeThatIsSlowToTakeARuleCausesNoFalseReport() throws RuleException {
    Scene scene = new Scene("");
    Entity dock = scene.east.start("Dock", 1);
    Entity payment = scene.west.start("Payment", 7);
    scene.apply(PAID_JUST_NOW);
    scene.east.takePlan();
    scene.pass(ofSeconds(20));

    // West does not yet record acks, so this release looks unpaid.
    dock.receives(payment.wakes().sends(new Ack(7))).sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(2));
    scene.west.takePlan();
    scene.pass(ofSeconds(6));
    dock.wakes().sends(new Release(8));
    scene.pass(ofSeconds(2));

    assertThat(shipments(scene.reports())).containsExactly(8L);
    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
    assertThat(scene.gaps())
        .extracting(Gap::reason)
        .contains("west did not yet run this version of the rule");
  }

  @Test
  void anUnchangedRuleKeepsItsOpenMatchesAndItsIds() throws RuleException {
    Scene changed = releasesAround(PAID + CONFIRMED);
    Scene untouched = releasesAround(CONFIRMED);

    assertThat(shipments(changed.reports())).containsExactly(8L);
    assertThat(changed.reports().get(0).id()).isEqualTo(untouched.reports().get(0).id());
    assertThat(changed.counts("confirmed").held()).isEqualTo(1);
    assertThat(changed.gaps()).noneMatch(gap -> gap.rules().contains("confirmed"));
  }

  /** Two matches open, the file is applied, and then one of the trucks confirms. */
  private static Scene releasesAround(String file) throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.west.start("Truck", 7);
    truck.receives(dock.wakes().sends(new Release(7)));
    dock.wakes().sends(new Release(8));
    scene.pass(ofSeconds(2));
    scene.apply(file);
    scene.east.takePlan();
    scene.pass(ofSeconds(10));
    truck.wakes().sends(new Confirm(7));
    scene.west.takePlan();
    scene.pass(ofHours(1));
    return scene;
  }

  @ParameterizedTest(name = "replaced: {0}")
  @ValueSource(booleans = {false, true})
  void aViolationThatIsStillOnItsWayWhenItsRuleEndsGetsAGap(boolean replaced) throws RuleException {
    Scene scene = new Scene(PAID);
    Entity dock = scene.east.start("Dock", 1);
    dock.wakes().sends(new Release(6));
    Instant longBefore = scene.now();
    scene.pass(ofSeconds(5));
    scene.east.delayed = true;
    dock.wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofMillis(200));
    scene.apply(replaced ? PAID_JUST_NOW : "");
    scene.east.delayed = false;
    scene.pass(ofSeconds(2));

    assertThat(shipments(scene.reports())).containsExactly(6L);
    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
    assertThat(scene.isUnderGap("paid", 6, longBefore)).isFalse();
  }

  @ParameterizedTest(name = "within {0}")
  @ValueSource(strings = {"5 steps or 1h", "5 steps"})
  void anOpenMatchGetsAGapThoughItsRuleEndsDuringATakeover(String window) throws RuleException {

    Scene scene = new Scene(CONFIRMED.replace("5 steps or 1h", window));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(10));
    scene.checkpoint(true);
    scene.judgesNothing = true;
    scene.pass(ofSeconds(1));
    scene.apply(CONFIRMED.replace("5 steps or 1h", "9 steps"));
    scene.pass(ofSeconds(60));
    scene.judgesNothing = false;
    scene.restartMonitors();
    scene.pass(ofSeconds(2));

    assertThat(scene.isUnderGap("confirmed", 7, released)).isTrue();
  }

  @Test
  void aRemovedRuleLeavesItsOpenMatchesUnderAGap() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(2));
    scene.apply("");
    scene.pass(ofHours(2));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("confirmed", 7, released)).isTrue();
    assertThat(scene.engine.stateBytes()).isZero();
  }

  @ParameterizedTest(name = "the monitors restart: {0}")
  @ValueSource(booleans = {false, true})
  void aTakeoverGivesNoGapToWhatHeldBeforeItsRuleWasRemoved(boolean restart) throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    scene.west.start("Truck", 7).receives(release).sends(new Confirm(7));
    scene.east.start("Dock", 2).wakes().sends(new Release(8));
    Instant stillOpen = scene.now();
    scene.pass(ofSeconds(2));
    scene.apply("");
    scene.pass(ofSeconds(15));
    if (restart) {
      scene.restartMonitors();
    } else {
      scene.adoptAll();
    }
    scene.pass(ofSeconds(5));

    assertThat(scene.isUnderGap("confirmed", 7, released)).isFalse();
    assertThat(scene.isUnderGap("confirmed", 8, stillOpen)).isTrue();
  }

  private static final String TWO_CLAUSES =
      """
      rule shipped {
        when Dock sends Release(shipment: s)
        FIRST
        must be preceded by Payment(p) sends Ack(shipment: s) where p > 0 within 48h
        must be followed by Truck(s) sends Confirm(shipment: s) within 1h
      }
      """;

  @ParameterizedTest(name = "with a takeover: {0}")
  @ValueSource(booleans = {false, true})
  void anEditKeepsTheEventsAndOpenMatchesOfTheOtherClauses(boolean takeover) throws RuleException {
    Scene scene = new Scene(TWO_CLAUSES.replace("FIRST", ""));
    Entity dock = scene.east.start("Dock", 1);
    Sent paidEarly = scene.west.start("Payment", 9).wakes().sends(new Ack(9));
    for (long shipment = 7; shipment <= 8; shipment++) {
      Sent ack = scene.west.start("Payment", shipment).wakes().sends(new Ack(shipment));
      scene.west.start("Truck", shipment).receives(dock.receives(ack).sends(new Release(shipment)));
    }
    Entity truck = scene.west.start("Truck", 9);
    scene.pass(ofSeconds(2));
    scene.checkpoint(true);

    scene.apply(
        TWO_CLAUSES.replace(
            "FIRST", "must not cause Dock(d) sends Confirm(shipment: s) within 1s"));
    scene.east.takePlan();
    scene.west.takePlan();
    scene.pass(ofSeconds(2));
    if (takeover) {
      scene.restartMonitors();
    }
    truck.receives(dock.receives(paidEarly).sends(new Release(9))).sends(new Confirm(9));
    dock.wakes().sends(new Release(10));
    scene.pass(ofHours(2));

    assertThat(scene.reports())
        .extracting(report -> report.bindings().get("s") + " breaks " + report.clause())
        .containsExactlyInAnyOrder("7 breaks 3", "8 breaks 3", "10 breaks 2", "10 breaks 3");
    assertThat(scene.counts("shipped").unchecked()).isZero();
    assertThat(scene.counts("shipped").open()).isZero();
    assertThat(scene.gaps()).allMatch(gap -> gap.reason().contains("being installed"));
  }

  @Test
  void onlyTheOpenMatchesOfAClauseThatIsRemovedGoUnchecked() throws RuleException {
    Scene scene =
        new Scene(TWO_CLAUSES.replace("FIRST", "must cause any sends Ack(shipment: s) within 2h"));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(2));

    scene.apply(TWO_CLAUSES.replace("FIRST", ""));
    scene.pass(ofHours(3));

    assertThat(scene.reports())
        .hasSize(2)
        .noneMatch(report -> report.clauseText().contains("cause"));
    assertThat(scene.isUnderGap("shipped", 7, released)).isTrue();
    assertThat(scene.counts("shipped").unchecked()).isEqualTo(1);
    assertThat(scene.counts("shipped").open()).isZero();
  }

  private static final class Renamed {
    record Ack(long shipmentId) {}

    record Release(long shipmentId) {}
  }

  @Test
  void alternativesOverARenamedFieldDecideBothVersions() throws RuleException {
    Scene scene =
        new Scene(
            """
            rule paid {
              when Dock sends Release(shipment: s) or Dock sends Release(shipmentId: s)
              must be preceded by any sends Ack(shipment: s) or any sends Ack(shipmentId: s) within 1m
            }
            """);
    Entity dock = scene.east.start("Dock", 1);
    Entity payment = scene.west.start("Payment", 1);

    dock.receives(payment.wakes().sends(new Ack(1))).sends(new Renamed.Release(1));
    dock.receives(payment.wakes().sends(new Renamed.Ack(2))).sends(new Release(2));
    dock.wakes().sends(new Release(3));
    dock.wakes().sends(new Renamed.Release(4));
    scene.pass(ofSeconds(2));

    assertThat(shipments(scene.reports())).containsExactlyInAnyOrder(3L, 4L);
    assertThat(scene.counts("paid").held()).isEqualTo(2);
    assertThat(scene.counts("paid").errors()).isEmpty();
    assertThat(scene.gaps()).isEmpty();
  }
}
