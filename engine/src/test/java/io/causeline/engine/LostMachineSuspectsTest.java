package io.causeline.engine;

import static io.causeline.engine.Freight.chain;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.HangsOn;
import io.causeline.report.Json;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The west node is silent. What the east one does looks like a violation, and may be none. */
class LostMachineSuspectsTest {
  private static final String RELEASE = "when Dock sends Release(shipment: s) ";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aForbiddenEventThatALostOneMayHaveCancelled(boolean broken) throws RuleException {
    Scene scene =
        withWestSilent(
            RELEASE
                + "must not be preceded by any sends Ack(shipment: s)"
                + " unless any sends Confirm(shipment: s) between within 1s");
    Entity payment = scene.east.start("Payment", 1).wakes();
    Sent ack = payment.sends(new Ack(1));
    Sent hop = payment.sends("hop");
    Entity dock = scene.east.start("Dock", 1).receives(ack);
    if (!broken) {
      Entity truck = scene.west.start("Truck", 1).receives(hop);
      dock.receives(truck.sends(new Confirm(1)));
    }
    dock.sends(new Release(1));

    assertThat(chain(suspect(scene))).contains("Payment/1 SEND Ack", "Dock/1 SEND Release");
    assertSettledByItsReturn(scene, broken);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPairThatALostPathMayHaveOrdered(boolean broken) throws RuleException {
    Scene scene =
        withWestSilent(
            RELEASE + "must not be concurrent with any sends Ack(shipment: s) within 1s");
    releasesAfterWordFromWest(scene, !broken);

    Report suspect = suspect(scene);
    assertThat(chain(suspect)).contains("Payment/1 SEND Ack", "Dock/1 SEND Release");
    assertThat(suspect.toString()).doesNotContain("neither waited");
    assertSettledByItsReturn(scene, broken);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aForbiddenOrderWhosePathIsLost(boolean broken) throws RuleException {
    Scene scene =
        withWestSilent(RELEASE + "must not be caused by any sends Ack(shipment: s) within 1s");
    releasesAfterWordFromWest(scene, broken);

    assertThat(suspect(scene).complete()).isFalse();
    assertSettledByItsReturn(scene, broken);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSequenceWhoseOrderIsLost(boolean broken) throws RuleException {
    Scene scene =
        withWestSilent(
            "when Payment sends Ack(shipment: s) then Dock sends Release(shipment: s)"
                + " must be followed by any sends Confirm(shipment: s) within 1s");
    releasesAfterWordFromWest(scene, broken);

    assertThat(chain(suspect(scene))).contains("Dock/1 SEND Release");
    assertSettledByItsReturn(scene, broken);
  }

  @Test
  void aStepWindowWithNoDeadlineOnceMoreThanItsStepsAreSeen() throws RuleException {
    Scene scene =
        withWestSilent(
            RELEASE + "must be followed by Truck(s) sends Confirm(shipment: s) within 2 steps");
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(1));
    Entity truck = scene.east.start("Truck", 1).receives(release).wakes();
    scene.pass(ofSeconds(4));
    assertThat(scene.suspects()).isEmpty();
    truck.wakes();

    assertThat(chain(suspect(scene))).contains("Dock/1 SEND Release");
    assertSettledByItsReturn(scene, true);
  }

  @Test
  @ExpectedToFail(value = "suspect-steps", withExceptions = AssertionError.class)
  void aSuspectShowsTheStepsThatOnlyCameAfterItsTrigger() throws RuleException {
    Scene scene =
        withWestSilent(
            RELEASE
                + "must be followed by Truck(s) sends Confirm(shipment: s) within 2 steps or 1s");
    Entity dock = scene.east.start("Dock", 1).wakes();
    dock.sends(new Release(1));
    scene.east.start("Truck", 1).receives(dock.wakes().sends(new Ack(1)));

    assertThat(chain(suspect(scene))).contains("Truck/1 RECEIVE Ack");
  }

  @Test
  void aSuspectNamesTheCauseOfItsLossAfterARestartToo() throws RuleException {
    Scene scene = new Scene(Freight.PAID);
    scene.east.associatesWith(scene.west);
    scene.pass(ofSeconds(2));
    scene.west.declaresLoss("a hook failed");
    scene.pass(ofSeconds(5));
    assertThat(Json.MAPPER.valueToTree(scene.gaps().get(0)).get("cause").asText())
        .isEqualTo("hook-failed");
    scene.checkpoint(true);
    scene.restartMonitors();
    scene.east.start("Dock", 1).wakes().sends(new Release(1));
    scene.pass(ofSeconds(4));

    assertThat(scene.suspects())
        .singleElement()
        .extracting(Report::hangsOn)
        .extracting(HangsOn::node, HangsOn::lostBy)
        .containsExactly("west", Cause.HOOK_FAILED);
  }

  private static Scene withWestSilent(String rule) throws RuleException {
    Scene scene = new Scene("rule r { " + rule + " }");
    scene.east.associatesWith(scene.west);
    scene.pass(ofSeconds(2));
    scene.west.fallsSilent();
    return scene;
  }

  private static void releasesAfterWordFromWest(Scene scene, boolean causedByAck) {
    Sent ack = scene.east.start("Payment", 1).wakes().sends(new Ack(1));
    Entity clerk = scene.west.start("Clerk", 1);
    Sent word = (causedByAck ? clerk.receives(ack) : clerk.wakes()).sends("hop");
    scene.east.start("Dock", 1).receives(word).sends(new Release(1));
  }

  private static Report suspect(Scene scene) {
    scene.pass(ofSeconds(4));
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.suspects()).hasSize(1);
    Report suspect = scene.suspects().get(0);
    HangsOn loss = Objects.requireNonNull(suspect.hangsOn());
    assertThat(loss.node()).isEqualTo("west");
    assertThat(scene.gaps())
        .filteredOn(gap -> gap.id().equals(loss.gap()))
        .extracting(Gap::reason)
        .containsExactly("west fell silent");
    return suspect;
  }

  private static void assertSettledByItsReturn(Scene scene, boolean broken) {
    String id = scene.suspects().get(0).id();
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(8));

    assertThat(scene.suspects()).isEmpty();
    assertThat(scene.reports()).hasSize(broken ? 1 : 0).allMatch(it -> it.id().equals(id));
    assertThat(scene.reports()).allMatch(Report::complete);
  }
}
