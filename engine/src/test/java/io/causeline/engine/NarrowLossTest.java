package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.report.Gap;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A loss touches only the verdicts that it could change, and its gap gives its own reason. */
class NarrowLossTest {
  private static final Object UNREADABLE = new Object();

  record Quote(long shipment, Object price) {}

  record Charge(long shipment, Object price) {}

  private static Scene charged(String quote) throws RuleException {
    return new Scene(
        "rule r { when Dock sends Charge(shipment: s, price: p) must be preceded by any sends "
            + quote
            + " within 1m }");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Quote(shipment: s, price: p)", "Quote(shipment: s, price: q) where q > 0"})
  void anUnreadableFieldLeavesOtherKeysChecked(String quote) throws RuleException {
    Scene scene = charged(quote);
    Entity dock = scene.east.start("Dock", 1);
    dock.wakes().sends(new Quote(7, UNREADABLE));
    scene.pass(ofSeconds(2));
    dock.wakes().sends(new Charge(7, 10));
    dock.wakes().sends(new Charge(8, 10));
    scene.pass(ofSeconds(2));

    assertThat(shipments(scene.reports())).containsExactly(8L);
    assertThat(shipments(scene.suspects())).containsExactly(7L);
    assertThat(scene.gaps())
        .extracting(Gap::reason)
        .containsExactly("an event that could change the verdict has an unreadable field or id");
  }

  @Test
  void theGapOfAnUnreadableTriggerNamesWhatWasReadable() throws RuleException {
    Scene scene = charged("Quote(shipment: s, price: p)");
    scene.east.start("Dock", 1).wakes().sends(new Charge(7, UNREADABLE));
    Instant charged = scene.now();
    scene.pass(ofSeconds(2));

    assertThat(scene.isUnderGap("r", 7, charged)).isTrue();
    assertThat(scene.isUnderGap("r", 8, charged)).isFalse();
  }

  @Test
  void anUnreadableTriggerCountsOnce() throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Dock sends Charge(price: p) or any sends Charge(price: p) must be caused by any sends Quote(price: p) }");
    scene.east.start("Dock", 1).wakes().sends(new Charge(7, UNREADABLE));
    scene.pass(ofSeconds(2));
    int another = (Keys.partition("r", List.of()) + 1) % Keys.PARTITIONS;
    scene.adopt(another, List.of());
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("r").triggers()).isEqualTo(1);
  }

  @Test
  void aWindowThatHoldsALossIsNotBlamedOnItsRule() throws RuleException {
    Scene scene = new Scene("");
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    scene.apply(PAID);
    scene.east.takePlan();
    scene.west.takePlan();
    scene.pass(ofSeconds(5));
    scene.east.declaresLoss("its ring was full");
    scene.pass(ofSeconds(5));
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps())
        .filteredOn(gap -> gap.keys() != null)
        .extracting(Gap::reason)
        .singleElement()
        .matches(reason -> !reason.contains("before the rule"));
  }

  @Test
  void aWindowFromBeforeItsRuleIsNotBlamedOnAnUnrelatedLoss() throws RuleException {
    Scene scene = new Scene("");
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    scene.apply(PAID);
    scene.east.takePlan();
    scene.west.takePlan();
    scene.pass(ofSeconds(5));
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps())
        .filteredOn(gap -> gap.keys() != null)
        .extracting(Gap::reason)
        .containsExactly("the window reaches back to before the rule was installed or switched on");
  }

  @Test
  void aGapNamesTheLossThatLiesInItsWindow() throws RuleException {
    Scene scene = new Scene(PAID.replace("48h", "10s"));
    scene.east.associatesWith(scene.west);
    scene.west.isSwitched(true);
    scene.pass(ofSeconds(1));
    scene.west.isSwitched(false);
    scene.pass(ofSeconds(30));
    scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    scene.east.losesItsBatch();
    scene.pass(ofSeconds(5));
    scene.west.start("Dock", 1).wakes().sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps())
        .filteredOn(gap -> gap.keys() != null)
        .extracting(Gap::reason)
        .singleElement()
        .asString()
        .contains("records of east are missing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"must", "must not"})
  void aMisdatedEventDecidesNoDeadlineOnAnotherNode(String must) throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Dock sends Release(shipment: s) "
                + must
                + " cause any receives Release(shipment: s) within 1s }");
    Entity truck = scene.west.start("Truck", 7);
    scene.pass(ofSeconds(1));
    truck.receives(scene.east.start("Dock", 1).wakes().sends(new Release(7)));
    scene.west.statesClockError(ofSeconds(3));
    scene.pass(ofSeconds(8));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
  }

  @Test
  void oneNodesClockErrorIsItsOwnLossAndStallsNothing() throws RuleException {
    Scene scene = new Scene(PAID.replace("48h", "2s"));
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    scene.west.start("Dock", 2).wakes().sends(new Release(6));
    Instant misdated = scene.now();
    scene.west.statesClockError(ofSeconds(60));
    scene.pass(ofSeconds(6));
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(shipments(scene.reports())).containsExactly(7L);
    assertThat(scene.isUnderGap(scene.west, "paid", 6, misdated)).isTrue();
    assertThat(scene.gaps()).allMatch(gap -> gap.reason().contains("clock"));
    assertThat(scene.checkedThrough()).isAfter(scene.now().minusSeconds(1));
  }
}
