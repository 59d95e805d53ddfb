package io.causeline.engine;

import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.rules.RuleException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Once correct flows have needed questions, later ones get the witnesses that they lacked. */
class WitnessHintsTest {
  private static final String PAID =
      """
      rule paid {
        when Dock sends Release(shipment: s)
        must be preceded by Bank sends Ack(shipment: s) %s within 1m
      }
      """;

  private static final String THROUGH = "through Payment(s), Clerk, Shipment(s)";

  private static Scene learningAtOnce(String rules) throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.witnessesWorthAsking = 1;
    config.missesTolerated = 0;
    config.stepCountsInVain = 0;
    Scene scene = new Scene(config, rules);
    scene.pass(ofSeconds(1));
    return scene;
  }

  private static void flow(Scene scene, long id, String via, int hopMillis, boolean toldFirst) {
    flow(scene, id, via, hopMillis, toldFirst, toldFirst ? 3 : 0);
  }

  /** Word of an ack reaches the shipment by way of two others. The release comes after a pause. */
  private static void flow(
      Scene scene, long id, String via, int hopMillis, boolean toldFirst, int pauseSeconds) {
    Entity shipment = scene.west.start("Shipment", id);
    Sent word = scene.east.start("Bank", id).wakes().sends(new Ack(id));
    for (String next : List.of("Payment", via)) {
      scene.pass(ofMillis(hopMillis));
      word = scene.east.start(next, id).receives(word).sends("word");
    }
    scene.pass(ofMillis(hopMillis));
    Sent tooEarly = shipment.wakes().sends("go");
    shipment.receives(word);
    scene.pass(ofSeconds(pauseSeconds));
    Sent go = toldFirst ? shipment.wakes().sends("go") : tooEarly;
    scene.east.start("Dock", id).receives(go).sends(new Release(id));
    scene.pass(ofSeconds(2));
  }

  @ParameterizedTest(name = "with `through`: {0}, hops of {1} ms")
  @CsvSource({"false, 0", "false, 70", "true, 0", "true, 70"})
  void anOrderThatAThirdActorRemembersNeedsQuestionsOnlyOnce(boolean through, int hopMillis)
      throws RuleException {
    Scene scene = learningAtOnce(PAID.formatted(through ? THROUGH : ""));
    flow(scene, 1, "Clerk", hopMillis, true);
    long asked = scene.engine.questions();
    flow(scene, 2, "Clerk", hopMillis, true);

    assertThat(scene.counts("paid").held()).isEqualTo(2);
    assertThat(scene.engine.questions()).isEqualTo(asked).isPositive();
  }

  @ParameterizedTest(name = "hops of {0} ms, and a race {1} s old")
  @CsvSource({"0, 0", "70, 0", "0, 3", "70, 3"})
  void suchAWitnessHidesNeitherARaceNorAForbiddenWay(int hopMillis, int pauseSeconds)
      throws RuleException {
    Scene scene = learningAtOnce(PAID.formatted(THROUGH));
    flow(scene, 1, "Clerk", hopMillis, true);
    flow(scene, 2, "Clerk", hopMillis, false, pauseSeconds);
    flow(scene, 3, "Ledger", hopMillis, true);

    assertThat(shipments(scene.reports())).containsExactly(2L, 3L);
  }

  @Test
  void theEffectOfOneEventSaysNothingOfAnother() throws RuleException {
    Scene scene = learningAtOnce(PAID.formatted("").replace("by Bank", "by 2 of Bank"));
    for (long id = 1; id <= 2; id++) {
      Sent other = scene.east.start("Bank", -id).wakes().sends(new Ack(id));
      scene.east.start("Ledger", id).receives(other);
      flow(scene, id, "Clerk", 0, true);
    }

    assertThat(shipments(scene.reports())).containsExactly(1L, 2L);
  }

  @Test
  void anotherRulesEventDoesNotHideWhoLedToTheTrigger() throws RuleException {
    Scene scene =
        learningAtOnce(
            PAID.formatted("")
                + "rule other { when Truck sends Ack(shipment: s)"
                + " must cause any sends Confirm(shipment: s) within 1s }");
    long[] asked = new long[3];
    for (int id = 1; id <= 2; id++) {
      Entity shipment = scene.west.start("Shipment", id);
      shipment.receives(scene.east.start("Bank", id).wakes().sends(new Ack(id)));
      scene.pass(ofSeconds(5));
      Entity planner = scene.east.start("Planner", id);
      Sent go = planner.receives(shipment.wakes().sends("go")).sends(new Confirm(id));
      scene.pass(ofMillis(300));
      scene.east.start("Dock", id).receives(go).sends(new Release(id));
      scene.pass(ofSeconds(3));
      asked[id] = scene.engine.questions();
    }

    assertThat(scene.counts("paid").held()).isEqualTo(2);
    assertThat(asked[2]).isEqualTo(asked[1]).isPositive();
  }

  @ParameterizedTest(name = "through the ends alone: {0}")
  @ValueSource(booleans = {false, true})
  void manyThreadsOnTheWayHideNoActorAndPassNoThrough(boolean through) throws RuleException {
    Scene scene = learningAtOnce(PAID.formatted(through ? "through Clerk" : ""));
    long[] asked = new long[3];
    for (int id = 1; id <= 2; id++) {
      Entity bank = scene.east.start("Bank", id);
      bank.wakes().sends(new Ack(id));
      Sent word = bank.wakes().sends("ready");
      for (int hop = 0; hop < 8; hop++) {
        word = scene.east.thread("pool").joins(word).sends("on");
      }
      for (int hop = 0; hop < 4; hop++) {
        word = scene.east.start("Clerk", 10 * id + hop).receives(word).sends("on");
      }
      scene.east.start("Dock", id).receives(word).sends(new Release(id));
      scene.pass(ofSeconds(2));
      asked[id] = scene.engine.questions();
    }

    assertThat(scene.counts("paid").held()).isEqualTo(through ? 0 : 2);
    assertThat(asked[2] == asked[1]).isEqualTo(!through);
  }

  @ParameterizedTest(name = "caused: {0}, hops of {1} ms")
  @CsvSource({"false, 0", "false, 70", "true, 0", "true, 70"})
  void thatAnEventIsNoCauseNeedsNoQuestion(boolean caused, int hopMillis) throws RuleException {
    Scene scene = learningAtOnce(PAID.formatted("").replace("be preceded", "not be caused"));
    Entity shipment = scene.west.start("Shipment", 7);
    shipment.receives(scene.east.start("Bank", 1).wakes().sends(new Ack(7)));
    scene.pass(ofMillis(hopMillis));
    Sent go = (caused ? shipment : shipment.wakes()).sends("go");
    scene.pass(ofMillis(hopMillis));
    scene.east.start("Dock", 1).receives(go).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").held()).isEqualTo(caused ? 0 : 1);
    assertThat(scene.reports()).hasSize(caused ? 1 : 0);
    assertThat(scene.engine.questions() > 0).isEqualTo(caused);
  }

  @Test
  void aNearerEventOfAnotherFlowCostsNoQuestion() throws RuleException {
    Scene scene = new Scene(PAID.formatted(""));
    scene.pass(ofSeconds(1));
    Entity dock = scene.west.start("Dock", 1);
    dock.receives(scene.east.start("Bank", 1).wakes().sends(new Ack(7)));
    scene.pass(ofSeconds(1));
    scene.west.start("Dock", 2).receives(scene.east.start("Bank", 2).wakes().sends(new Ack(7)));
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").held()).isEqualTo(1);
    assertThat(scene.engine.questions()).isZero();
  }

  @ParameterizedTest(name = "overtaken: {0}")
  @ValueSource(booleans = {false, true})
  void aBusyActorsEarlierStepsAreDecidedBesideARuleOnItsReceive(boolean overtaken)
      throws RuleException {
    Scene scene =
        new Scene(
            Freight.CONFIRMED
                + "rule other { when Truck(s) fails"
                + " must be preceded by Truck receives Release(shipment: s) within 1s }");
    Entity truck = scene.west.start("Truck", 7);
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    Sent release = dock.wakes().sends(new Release(7));
    truck.receives((overtaken ? dock : truck).wakes().sends("word"));
    truck.wakes().wakes().wakes().wakes().wakes();
    truck.receives(release).sends(new Confirm(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("confirmed").held()).isEqualTo(overtaken ? 0 : 1);
    assertThat(scene.reports()).hasSize(overtaken ? 1 : 0);
    assertThat(scene.engine.questions() > 0).isEqualTo(overtaken);
  }

  @Test
  void anEventOfSeveralOtherKeysOnThePathCostsNoQuestion() throws RuleException {
    Scene scene =
        new Scene(
            """
            rule paid { when Dock sends Release(shipment: s) must be caused by Bank sends Ack(shipment: s) within 1m }
            rule by-id { when Truck(t) fails must cause Clerk(t) sends Confirm within 1s }
            rule by-field { when Truck(t) fails must cause Clerk sends Confirm(shipment: t) within 1s }
            """);
    scene.pass(ofSeconds(1));
    Sent ack = scene.east.start("Bank", 1).wakes().sends(new Ack(7));
    Sent word = scene.east.start("Clerk", 8).receives(ack).sends(new Confirm(9));
    scene.east.start("Dock", 1).receives(word).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").held()).isEqualTo(1);
    assertThat(scene.engine.questions()).isZero();
  }
}
