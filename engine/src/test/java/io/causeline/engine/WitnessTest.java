package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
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
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Witnesses spare the usual flows their questions, and must never prove what is not so. */
class WitnessTest {
  private static Scene askingEarlierSlices(String rules) throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.witnessesWorthAsking = 1;
    Scene scene = new Scene(config, rules);
    scene.pass(ofSeconds(1));
    return scene;
  }

  @ParameterizedTest(name = "{0} by, {1} on the way, hops of {2} ms")
  @CsvSource({
    "preceded, Clerk, 0", "caused, Clerk, 0", "preceded, Clerk, 60", "caused, Clerk, 60",
    "preceded, Ledger, 0", "caused, Ledger, 0", "preceded, Ledger, 60", "caused, Ledger, 60"
  })
  void onlyAPathThroughTheNamedKindsNeedsNoQuestion(String relation, String kind, int hopMillis)
      throws RuleException {
    Scene scene =
        askingEarlierSlices(
            """
            rule paid {
              when Dock sends Release(shipment: s)
              must be %s by Payment sends Ack(shipment: s) through Bank, Clerk within 1m
            }
            """
                .formatted(relation));
    Sent word = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    int id = 0;
    for (String next : List.of("Bank", kind, "Bank", "Clerk")) {
      scene.pass(ofMillis(hopMillis));
      word = scene.west.start(next, ++id).receives(word).sends("word");
    }
    scene.east.start("Dock", 1).receives(word).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertHeldWithNoQuestionOrViolated(scene, kind.equals("Clerk"));
  }

  @ParameterizedTest(name = "told first: {0}, a hop of {1} ms")
  @CsvSource({"true, 0", "true, 100", "false, 0", "false, 100"})
  void aReceiveThatWasPassedOnToTheKeysOwnActorNeedsNoQuestion(boolean toldFirst, int hopMillis)
      throws RuleException {
    Scene scene =
        askingEarlierSlices(
            """
            rule paid {
              when Dock sends Release(shipment: s)
              must be preceded by Gateway receives Ack(shipment: s) within 1m
            }
            """);
    Entity shipment = scene.west.start("Shipment", 7);
    Entity gateway = scene.east.start("Gateway", 1).receives(scene.fromOutside(new Ack(7)));
    Sent count = gateway.sends("count");
    Sent word = gateway.sends("word");
    scene.west.start("Meter", 1).receives(count);
    scene.pass(ofMillis(hopMillis));
    Sent tooEarly = shipment.wakes().sends("go");
    shipment.receives(word);
    scene.pass(ofSeconds(3));
    Sent go = toldFirst ? shipment.wakes().sends("go") : tooEarly;
    scene.east.start("Dock", 1).receives(go).sends(new Release(7));
    scene.pass(ofSeconds(20));

    assertHeldWithNoQuestionOrViolated(scene, toldFirst);
  }

  /** If most hops are quick, only the questions show that these are slow. */
  @ParameterizedTest(name = "beside {0} quick hops a slice")
  @CsvSource({"400, true", "0, false"})
  void anotherRulesEventOnThePathSoonCostsNoMoreQuestions(int quick, boolean asksAtFirst)
      throws RuleException {
    Scene scene =
        askingEarlierSlices(
            """
            rule confirmed { when any sends Ack(shipment: s) must cause any sends Confirm(shipment: s) within 5s }
            rule once { when any sends Release(shipment: s) must be caused by any sends Ack(shipment: s) within 1s }
            """);
    Entity clerk = scene.east.start("Clerk", 1);
    Entity other = scene.west.start("Clerk", 2);
    int flows = 100;
    long[] asked = new long[3];
    for (int round = 0; round < asked.length; round++) {
      List<Sent> sent = new ArrayList<>();
      for (int hop = 0; hop < 3 * flows; hop++) {
        long id = 1_000L * round + hop % flows;
        Object message = List.of(new Ack(id), new Release(id), new Confirm(id)).get(hop / flows);
        sent.add(
            (hop < flows ? clerk.wakes() : clerk.receives(sent.get(hop - flows))).sends(message));
        if (sent.size() % flows == 0) {
          for (int left = quick; left > 0; left--) {
            other.receives(other.wakes().sends(new Confirm(-left)));
          }
          scene.pass(ofMillis(100));
        }
      }
      scene.pass(ofSeconds(2));
      asked[round] = scene.engine.questions();
    }

    assertThat(scene.counts("confirmed").held()).isEqualTo(3L * flows);
    assertThat(asked[2]).isEqualTo(asked[0]);
    assertThat(asked[0] > 0).isEqualTo(asksAtFirst);
  }

  private static void assertHeldWithNoQuestionOrViolated(Scene scene, boolean held) {
    assertThat(scene.counts("paid").held()).isEqualTo(held ? 1 : 0);
    assertThat(scene.reports()).hasSize(held ? 0 : 1);
    assertThat(scene.engine.questions() == 0).as("needed no question").isEqualTo(held);
  }

  @Test
  void aBusyActorsStepsBeforeTheTriggerReachesItNeedNoQuestion() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Entity truck = scene.west.start("Truck", 7);
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    Sent release = dock.wakes().sends(new Release(7));
    truck.wakes().wakes().wakes().wakes().wakes().wakes();
    truck.receives(release).sends(new Confirm(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("confirmed").held()).isEqualTo(1);
    assertThat(scene.engine.questions()).isZero();
  }

  @Test
  void stepsCountOnceALaterMessageHasOvertakenTheTrigger() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Entity truck = scene.west.start("Truck", 7);
    Entity dock = scene.east.start("Dock", 1);
    Entity yard = scene.east.start("Yard", 1);
    scene.pass(ofSeconds(1));
    Sent release = dock.wakes().sends(new Release(7));
    truck.receives(yard.receives(dock.wakes().sends("word")).sends("word"));
    truck.wakes().wakes().wakes().wakes().wakes();
    truck.receives(release).sends(new Confirm(7));
    scene.pass(ofSeconds(2));

    assertThat(shipments(scene.reports())).containsExactly(7L);
  }

  @Test
  void anEventThatEndsItsHistoryAtOnceNeedsNoQuestion() throws RuleException {
    Scene scene =
        new Scene(
            """
            rule released {
              history from any sends Ack(shipment: s) until any sends Confirm(shipment: s)
              when Payment(s) sends Ack(shipment: s)
              must be followed by Dock sends Release(shipment: s)
            }
            """);
    scene.pass(ofSeconds(1));
    Sent ack = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    Sent release = scene.east.start("Dock", 1).receives(ack).sends(new Release(7));
    scene.west.start("Truck", 7).receives(release).sends(new Confirm(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("released").held()).isEqualTo(1);
    assertThat(scene.engine.questions()).isZero();
  }

  @Test
  void anOrderThatWasFoundByWayOfALedgerIsNotTakenForOneThatAvoidsIt() throws RuleException {
    Scene scene =
        new Scene(
            PAID + PAID.replace("paid", "direct").replace("within", "through Shipment(s) within"));
    Entity shipment = scene.west.start("Shipment", 7);
    Sent ack = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    shipment.receives(scene.east.start("Ledger", 1).receives(ack).sends("word"));
    scene.pass(ofSeconds(3));
    scene.east.start("Dock", 1).receives(shipment.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").held()).isEqualTo(1);
    assertThat(scene.reports()).extracting(Report::rule).containsExactly("direct");
  }
}
