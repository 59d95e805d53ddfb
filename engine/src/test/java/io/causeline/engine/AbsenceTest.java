package io.causeline.engine;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.NodeState.Status;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The west node, a member of the east's cluster, is killed within the trigger's window. */
class AbsenceTest {
  private static final String PAID = rule("must be preceded by Payment(s) sends Ack(shipment: s)");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEntityThatLivedElsewhereMayHaveHadATwinOnTheLostNode(boolean hasStopped)
      throws RuleException {
    Scene scene = scene(PAID);
    Entity payment = scene.east.start("Payment", 1);
    killWest(scene);
    if (hasStopped) {
      payment.stops();
    }
    scene.pass(ofMinutes(10));
    release(scene, scene.fromOutside("go"));

    assertOneSuspectWithItsChain(scene);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "never",
        "on the west",
        "stopped before",
        "started after",
        "moved from the west",
        "twice"
      })
  void anEntityThatIsNotKnownToHaveLivedElsewhereIsOnlyASuspect(String life) throws RuleException {
    Scene scene = scene(PAID);
    switch (life) {
      case "on the west", "twice" -> scene.west.start("Payment", 1);
      case "stopped before" -> scene.east.start("Payment", 1).stops();
      case "moved from the west" -> scene.west.start("Payment", 1).stops();
      default -> {}
    }
    scene.pass(ofSeconds(1));
    if (life.equals("moved from the west") || life.equals("twice")) {
      scene.east.start("Payment", 1);
    }
    killWest(scene);
    if (life.equals("started after")) {
      scene.east.start("Payment", 1);
    }
    release(scene, scene.fromOutside("go"));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.suspects()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stops", "sends Ack(shipment: s)"})
  void aTwinOnTheLostNodeMayHaveDoneWhatAnEntityOwes(String event) throws RuleException {
    Scene scene =
        scene(
            "rule r { when Claim(s) starts must be followed by Claim(s) " + event + " within 5s }");
    scene.pass(ofSeconds(1));
    scene.west.delayed = true;
    scene.pass(ofSeconds(1));
    scene.east.start("Claim", 1);
    killWest(scene);
    assertOneSuspectWithItsChain(scene);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "monitors restart", "west is still silent"})
  void anEntityThatNeverStartedElsewhereMayHaveOnTheLostNode(String then) throws RuleException {
    Scene scene = scene(PAID);
    if (then.equals("west is still silent")) {
      scene.pass(ofSeconds(1));
      scene.west.fallsSilent();
    } else {
      killWest(scene);
    }
    if (then.equals("monitors restart")) {
      scene.checkpoint(true);
      scene.restartMonitors();
    }
    scene.pass(ofSeconds(20));
    release(scene, scene.fromOutside("go"));

    assertOneSuspectWithItsChain(scene);
  }

  @Test
  void aStopThatMayHaveBeenLostLeavesNoKnownHome() throws RuleException {
    Scene scene = scene(rule("must be preceded by Payment(s) sends Ack(shipment: s) within 20s"));
    Entity payment = scene.east.start("Payment", 1);
    scene.pass(ofSeconds(1));
    payment.stops();
    scene.east.losesItsBatch();
    scene.pass(ofSeconds(100));
    killWest(scene);
    release(scene, scene.fromOutside("go"));
    assertThat(scene.reports()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "must not be preceded by Payment(s) sends Ack(shipment: s)",
        "must be preceded by Payment sends Ack(shipment: s)",
        "must be preceded by Payment(s) sends Ack(shipment: s) or any sends Confirm(shipment: s)"
      })
  void anEntityThatLivedElsewhereDecidesNoClause(String clause) throws RuleException {
    Scene scene = scene(rule(clause));
    scene.east.start("Payment", 1);
    killWest(scene);
    release(scene, scene.fromOutside("go"));
    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
    assertThat(scene.reports()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"must", "must not"})
  void aTriggersKnownCausesDecide(String must) throws RuleException {
    Scene scene = scene(rule(must + " be caused by any sends Ack(shipment: s)"));
    Sent go = scene.east.start("Shipment", 1).wakes().sends("go");
    killWest(scene);
    release(scene, go);

    assertThat(scene.counts("r").unchecked()).isZero();
    assertThat(scene.counts("r").held()).isEqualTo(must.equals("must") ? 0 : 1);
    assertThat(scene.reports())
        .hasSize(must.equals("must") ? 1 : 0)
        .allMatch(report -> report.assumptions().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"lost", "faulty node", "unreadable"})
  void causesThatAreNotAllKnownDecideNothing(String flaw) throws RuleException {
    Scene scene = scene(rule("must be caused by any sends Ack(shipment: s)"));
    Entity payment = scene.west.start("Payment", 1).wakes();
    Sent go = payment.sends(flaw.equals("unreadable") ? new Other.Ack() : "go");
    switch (flaw) {
      case "lost" -> scene.west.losesItsBatch();
      case "faulty node" -> scene.west.declaresLoss("a hook failed");
      default -> {}
    }
    scene.pass(ofSeconds(1));
    release(scene, go);
    scene.pass(ofSeconds(30));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
  }

  private interface Other {
    record Ack() {}
  }

  private static void assertOneSuspectWithItsChain(Scene scene) {
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
    assertThat(scene.suspects())
        .singleElement()
        .matches(suspect -> suspect.complete() && !suspect.events().isEmpty())
        .matches(suspect -> suspect.assumptions().isEmpty());
  }

  private static String rule(String clause) {
    return "rule r { when Dock sends Release(shipment: s) " + clause + " }";
  }

  private static Scene scene(String rule) throws RuleException {
    Scene scene = new Scene(rule);
    scene.east.associatesWith(scene.west);
    return scene;
  }

  private static void killWest(Scene scene) {
    scene.pass(ofSeconds(1));
    scene.west.delayed = true;
    scene.pass(ofSeconds(1));
    scene.west.becomes(Status.GONE);
    scene.pass(ofSeconds(5));
  }

  private static void release(Scene scene, Sent go) {
    scene.east.start("Dock", 9).receives(go).sends(new Release(1));
    scene.pass(ofSeconds(5));
  }
}
