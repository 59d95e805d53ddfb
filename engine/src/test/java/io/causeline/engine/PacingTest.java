package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Node;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;

/** Waiting is no overload, and what had to be left is checked afterwards, at little cost. */
class PacingTest {
  private static final String NEVER = "rule r { never any sends Release(shipment: s) }";

  private final EngineConfig config = new EngineConfig(256 << 20);
  private int slicesLinked;

  PacingTest() {
    config.timeIsReal = true;
  }

  @Test
  void waitingForANodePutsNoTimeAside() throws RuleException {
    Scene scene = new Scene(config, NEVER);
    pass(scene, 100);
    scene.west.delayed = true;
    scene.fromOutside(new Release(1));
    pass(scene, 80);
    scene.west.delayed = false;
    pass(scene, 3);

    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void norDoesItMakeAFloodGiveWay() throws RuleException {
    Scene scene = new Scene(config, PAID);
    Entity dock = scene.east.start("Dock", 1);
    pass(scene, 10);
    scene.west.delayed = true;
    for (int shipment = 0; shipment < 1_500; shipment++) {
      dock.wakes().sends(new Release(shipment));
    }
    pass(scene, 40);
    scene.west.delayed = false;
    pass(scene, 10);

    assertThat(scene.reports()).hasSize(1_500);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void waitingForASlowHandlerIsNoLag() throws RuleException {
    Scene scene = new Scene(config, "rule r { never Dock receives Load(shipment: s) }");
    new SlowDock(scene).beginsSlowStep();
    pass(scene, 55);

    assertThat(scene.checkedThrough()).isBefore(scene.now().minusSeconds(5));
    assertThat(Times.instant(scene.engine.workedThrough())).isAfter(scene.now().minusSeconds(1));
  }

  @Test
  void lateCheckingDoesNotAskAllItsQuestionsAtOnce() throws RuleException {
    config.slicesAhead = 200;
    Scene scene = new Scene(config, PAID);
    Entity dock = scene.east.start("Dock", 1);
    pass(scene, 10);
    scene.east.fallsSilent();
    for (int shipment = 1; shipment <= 6_000; shipment++) {
      dock.wakes().sends(new Release(shipment));
      pass(scene, shipment % 60 == 0 ? 1 : 0);
    }
    scene.hearLate(ofMillis(100));
    pass(scene, 5);
    scene.delayMessages(ofMillis(200));

    long most = 0;
    for (int left = 2_000; left > 0 && scene.reports().size() < 6_000; left--) {
      long before = scene.engine.questions();
      pass(scene, 1);
      most = Math.max(most, scene.engine.questions() - before);
    }
    assertThat(scene.reports().size()).isEqualTo(6_000);
    assertThat(most).isLessThan(1_500);
  }

  @Test
  void oneSilenceIsCheckedLateWhileTheNextLasts() throws RuleException {
    Scene scene = new Scene(config, NEVER);
    Node north = scene.join("north");
    pass(scene, 10);
    scene.west.fallsSilent();
    scene.west.thread("main").sends(new Release(1));
    pass(scene, 30);
    north.fallsSilent();
    north.thread("main").sends(new Release(2));
    scene.west.becomes(Status.LIVE);
    pass(scene, 30);
    assertThat(shipments(scene.reports())).containsExactly(1L);

    scene.checkpoint(true);
    scene.restartMonitors();
    north.becomes(Status.LIVE);
    pass(scene, 30);
    assertThat(shipments(scene.reports())).containsExactly(1L, 2L);
    assertThat(scene.counts("r").violated()).isEqualTo(2);
  }

  @Test
  void aTriggersOwnGapSaysThatItWasCheckedLate() throws RuleException {
    Scene scene = new Scene(config, PAID);
    scene.east.associatesWith(scene.west);
    pass(scene, 10);
    scene.west.fallsSilent();
    Sent ack = scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    scene.east.start("Dock", 1).receives(ack).sends(new Release(7));
    pass(scene, 10);
    assertThat(scene.gaps()).anyMatch(gap -> gap.keys() != null);
    assertThat(scene.gaps()).allMatch(gap -> gap.checkedLate().isEmpty());

    scene.west.becomes(Status.LIVE);
    pass(scene, 30);
    assertAllWasChecked(scene);
  }

  @Test
  void lateCheckingLinksNoSliceASecondTime() throws RuleException {
    config.recordsWorthAThread = 1;
    config.executor =
        task -> {
          slicesLinked++;
          task.run();
        };
    Scene scene = new Scene(config, NEVER);
    pass(scene, 10);
    scene.fromOutside(new Release(1));
    // Late checking waits for room in the ledger, and meanwhile the slices' owners drop the cells.
    scene.engine.storeHasRoomFor(0);
    scene.hearLate(ofSeconds(2));
    for (int second = 0; second < 40; second++) {
      scene.fromOutside(new Ack(second));
      pass(scene, 10);
    }
    int before = slicesLinked;
    scene.engine.storeHasRoomFor(1_000);
    pass(scene, 50);

    assertThat(scene.reports()).hasSize(1);
    assertThat(slicesLinked - before).isOne();
  }

  @Test
  void whatAHotKeyGaveUpIsFinishedWhenThereIsTime() throws RuleException {
    Scene scene =
        new Scene(config, "rule r { when Dock sends Release must be caused by any sends Ack }");
    Entity dock = scene.east.start("Dock", 1);
    pass(scene, 10);
    for (int shipment = 0; shipment < 3_000; shipment++) {
      scene.judgesNothing = shipment >= 1_500;
      dock.wakes().sends(new Release(shipment));
      pass(scene, shipment % 100 == 0 ? 1 : 0);
    }
    pass(scene, 25);
    scene.judgesNothing = false;
    pass(scene, 50);

    assertThat(scene.reports()).hasSize(3_000);
    assertThat(scene.counts("r").unchecked()).isZero();
    assertAllWasChecked(scene);
  }

  @Test
  void oneLongSearchDoesNotGiveWayAndIsFinishedLate() throws RuleException {
    String deep =
        "rule deep { when Dock sends Release(shipment: s) must be caused by any sends Ack(shipment: s) }";
    Scene scene = new Scene(config, deep + "rule other { never any sends Confirm }");
    pass(scene, 100);
    scene.delayMessages(ofMillis(100));
    Entity relay = scene.west.start("Relay", 1);
    Sent hop = scene.fromOutside(new Ack(7));
    for (int hops = 1; hops <= 5_000; hops++) {
      hop = relay.receives(hop).sends("hop");
      pass(scene, hops % 1_000 == 0 ? 1 : 0);
    }
    scene.east.start("Dock", 1).receives(hop).sends(new Release(7));
    pass(scene, 400);

    assertThat(scene.gaps()).allMatch(gap -> gap.reason().contains("took too long"));
    assertThat(scene.counts("deep").held()).isOne();
  }

  private static void assertAllWasChecked(Scene scene) {
    assertThat(scene.gaps())
        .isNotEmpty()
        .allSatisfy(gap -> assertThat(gap.checkedLate().values()).containsOnly(0L));
  }

  private static void pass(Scene scene, int slices) {
    for (int left = slices; left > 0; left--) {
      scene.pass(ofMillis(100));
      scene.showCheckedThrough();
    }
  }
}
