package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Node;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The west node falls silent for good. It matters only if an order could join it to the east. */
class UnrelatedNodeTest {
  private static final String PAID = rule("must be preceded by any sends Ack(shipment: s)");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "must be preceded by any sends Ack(shipment: s)",
        "must be caused by any sends Ack(shipment: s)",
        "must be followed by any sends Confirm(shipment: s) within 2s",
        "must cause any sends Confirm(shipment: s) within 2s",
        "must be followed by Truck(s) sends Confirm(shipment: s) within 2 steps"
      })
  void aMissingEventIsReported(String clause) throws RuleException {
    Scene scene = new Scene(rule(clause));
    silence(scene, scene.west);
    // The ack is unordered, which takes a search through slices that lack the west.
    scene.east.start("Payment", 1).wakes().sends(new Ack(1));
    scene.pass(ofSeconds(1));
    Entity truck = scene.east.start("Truck", 1).receives(release(scene));
    truck.wakes().wakes();
    scene.pass(ofSeconds(5));

    assertThat(scene.reports())
        .singleElement()
        .matches(
            it ->
                it.assumptions().isEmpty()
                    || it.assumptions().equals(List.of(Report.NO_OUTSIDE_ORDER)));
    assertThat(scene.gaps()).singleElement().matches(gap -> List.of("west").equals(gap.nodes()));
  }

  @Test
  void aKeyThatTheUnrelatedNodeHasUsedTooIsStillDecided() throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when any sends Release(shipment: s) must be followed by Truck(s) sends Confirm(shipment: s) within 2 steps or 1h }");
    scene.west.thread("main").sends(new Release(1));
    silence(scene, scene.west);
    scene.east.start("Truck", 1).receives(release(scene)).wakes().wakes();
    scene.pass(ofSeconds(5));
    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
    assertThat(scene.gaps()).allMatch(gap -> List.of("west").equals(gap.nodes()));
  }

  @Test
  void aForbiddenOrderHolds() throws RuleException {
    Scene scene = new Scene(rule("must not be preceded by any sends Ack(shipment: s)"));
    silence(scene, scene.west);
    release(scene);
    scene.pass(ofSeconds(5));
    assertThat(scene.counts("r").held()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "must not be concurrent with any sends Ack(shipment: s) within 1s",
        "must be followed by any sends Confirm(shipment: s)"
      })
  void concurrencyAndTheEndOfHistoryNeedNoOrder(String clause) throws RuleException {
    String history = "history from any sends Book(shipment: s) until any sends Done(shipment: s)";
    Scene scene = new Scene(rule(clause).replace("when", history + " when"));
    silence(scene, scene.west);
    scene.fromOutside(new NodeKilledTest.Book(1));
    assertUnchecked(scene);
  }

  @Test
  void aChainOfAssociationsThroughAnEndedNodeCounts() throws RuleException {
    Scene scene = new Scene(PAID);
    Node between = scene.join("between");
    between.associatesWith(scene.east);
    between.associatesWith(scene.west);
    scene.pass(ofSeconds(1));
    between.exits();
    silence(scene, scene.west);
    assertUnchecked(scene);
  }

  @Test
  void aNodeThatHostedAnEntityCounts() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.west.start("Payment", 2).stops();
    silence(scene, scene.west);
    assertUnchecked(scene);
  }

  @Test
  void aLaterAssociationFlagsTheMatchesThatAreOpen() throws RuleException {
    Scene scene = new Scene(rule("must not be followed by any sends Ack(shipment: s) within 1h"));
    silence(scene, scene.west);
    release(scene);
    Instant at = scene.now();
    scene.pass(ofSeconds(5));
    assertThat(scene.isUnderGap("r", 1, at)).isFalse();

    scene.east.associatesWith(scene.west);
    scene.pass(ofSeconds(5));
    assertThat(scene.isUnderGap("r", 1, at)).isTrue();
  }

  @Test
  void anAssociationThatWasLostWithItsBatchIsNotTakenForNone() throws RuleException {
    Scene scene = new Scene(rule("must be preceded by any sends Ack(shipment: s) within 1s"));
    silence(scene, scene.west);
    scene.east.associatesWith(scene.west);
    scene.east.losesItsBatch();
    for (int second = 0; second < 4; second++) {
      scene.pass(ofSeconds(2));
      release(scene);
    }
    scene.pass(ofSeconds(30));
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").unchecked()).isEqualTo(4);
  }

  @Test
  void aRelatedNodesLossIsNotHiddenByOneThatLasts() throws RuleException {
    Scene scene = new Scene(rule("must not be followed by any sends Ack(shipment: s) within 1h"));
    Node peer = scene.join("peer");
    peer.associatesWith(scene.east);
    silence(scene, scene.west);
    release(scene);
    Instant at = scene.now();
    silence(scene, peer);
    assertThat(scene.isUnderGap("r", 1, at)).isTrue();
  }

  @Test
  void aCheckpointKeepsWhoIsUnrelated() throws RuleException {
    Scene scene = new Scene(PAID);
    silence(scene, scene.west);
    scene.checkpoint(true);
    scene.restartMonitors();
    release(scene);
    scene.pass(ofSeconds(5));
    assertThat(scene.reports()).hasSize(1);
  }

  private static String rule(String clause) {
    return "rule r { when Dock sends Release(shipment: s) " + clause + " }";
  }

  private static void silence(Scene scene, Node node) {
    scene.pass(ofSeconds(2));
    node.fallsSilent();
    scene.pass(ofSeconds(8));
  }

  private static Sent release(Scene scene) {
    return scene.east.start("Dock", 9).wakes().sends(new Release(1));
  }

  private static void assertUnchecked(Scene scene) {
    release(scene);
    Instant at = scene.now();
    scene.pass(ofSeconds(5));
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("r", 1, at)).isTrue();
  }
}
