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
import io.causeline.report.Gap;
import io.causeline.rules.RuleException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RuleChangeTest {
  private static final String PAID_JUST_NOW = PAID.replace("48h", "5s");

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
}
