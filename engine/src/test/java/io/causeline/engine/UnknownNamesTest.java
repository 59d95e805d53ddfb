package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Cause;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import io.causeline.wire.KindNames;
import io.causeline.wire.Notice;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No verdict rests on the absence of a class that no JVM has had. */
class UnknownNamesTest {
  /** A scene's nodes claim every name that the rules write, so Typo stands for one they do not. */
  private static Scene scene(String clause) throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.archiving = EngineConfig.Archiving.ALL;
    var scene =
        new Scene(
            config, "rule r { when any sends Release(shipment: s) " + clause + " within 2s }");
    scene.engine.unknownNames(Map.of("Typo", Set.of("Misspelt")));
    return scene;
  }

  private static void releaseAfterAck(Scene scene, long shipment) {
    scene.pass(ofSeconds(3));
    scene
        .east
        .start("Dock", shipment)
        .receives(scene.fromOutside(new Ack(shipment)))
        .sends(new Release(shipment));
    scene.pass(ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "must be preceded by any sends Typo(shipment: s)",
        "must be caused by any sends Typo(shipment: s)",
        "must be followed by any sends Typo(shipment: s)",
        "must cause any sends Typo(shipment: s)",
        "must not be preceded by any sends Typo(shipment: s)",
        "must not be caused by any sends Typo(shipment: s)",
        "must not be followed by any sends Typo(shipment: s)",
        "must not cause any sends Typo(shipment: s)",
        "must not be concurrent with any sends Typo(shipment: s)",
        "must be preceded by Typo sends Ack(shipment: s)",
        "must be preceded by 2 of any sends Ack(shipment: s) through Typo",
        "must be preceded by any sends Ack(shipment: s) unless any sends Typo(shipment: s) between",
        "must not be preceded by any sends Ack(shipment: s) unless any sends Typo(shipment: s) between"
      })
  void theGapNamesIt(String clause) throws RuleException {
    Scene scene = scene(clause);

    releaseAfterAck(scene, 7);

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").held()).isZero();
    assertThat(scene.gaps())
        .isNotEmpty()
        .allMatch(gap -> gap.cause() == Cause.UNKNOWN_CLASS && gap.reason().endsWith("Misspelt"));
  }

  @ParameterizedTest
  @CsvSource({
    "be preceded by, 3, 1",
    "be caused by, 3, 1",
    "be followed by, 3, 1",
    "cause, 3, 1",
    "be followed by, 61, 0"
  })
  void aSuspectBecomesAReportIfTheNameComesWithinAnHour(String relation, int minutes, int reports)
      throws RuleException {
    Scene scene = scene("must " + relation + " any sends Typo(shipment: s)");
    releaseAfterAck(scene, 7);
    scene.pass(Duration.ofMinutes(minutes));
    List<String> chain = Freight.chain(scene.suspects().get(0));

    scene.engine.unknownNames(Map.of());
    scene.pass(ofSeconds(10));

    assertThat(scene.reports()).hasSize(reports).allMatch(it -> Freight.chain(it).equals(chain));
    assertThat(scene.suspects()).hasSize(1 - reports);
    assertThat(scene.counts("r").violated()).isEqualTo(reports);
    assertThat(scene.counts("r").unchecked()).isEqualTo(1 - reports);
  }

  /** A JVM with no agent may have had the name, and the event. */
  @ParameterizedTest
  @CsvSource({
    "be followed by, DECLARED_CALLS",
    "cause, DECLARED_CALLS",
    "be preceded by, DECLARED_CALLS",
    "be caused by, DECLARED_CALLS",
    "be followed by, DECLARED_TOPIC",
    "be preceded by, DECLARED_TOPIC",
    "be followed by, DECLARED_JOURNAL"
  })
  void itStaysASuspectIfItsFlowHasACrossing(String relation, Hideout way) throws RuleException {
    Scene scene = scene("must " + relation + " any sends Typo(shipment: s)");
    scene.pass(ofSeconds(3));
    Scene.Entity dock = scene.east.start("Dock", 7).wakes();
    way.enter(dock, 1);
    dock.sends(new Release(7));
    way.leave(dock, 2);
    scene.pass(Duration.ofMinutes(3));

    scene.engine.unknownNames(Map.of());
    scene.pass(ofSeconds(10));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.suspects()).hasSize(1);
  }

  @Test
  void aHotKeyKeepsNoTriggerForItsName() throws RuleException {
    Scene scene =
        scene("must be preceded by any sends Typo(shipment: s) or any sends Ack(shipment: s)");
    scene.pass(ofSeconds(3));
    scene.east.start("Dock", 7).wakes().sends(new Release(7));
    scene.pass(ofSeconds(5));
    Scene.Entity busy = scene.west.start("Payment", 7);
    for (int ack = 0; ack < 1_000; ack++) {
      busy.wakes().sends(new Ack(7));
    }
    scene.pass(ofSeconds(10));

    scene.engine.unknownNames(Map.of());
    scene.pass(ofSeconds(10));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.suspects()).hasSize(1);
  }

  @Test
  void anotherAlternativeStillDecides() throws RuleException {
    Scene scene =
        scene("must be preceded by any sends Typo(shipment: s) or any sends Ack(shipment: s)");

    releaseAfterAck(scene, 7);

    assertThat(scene.counts("r").held()).isOne();
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void aNodesWordCountsBeforeTheLedgerHasIt() throws RuleException {
    Scene scene = scene("must be preceded by any sends Typo(shipment: s)");
    scene.west.recordsByHand().notice(new Notice.FoundNames(List.of(Keys.code("Misspelt"))));

    releaseAfterAck(scene, 7);

    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false, 1", "true, false, 0", "true, true, 1"})
  void theClassOfEntitiesIsNoKindUnlessAnActorHasHadIt(
      boolean isEntityClass, boolean isKind, int reports) throws RuleException {
    Scene scene = scene("must be preceded by Wallet sends Ack(shipment: s)");
    String ofClass = KindNames.ofEntityClass("Wallet");
    String ofActors = KindNames.ofActors("Wallet");
    scene.engine.unknownNames(Map.of(ofClass, Set.of(ofClass), ofActors, Set.of(ofActors)));
    List<Long> found =
        List.of(isEntityClass ? Keys.code(ofClass) : 0, isKind ? Keys.code(ofActors) : 0);
    scene.west.recordsByHand().notice(new Notice.FoundNames(found));

    releaseAfterAck(scene, 7);

    assertThat(scene.reports()).hasSize(reports);
    assertThat(scene.gaps()).hasSize(1 - reports).allMatch(it -> it.reason().endsWith(ofActors));
  }
}
