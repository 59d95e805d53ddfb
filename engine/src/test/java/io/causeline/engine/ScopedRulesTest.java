package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Node;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rule applies to the docks, on the east node. The west node is lost, with its entities. */
class ScopedRulesTest {
  private static final String DOCKS = "applies to service \"docks\"\n";
  private static final String RULE =
      "rule r { when Dock sends Release(shipment: s) %s Payment sends Ack(shipment: s) within 5s }";
  private static final long LOST_WRITE = 0x7654_3210_0000_0047L;

  @ParameterizedTest
  @CsvSource({"docks, true", "'', true", "billing, false"})
  void aJoinThatIsNeverReadConcernsOnlyItsServicesRules(String service, boolean concerns)
      throws RuleException {
    Scene scene = new Scene(DOCKS + RULE.formatted("must be preceded by"));
    scene.pass(ofSeconds(10));
    scene.join("north").deployAs(service, "1");
    scene.pass(ofSeconds(1));
    scene.skip(ofSeconds(10));
    scene.pass(ofSeconds(1));

    assertThat(scene.gaps().stream().anyMatch(gap -> gap.reason().startsWith("north joined")))
        .isEqualTo(concerns);
  }

  @ParameterizedTest
  @CsvSource({"docks, 1", "'', 1", "billing, 0"})
  void onlyItsServicesAndUnknownOnesHaveTriggers(String service, int triggers)
      throws RuleException {
    Scene scene = scene("must be preceded by", service);
    scene.west.start("Dock", 7).wakes().sends(new Release(7));

    assertThat(counts(scene).triggers()).isEqualTo(triggers);
  }

  @ParameterizedTest
  @CsvSource({
    "must be preceded by, billing, 0",
    "must be preceded by, docks, 1",
    "must be preceded by, '', 1",
    "must be followed by, billing, 0",
    "must be followed by, docks, 1",
    "must not be followed by, billing, 0",
    "must not be followed by, docks, 1",
    "must not be concurrent with, billing, 0",
    "must not be concurrent with, docks, 1"
  })
  void onlyTheirLossesLeaveATriggerUnchecked(String relation, String service, int unchecked)
      throws RuleException {
    Scene scene = scene(relation, service);
    loseWest(scene);
    release(scene);

    assertThat(counts(scene).unchecked()).isEqualTo(unchecked);
    assertThat(scene.gaps().size() > 0).isEqualTo(unchecked > 0);
  }

  @ParameterizedTest
  @CsvSource({"false, false, 1", "false, true, 1", "true, false, 0", "true, true, 0"})
  void twoEventsAreUnorderedUnlessAnAssociatedNodeIsLost(
      boolean associated, boolean restarts, int reports) throws RuleException {
    Scene scene = scene("must be preceded by", "billing");
    if (associated) {
      scene.east.associatesWith(scene.west);
    }
    loseWest(scene);
    if (restarts) {
      scene.checkpoint(true);
      scene.restartMonitors();
      scene.pass(ofSeconds(12));
    }
    scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    scene.pass(ofSeconds(1));
    release(scene);

    assertThat(counts(scene).unchecked()).isEqualTo(1 - reports);
    assertThat(scene.reports()).hasSize(reports);
  }

  /** The order is true, and passes the lost node between two journals. */
  @ParameterizedTest
  @CsvSource({"message, 0", "message, 20", "journal, 0"})
  void aPathThroughTheOtherServiceIsNotDenied(String onwardsBy, int stepsAfterIt)
      throws RuleException {
    Scene scene = scene("must be preceded by", "billing");
    Node north = neighbourOfWest(scene);
    loseWest(scene);
    Entity payment = scene.east.start("Payment", 7).wakes();
    payment.sends(new Ack(7));
    payment.writes(71, 5);
    scene.pass(ofMillis(300));
    Entity unseen = scene.west.start("Bill", 7).recovers(71, 5);
    if (onwardsBy.equals("message")) {
      north.start("Tax", 7).receives(unseen.sends(new Ack(0))).writes(72, 6);
    } else {
      unseen.writes(LOST_WRITE, 7);
      north.start("Tax", 7).recovers(LOST_WRITE, 7).writes(72, 6);
    }
    scene.pass(ofMillis(300));
    Entity dock = scene.east.start("Dock", 7).recovers(72, 6);
    for (int step = 0; step < stepsAfterIt; step++) {
      scene.pass(ofMillis(150));
      dock.wakes().sends(new Release(100 + step));
    }
    dock.wakes().sends(new Release(7));

    assertThat(counts(scene).unchecked()).isEqualTo(1);
    assertThat(scene.reports()).hasSize(stepsAfterIt);
  }

  @ParameterizedTest
  @CsvSource({"billing, 0", "docks, 1"})
  void aLostWriteStaysInTheServiceThatRecoversIt(String service, int unchecked)
      throws RuleException {
    Scene scene = scene("must not be concurrent with", "billing");
    Node north = scene.join("north");
    north.deployAs(service, "1");
    loseWest(scene);
    release(scene);
    scene.pass(ofSeconds(1));
    north.start("Bill", 9).recoversEventOfAge(LOST_WRITE, ofMillis(100));

    assertThat(counts(scene).unchecked()).isEqualTo(unchecked);
  }

  @Test
  void aRuleForAllServicesGetsTheGapOfASilenceThatNoRuleHad() throws RuleException {
    Scene scene = scene("must be preceded by", "billing");
    loseWest(scene);
    assertThat(scene.gaps()).isEmpty();

    scene.apply(RULE.formatted("must be preceded by"));
    scene.east.takePlan();
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps())
        .anyMatch(gap -> gap.to() == null && List.of("west").equals(gap.nodes()));
  }

  @ParameterizedTest
  @CsvSource({"billing, true, 0", "billing, false, 0", "docks, false, 1"})
  void aNamesakeInAnotherServiceTakesNoStepOfTheWindow(
      String service, boolean confirms, int reports) throws RuleException {
    Scene scene =
        new Scene(
            DOCKS
                + """
                rule r {
                  when Dock sends Release(shipment: s)
                  must be followed by Truck(s) sends Ack(shipment: s) within 2 steps or 1h
                }
                """);
    scene.east.deployAs("docks", "1");
    scene.west.deployAs(service, "1");
    Entity own = scene.east.start("Truck", 7);
    Entity namesake = scene.west.start("Truck", 7, 1);
    scene.pass(ofSeconds(6));
    Scene.Sent release = scene.east.start("Dock", 7).wakes().sends(new Release(7));
    namesake.receives(release).wakes().wakes();
    scene.pass(ofSeconds(8));
    if (confirms) {
      own.receives(release).sends(new Ack(7));
      scene.pass(ofSeconds(3));
    }
    assertThat(scene.reports()).hasSize(reports);
    assertThat(scene.counts("r").held()).isEqualTo(confirms ? 1 : 0);
    assertThat(scene.gaps()).isEmpty();
  }

  private static Scene scene(String relation, String serviceOfWest) throws RuleException {
    Scene scene = new Scene(DOCKS + RULE.formatted(relation));
    scene.east.deployAs("docks", "1");
    scene.west.deployAs(serviceOfWest, "1");
    scene.east.start("Order", 1).writes(1, 5);
    scene.west.canPersist();
    scene.west.start("Bill", 2).writes(2, 5);
    scene.pass(ofSeconds(6));
    return scene;
  }

  private static Node neighbourOfWest(Scene scene) {
    Node north = scene.join("north");
    north.deployAs("billing", "1");
    north.associatesWith(scene.west);
    return north;
  }

  private static void loseWest(Scene scene) {
    scene.pass(ofSeconds(6));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(8));
  }

  private static void release(Scene scene) {
    Entity dock = scene.east.start("Dock", 7).recoversEventOfAge(1, ofSeconds(20)).wakes();
    dock.sends(new Release(7));
    dock.writes(71, 5);
  }

  private static RuleCounts counts(Scene scene) {
    scene.pass(ofSeconds(12));
    assertThat(scene.counts("r").open()).isZero();
    return scene.counts("r");
  }
}
