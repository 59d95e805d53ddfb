package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules whose events all have one key, or none. Each flow has its own actors. */
class HotKeyTest {
  private static final int FLOWS_PER_ROUND = 3_000;
  private static final int ROUNDS = 12;
  private static final int ONE_BROKEN_IN = 1_000;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "must be caused by Payment sends Ack within 30s",
        "must be preceded by Payment sends Ack within 30s",
        "must cause Truck sends Confirm within 500ms",
        "must be followed by Truck sends Confirm within 500ms"
      })
  void everyViolationIsReportedAt30000TriggersASecond(String clause) throws RuleException {
    Scene scene = new Scene("show shipment rule r { when Dock sends Release " + clause + " }");

    for (int flow = 1; flow <= ROUNDS * FLOWS_PER_ROUND; flow++) {
      boolean broken = flow % ONE_BROKEN_IN == 500;
      Entity payment = scene.west.start("Payment", flow).wakes();
      Sent ack = payment.sends(broken ? "no ack" : new Ack(flow));
      Sent release = scene.east.start("Dock", flow).receives(ack).sends(new Release(flow));
      scene.west.start("Truck", flow).receives(release).sends(broken ? "no" : new Confirm(flow));
      if (flow % FLOWS_PER_ROUND == 0) {
        scene.pass(ofMillis(80));
      }
    }
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.reports()).hasSize(ROUNDS * FLOWS_PER_ROUND / ONE_BROKEN_IN);
    assertThat(scene.counts("r").open()).isZero();
    for (Report report : scene.reports()) {
      assertThat(report.matches()).hasSizeLessThanOrEqualTo(3);
      assertThat(
              report.events().stream()
                  .map(event -> event.fields().get("shipment"))
                  .filter(shipment -> shipment != null)
                  .distinct())
          .hasSizeLessThanOrEqualTo(1 + report.matches().size());
    }
  }

  /** The key has let go of the ack by then, and only the slices still have it. */
  @ParameterizedTest
  @ValueSource(strings = {"caused", "preceded"})
  void anEventThatABusyKeyHasDroppedStillCounts(String relation) throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Dock sends Release must be "
                + relation
                + " by Payment sends Ack within 30s }");
    Sent ack = scene.west.start("Payment", 0).wakes().sends(new Ack(0));
    Entity busy = scene.west.start("Payment", 1);
    for (int round = 0; round < 10; round++) {
      for (int other = 0; other < 8_000; other++) {
        busy.wakes().sends(new Ack(1));
      }
      scene.pass(ofMillis(100));
    }

    scene.east.start("Dock", 1).receives(ack).sends(new Release(0));
    scene.east.start("Dock", 2).wakes().sends(new Release(2));
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.counts("r").held()).isEqualTo(1);
    assertThat(scene.reports()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cause", "be followed by"})
  void aCleanExitInsideTheWindowLeavesNoGap(String relation) throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Dock sends Release must "
                + relation
                + " Truck sends Confirm within 2s }");
    scene.east.start("Dock", 1).wakes().sends(new Release(1));
    Entity truck = scene.west.start("Truck", 2);
    for (int other = 0; other < 300; other++) {
      truck.wakes().sends(new Confirm(2));
    }
    scene.pass(ofMillis(500));
    List<Scene.Node> nodes = List.of(scene.east, scene.west);
    nodes.forEach(Scene.Node::exits);
    scene.pass(ofMillis(100));
    nodes.forEach(Scene.Node::hasExited);
    scene.pass(ofSeconds(4));

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.reports()).hasSize(1);
  }

  /** Whoever takes over finds three nearer acks, which the stored report cannot gain. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReportGainsALaterMatchAfterATakeover(boolean byAnotherOwner) throws RuleException {
    Scene scene =
        new Scene(
            "show shipment rule r { when Dock sends Release"
                + " must be caused by Payment sends Ack within 30s }");
    Entity busy = scene.east.start("Payment", 1);
    for (int other = 0; other < 300; other++) {
      busy.wakes().sends(new Ack(1));
    }
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    scene.west.becomes(Status.SILENT);
    scene.pass(ofSeconds(1));
    Entity near = scene.west.start("Payment", 2);
    for (int other = 0; other < 3; other++) {
      near.wakes().sends(new Ack(2));
    }
    scene.east.start("Dock", 3).wakes().sends(new Release(3));
    scene.pass(ofSeconds(1));
    assertThat(scene.reports()).hasSize(1);

    scene.west.becomes(Status.LIVE);
    if (byAnotherOwner) {
      scene.restartMonitors();
    }
    scene.pass(ofSeconds(6));
    scene.east.start("Payment", 3).wakes().sends(new Ack(3));
    scene.pass(ofSeconds(1));

    assertThat(Freight.chain(scene.reports().get(0))).contains("Payment/3 SEND Ack");
  }

  @Test
  void anEntityThatGoesOnElsewhereAfterAnExitGivesNoFalseReport() throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Dock sends Release must be followed by Truck sends Confirm within 2s }");
    scene.east.start("Dock", 1).wakes().sends(new Release(1));
    Entity truck = scene.west.start("Truck", 2);
    for (int other = 0; other < 300; other++) {
      truck.receives(scene.west.thread("main").sends("go")).sends(new Confirm(2));
    }
    scene.east.exits();
    scene.pass(ofMillis(100));
    scene.east.hasExited();
    scene.pass(ofMillis(400));
    Entity dock = scene.west.start("Dock", 1).receives(scene.west.thread("main").sends("go"));
    truck.receives(dock.sends("go")).sends(new Confirm(1));
    scene.pass(ofSeconds(4));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").open()).isZero();
  }
}
