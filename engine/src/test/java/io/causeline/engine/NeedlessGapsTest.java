package io.causeline.engine;

import static io.causeline.wire.RecordKind.WITHDRAWN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import io.causeline.wire.Homes;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Small faults that the known issues list. Each comes after a case without its trigger. */
class NeedlessGapsTest {
  private static final int SHOP = Homes.of(1, 0);
  private static final int FLOOD = 3_000;

  private final EngineConfig config = new EngineConfig(256 << 20);

  @Test
  void aFloodOverManyKeysIsReportedInTheEnd() throws RuleException {
    assertThat(reportsOfAFloodOver(FLOOD)).isEqualTo(FLOOD);
  }

  @Test
  @ExpectedToFail(value = "noted-61", withExceptions = AssertionError.class)
  void soIsOneOnAHotKey() throws RuleException {
    assertThat(reportsOfAFloodOver(1)).isEqualTo(FLOOD);
  }

  private int reportsOfAFloodOver(int keys) throws RuleException {
    config.timeIsReal = true;
    Scene scene = new Scene(config, Freight.PAID);
    scene.pass(ofSeconds(1));
    Entity dock = scene.east.start("Dock", 1);
    for (int sent = 0; sent < FLOOD; sent++) {
      dock.wakes().sends(new Release(sent % keys));
    }
    scene.fallBehind(ofSeconds(4));
    scene.pass(ofSeconds(20));
    return scene.reports().size();
  }

  @Test
  void aWithdrawnStepLeavesNothingUnchecked() throws RuleException {
    assertThat(afterAWithdrawnStepWithKey("shipment").unchecked()).isZero();
  }

  @Test
  @ExpectedToFail(value = "noted-67", withExceptions = AssertionError.class)
  void norIfItsKeyWasUnreadable() throws RuleException {
    assertThat(afterAWithdrawnStepWithKey("lacking").unchecked()).isZero();
  }

  private static RuleCounts afterAWithdrawnStepWithKey(String field) throws RuleException {
    String rule = "when Dock receives Load(%s: s) must be preceded by any sends Paid(shipment: s)";
    SlowDock run = new SlowDock(rule.formatted(field)).beginsSlowStep();
    run.scene.pass(ofSeconds(1));
    run.ends(WITHDRAWN);
    return run.scene.counts("r");
  }

  @Test
  void anOldHandOffIsTrusted() throws RuleException {
    assertThat(afterCrowdAndHandOff(0).held()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(value = "stress-1", withExceptions = AssertionError.class)
  void alsoLongAfterEntitiesHadFilledTheHeap() throws RuleException {
    assertThat(afterCrowdAndHandOff(50_000).held()).isEqualTo(1);
  }

  /** The crowd's node has exited before the entity first starts. */
  private RuleCounts afterCrowdAndHandOff(int crowd) throws RuleException {
    config.keysMax = 1_000;
    config.archiveBytes = 0;
    Scene scene =
        new Scene(
            config,
            """
            rule paid {
              when any sends Release(shipment: s)
              must be preceded by any receives Ack(shipment: s) within 1h
            }
            """);
    scene.pass(ofSeconds(6));
    for (int id = 0; id < crowd; id++) {
      scene.east.start("Payment", id);
      scene.pass(ofMillis(id % 500 == 0 ? 100 : 0));
    }
    scene.east.exits();
    scene.pass(ofSeconds(1));
    scene.east.hasExited();
    scene.west.exits();
    scene.pass(ofSeconds(1));
    scene.west.hasExited();
    Scene.Node north = scene.join("north");
    Scene.Node south = scene.join("south");
    scene.pass(ofSeconds(6));
    north.seesMember(SHOP, 1);
    south.seesMember(SHOP, 1);
    north.start("Order", 7, SHOP).receives(scene.fromOutside(north, new Ack(7))).stops();
    scene.pass(ofSeconds(1));
    Entity moved = south.start("Order", 7, SHOP);
    scene.pass(Duration.ofMinutes(15));
    moved.receives(scene.fromOutside(south, "go")).sends(new Release(7));
    scene.pass(ofSeconds(8));
    return scene.counts("paid");
  }

  @Test
  void aChainThroughAnotherNodeIsComplete() throws RuleException {
    assertThat(reportThroughWest(west -> {}, west -> {}).complete()).isTrue();
  }

  @Test
  @ExpectedToFail(value = "record-4", withExceptions = AssertionError.class)
  void alsoOnceThatNodeIsBackFromASilence() throws RuleException {
    Report report = reportThroughWest(Scene.Node::fallsSilent, west -> west.becomes(Status.LIVE));

    assertThat(report.complete()).isTrue();
  }

  private Report reportThroughWest(Consumer<Scene.Node> before, Consumer<Scene.Node> after)
      throws RuleException {
    Scene scene = new Scene(config, "rule r { never Dock sends Release(shipment: s) }");
    scene.pass(ofSeconds(6));
    before.accept(scene.west);
    var confirm = scene.west.start("Truck", 1).wakes().sends(new Confirm(7));
    scene.east.start("Dock", 1).receives(confirm).sends(new Release(7));
    scene.pass(ofSeconds(10));
    after.accept(scene.west);
    scene.pass(ofSeconds(20));
    return scene.reports().get(0);
  }

  @Test
  void aChainNamesANodeThatHasExited() throws RuleException {
    assertThat(nodesInAChainAfterAnExit(false)).contains("west");
  }

  @Test
  @ExpectedToFail(value = "noted-72", withExceptions = AssertionError.class)
  void alsoOneThatRetentionHasDeleted() throws RuleException {
    assertThat(nodesInAChainAfterAnExit(true)).contains("west");
  }

  private List<String> nodesInAChainAfterAnExit(boolean isDeleted) throws RuleException {
    Scene scene = new Scene(config, "rule r { never Dock sends Release(shipment: s) }");
    scene.pass(ofSeconds(6));
    var confirm = scene.west.start("Truck", 1).wakes().sends(new Confirm(7));
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    scene.west.exits();
    scene.pass(ofSeconds(1));
    scene.west.hasExited();
    scene.pass(ofSeconds(5));
    scene.west.isDeleted = isDeleted;
    scene.checkpoint(true);
    scene.restartMonitors();
    dock.receives(confirm).sends(new Release(7));
    scene.pass(ofSeconds(8));
    return scene.reports().get(0).events().stream().map(it -> it.node()).toList();
  }
}
