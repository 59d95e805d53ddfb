package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.rules.RuleException;
import io.causeline.wire.EventKind;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The west node is killed, and its successor ships all that it had written. */
class KilledContainerTest {
  private static final String PAID = "must be preceded by any sends Ack(shipment: s) within 1h";

  @Test
  void aRuleOnSendsIsDecided() throws RuleException {
    Scene scene = killedBeforeARelease(PAID);
    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void aRuleOnStopsIsDecided() throws RuleException {
    Scene scene = killedBeforeARelease("must be preceded by Payment(s) stops within 1h");
    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void anEventThatIsRecordedAfterTheFactMayBeMissing() throws RuleException {
    Scene scene = killedBeforeARelease("must be preceded by Payment(s) fails within 1h");
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.suspects()).hasSize(1);
  }

  @Test
  void onlyRulesWithSuchATriggerHaveAGapOnTheNodeItself() throws RuleException {
    Scene scene =
        new Scene("rule sent { never any sends Ack } rule failed { never Payment fails }");
    scene.pass(ofSeconds(1));
    scene.west.isKilledAndShipped(ofSeconds(2), () -> {});
    scene.pass(ofSeconds(3));

    assertThat(scene.gaps()).hasSize(1);
    assertThat(scene.gaps().get(0).rules()).containsExactly("failed");
    assertThat(scene.gaps().get(0).nodes()).containsExactly("west");
  }

  @Test
  void anUnorderedEventIsReportedIfNoNewActorOnTheWayHadLivedThere() throws RuleException {
    assertThat(raceAfterWestRanDock(8, true).reports()).hasSize(1);
  }

  @Test
  void anActorThatLivedThereMayHaveTakenAStepWhichOrdersIt() throws RuleException {
    Scene scene = raceAfterWestRanDock(9, true);
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.suspects()).hasSize(1);
  }

  @Test
  void aNodeThatWroteEachStepFirstHidesNoOrder() throws RuleException {
    Scene scene = raceAfterWestRanDock(9, false);
    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void anOrderStillLeavesAnActorWhoseStopIsMissing() throws RuleException {
    Scene scene = cluster(PAID);
    scene.west.start("Dock", 9).wakes().sends(new Ack(1));
    scene.west.isKilledAndShipped(
        ofSeconds(2),
        () -> {
          scene.pass(ofMillis(300));
          scene.east.start("Dock", 9).wakes().sends(new Release(1));
        });
    scene.pass(ofSeconds(6));
    assertThat(scene.reports()).isEmpty();
  }

  private static Scene raceAfterWestRanDock(long id, boolean owesSteps) throws RuleException {
    Scene scene = cluster(PAID);
    if (owesSteps) {
      scene.west.owesSteps();
    }
    scene.west.start("Dock", id).wakes();
    scene.pass(ofSeconds(20));
    scene.west.isKilledAndShipped(
        ofSeconds(2),
        () -> {
          scene.east.start("Payment", 1).wakes().sends(new Ack(1));
          scene.pass(ofMillis(300));
          scene.east.start("Dock", 9).wakes().sends(new Release(1));
        });
    scene.pass(ofSeconds(6));
    return scene;
  }

  @ParameterizedTest
  @CsvSource({"receives, , 1", "receives, RECEIVE, 0", "sends, RECEIVE, 1", "sends, SEND, 0"})
  void aReplyInHandHidesOnlyWhatIsUnwrittenOfIt(String verb, @Nullable EventKind owed, int reports)
      throws RuleException {
    Scene scene = cluster("must be preceded by any " + verb + " Ack(shipment: s) within 1h");
    if (owed != null) {
      scene.west.hasReplyInHand(owed);
    }
    killBeforeARelease(scene);
    assertThat(scene.reports()).hasSize(reports);
    assertThat(scene.suspects()).hasSize(1 - reports);
    assertThat(scene.gaps().isEmpty()).isEqualTo(reports == 1);
  }

  @Test
  void aReplyInHandMayHaveBeenATrigger() throws RuleException {
    Scene scene =
        new Scene("rule sent { never any sends Ack } rule got { never any receives Ack }");
    scene.pass(ofSeconds(1));
    scene.west.hasReplyInHand(EventKind.RECEIVE);
    scene.west.isKilledAndShipped(ofSeconds(2), () -> {});
    scene.pass(ofSeconds(3));

    assertThat(scene.gaps()).hasSize(1);
    assertThat(scene.gaps().get(0).rules()).containsExactly("got");
  }

  private static Scene killedBeforeARelease(String clause) throws RuleException {
    return killBeforeARelease(cluster(clause));
  }

  private static Scene killBeforeARelease(Scene scene) {
    scene.west.isKilledAndShipped(ofSeconds(2), () -> {});
    scene.pass(ofSeconds(3));
    scene.east.start("Dock", 9).wakes().sends(new Release(1));
    scene.pass(ofSeconds(6));
    return scene;
  }

  private static Scene cluster(String clause) throws RuleException {
    Scene scene = new Scene("rule r { when Dock sends Release(shipment: s) " + clause + " }");
    scene.east.associatesWith(scene.west);
    scene.pass(ofSeconds(1));
    return scene;
  }
}
