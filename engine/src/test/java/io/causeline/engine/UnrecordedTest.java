package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import akka.actor.PoisonPill;
import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.report.Gap;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import io.causeline.wire.Notice;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A verdict that an event of a kind that is never recorded could change is unchecked. */
class UnrecordedTest {
  private static final String WITH_FIELD =
      """
      rule r {
        when any sends Release(shipment: s)
        must be preceded by any receives PoisonPill(shipment: s) within 2s
      }
      """;

  private static final class Library {
    @SuppressWarnings("SameNameButDifferent")
    record PoisonPill(long shipment) {}
  }

  @Test
  void soItIsWithAFieldThatTheFrameworksClassLacks() throws RuleException {
    var scene = new Scene(WITH_FIELD);
    releaseAfterFrameworksPill(scene);
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.gaps()).map(Gap::reason).singleElement().asString().contains("never recorded");
  }

  @Test
  void butNotIfAnotherServiceHasSuchAClass() throws RuleException {
    var scene = new Scene(WITH_FIELD);
    scene.west.recordsByHand().notice(new Notice.OwnNames(List.of(Keys.code("PoisonPill"))));
    releaseAfterFrameworksPill(scene);
    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void norIfALibrarysClassHasBeenRecordedWithThatField() throws RuleException {
    var scene = new Scene(WITH_FIELD);
    scene.west.start("Dock", 8).receives(scene.fromOutside(new Library.PoisonPill(8)));
    releaseAfterFrameworksPill(scene);
    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void aSendThatAnEnvelopeHasOnceHiddenMayBeHiddenAtAnyLaterTime() throws RuleException {
    var scene =
        new Scene(
            "rule r { when any sends Release(shipment: s)"
                + " must be preceded by any sends Ack(shipment: s) within 2s }");
    scene.pass(ofSeconds(3));
    scene.west.opensEnvelope(Release.class, Ack.class);
    scene.pass(ofSeconds(60));
    scene.east.start("Dock", 7).wakes().sends(new Release(7));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.gaps()).map(Gap::reason).singleElement().asString().contains("never recorded");
  }

  private static void releaseAfterFrameworksPill(Scene scene) {
    scene.pass(ofSeconds(3));
    scene.east.omitsReceiveOf(PoisonPill.class);
    scene.east.start("Dock", 7).receives(scene.fromOutside(new Ack(7))).sends(new Release(7));
    scene.pass(ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"be caused by", "not be caused by", "be preceded by", "not be concurrent with"})
  void theGapGivesTheCause(String relation) throws RuleException {
    var scene =
        new Scene(
            "rule r { when any sends Release(shipment: s) must %s any receives PoisonPill within 2s }"
                .formatted(relation));
    releaseAfterFrameworksPill(scene);
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").held()).isZero();
    assertThat(scene.gaps()).map(Gap::reason).singleElement().asString().contains("never recorded");
  }
}
