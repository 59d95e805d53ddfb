package io.causeline.engine;

import static io.causeline.wire.RecordKind.CONFIRMED;
import static io.causeline.wire.RecordKind.STEP;
import static io.causeline.wire.RecordKind.WITHDRAWN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Gap;
import io.causeline.rules.RuleException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a step with no outcome yet does to the checking around it. */
class SlowHandlerTest {
  /** The dock goes on in many slices, so the search's two sides meet on it and on no record. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anActorsLaterStepsDoNotFollowAStashedStep(boolean outcomeComes) throws RuleException {
    SlowDock run =
        new SlowDock(
            "when Dock sends Done(shipment: s) must be preceded by Shop sends Load(shipment: s)");
    run.beginsSlowStep(run.shop.sends("Load"));
    if (outcomeComes) {
      run.ends(WITHDRAWN);
    } else {
      run.stashes();
    }
    SlowDock.Player clerk = run.new Player(SlowDock.role("Clerk"));
    for (int step = 0; step < 20; step++) {
      run.scene.pass(ofMillis(100));
      run.dock.receives(STEP, "Hurry", clerk.sends("Hurry"));
    }

    run.dock.sends("Done");
    run.scene.pass(ofSeconds(8));

    assertThat(run.scene.counts("r").held()).isZero();
    assertThat(run.scene.reports()).hasSize(1);
  }

  @Test
  void aVerdictThatWaitsMakesNoOtherRuleGiveWay() throws RuleException {
    SlowDock run = besideAnotherRule().beginsSlowStep();
    passWithPromptLedger(run.scene, 40);

    Scene.Entity other = run.scene.west.start("Dock", 1);
    for (int shipment = 1_000; shipment < 4_000; shipment++) {
      other
          .receives(run.scene.west.thread("main").sends("wake"))
          .sends(new Freight.Release(shipment));
    }
    passWithPromptLedger(run.scene, 15);

    assertThat(run.scene.checkedThrough()).isBefore(run.scene.now().minusSeconds(5));
    assertThat(run.scene.gaps()).map(Gap::reason).isEmpty();
    assertThat(run.scene.reports().size()).isEqualTo(3_000);
  }

  @Test
  void aVerdictThatProvesHeldAfterItsGapIsCountedAsHeld() throws RuleException {
    SlowDock run =
        new SlowDock(
            "when Shop sends Load(shipment: s) must be followed by Dock receives Load(shipment: s) within 1s");
    run.beginsSlowStep().scene.pass(ofSeconds(20));

    run.ends(CONFIRMED);

    assertThat(run.scene.suspects()).isEmpty();
    assertThat(run.scene.counts("r").held()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"caused, 20", "caused, 600", "preceded, 600"})
  void aForbiddenEventInAHotKeyIsReportedWhenItIsConfirmed(String relation, int seconds)
      throws RuleException {
    assertHotKeyIsDecided(relation, seconds, "Bank", 1);
  }

  @Test
  void aSuspectInAHotKeyIsClearedAfterItsSlicesHaveExpired() throws RuleException {
    assertHotKeyIsDecided("preceded", 600, "Shop", 0);
  }

  /** The relays keep witnesses from tying the two events, so only a walk of the slices can. */
  private static void assertHotKeyIsDecided(String relation, int seconds, String kind, int reports)
      throws RuleException {
    SlowDock run =
        new SlowDock(
            "when Dock receives Load(shipment: s) must not be %s by Bank sends Paid(shipment: s) within 5s"
                .formatted(relation));
    heatKey(run);
    SlowDock.Player payer = run.new Player(SlowDock.role("Factory").mayBecome(List.of("Bank")));
    long paid = payer.sends("Paid");
    long sent = paid;
    for (int hop = 0; hop < 5; hop++) {
      SlowDock.Player relay = run.new Player(SlowDock.role("Relay" + hop));
      relay.receives(STEP, hop == 0 ? "Paid" : "Load", sent);
      sent = relay.sends("Load");
    }
    run.dock.receives(STEP, "Load", sent);
    run.scene.pass(ofSeconds(seconds));
    heatKey(run);
    assertThat(run.scene.suspects()).hasSize(1);

    payer.tells(CONFIRMED, paid - 1, SlowDock.role(kind));
    payer.tells(CONFIRMED, paid, SlowDock.role(kind));
    run.scene.pass(ofSeconds(2));

    assertThat(run.scene.reports()).hasSize(reports);
    assertThat(run.scene.suspects()).isEmpty();
  }

  private static void heatKey(SlowDock run) {
    SlowDock.Player bank = run.new Player(SlowDock.role("Bank"));
    for (int send = 0; send < 300; send++) {
      bank.sends("Paid");
    }
    run.scene.pass(ofSeconds(2));
  }

  private static SlowDock besideAnotherRule() throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.timeIsReal = true;
    return new SlowDock(
        new Scene(config, Freight.PAID + "rule r { never Dock receives Load(shipment: s) }"));
  }

  private static void passWithPromptLedger(Scene scene, int slices) {
    for (int slice = 0; slice < slices; slice++) {
      scene.showCheckedThrough();
      scene.pass(ofMillis(100));
    }
  }
}
