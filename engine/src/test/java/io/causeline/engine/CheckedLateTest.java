package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.NodeState;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gap that says "checked late, 0 unchecked" tells a reader that it has all its reports. */
class CheckedLateTest {
  private static final int PARTITION = Keys.partition("r", List.of(7L));
  private static final String LIFELONG =
      """
      rule r {
        history from Dock sends Release(shipment: s) until any sends Confirm(shipment: s)
        when Dock sends Release(shipment: s)
        must be followed by any sends Ack(shipment: s)
      }
      """;

  /** A second slow search holds the first pass back, so the late one catches up while it waits. */
  @ParameterizedTest(name = "the first pass waits too: {0}")
  @ValueSource(booleans = {false, true})
  void aGapIsCheckedLateOnlyOnceItsReportsAreOut(boolean firstPassWaits) throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Dock sends Release(shipment: s)"
                + " must not be preceded by Dock sends Ack(shipment: s) within 1s }");
    Entity relay = scene.west.start("Relay", 1);
    Sent hop = scene.fromOutside("hop");
    for (int hops = 0; hops < 25; hops++) {
      hop = relay.receives(hop).sends("hop");
      scene.pass(ofMillis(200));
    }
    breaksTheRule(scene.east.start("Dock", 1).receives(hop));
    Instant broken = scene.now();
    scene.hearLate(ofSeconds(2));
    scene.pass(ofMillis(100));
    scene.delayMessages(ofMillis(100));
    if (firstPassWaits) {
      breaksTheRule(scene.east.start("Dock", 2).receives(hop));
    }

    for (int round = 0; round < 300 && !isCheckedLate(scene); round++) {
      scene.pass(ofMillis(100));
    }
    assertThat(isCheckedLate(scene)).isTrue();
    assertThat(scene.reports()).anyMatch(report -> !report.settledAt().isAfter(broken));
  }

  @ParameterizedTest(name = "{0} ms later")
  @ValueSource(ints = {1_300, 1_500, 5_000})
  void aMatchThatWasCheckedLateGetsANewGapAtTheNextLoss(int millis) throws RuleException {
    Scene scene = new Scene(LIFELONG);
    scene.pass(ofSeconds(1));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.pass(ofSeconds(1));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(7));
    scene.west.becomes(NodeState.Status.LIVE);
    scene.pass(ofMillis(millis));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(7));

    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
    assertThat(scene.gaps())
        .filteredOn(gap -> gap.keys() != null)
        .map(gap -> gap.checkedLate().get(PARTITION))
        .containsExactlyInAnyOrder(0L, null);
  }

  @ParameterizedTest(name = "opened {0}")
  @ValueSource(strings = {"before a silence", "in a silence"})
  void aMatchThatALatePassOpenedGetsAGapWhenItsPartitionIsLost(String when) throws RuleException {
    Scene scene = new Scene(LIFELONG);
    scene.pass(ofSeconds(1));
    Entity dock = scene.west.start("Dock", 1);
    if (when.equals("in a silence")) {
      scene.west.fallsSilent();
    }
    dock.wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(1));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(7));
    scene.west.becomes(NodeState.Status.LIVE);
    scene.pass(ofSeconds(100));
    assertThat(isStillUnderGap(scene, released)).isFalse();

    scene.adopt(PARTITION, List.of());
    scene.pass(ofSeconds(3));
    assertThat(isStillUnderGap(scene, released)).isTrue();
  }

  private static boolean isStillUnderGap(Scene scene, Instant at) {
    return scene.gaps().stream()
        .filter(gap -> !gap.from().isAfter(at) && (gap.to() == null || !gap.to().isBefore(at)))
        .anyMatch(gap -> gap.checkedLate().getOrDefault(PARTITION, 1L) > 0);
  }

  @Test
  void aTriggerWithAnUnreadableKeyIsLeftInEveryKeyRange() throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Dock sends Release(pallet: p)"
                + " must be preceded by any sends Ack(shipment: p) within 1s }");
    scene.pass(ofSeconds(1));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.hearLate(ofSeconds(2));
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("r").unchecked()).isOne();
    assertThat(scene.gaps().get(0).checkedLate().values())
        .hasSize(Keys.PARTITIONS)
        .containsOnly(1L);
  }

  @ParameterizedTest(name = "the monitors restart: {0}")
  @ValueSource(booleans = {false, true})
  void aClauseThatHasEndedMeanwhileKeepsItsCounts(boolean restart) throws RuleException {
    String rule =
        "rule r { when Dock sends Release(shipment: s) %s"
            + " must be preceded by Dock sends Ack(shipment: s) within 1s }";
    Scene scene =
        new Scene(rule.formatted("must be preceded by any sends Ack(shipment: s) within 2s"));
    scene.pass(ofSeconds(3));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(3));
    Entity dock = scene.east.start("Dock", 1).wakes();
    dock.sends(new Ack(7));
    dock.sends(new Release(7));
    scene.pass(ofSeconds(4));
    var before = scene.counts("r");
    assertThat(before.held()).isEqualTo(2);

    scene.apply(rule.formatted(""));
    scene.pass(ofSeconds(2));
    if (restart) {
      scene.checkpoint(true);
      scene.restartMonitors();
    }
    scene.west.becomes(NodeState.Status.LIVE);
    scene.pass(ofSeconds(10));

    assertThat(scene.counts("r").triggers()).isEqualTo(before.triggers());
    assertThat(scene.counts("r").held()).isEqualTo(2);
  }

  private static void breaksTheRule(Entity dock) {
    dock.sends(new Ack(7));
    dock.sends(new Release(7));
  }

  private static boolean isCheckedLate(Scene scene) {
    return scene.gaps().stream().anyMatch(gap -> gap.checkedLate().containsKey(PARTITION));
  }
}
