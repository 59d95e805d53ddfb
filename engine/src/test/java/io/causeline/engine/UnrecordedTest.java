package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import akka.actor.PoisonPill;
import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.report.Gap;
import io.causeline.rules.RuleException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A verdict that an event of a kind that is never recorded could change is unchecked. */
class UnrecordedTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"be caused by", "not be caused by", "be preceded by", "not be concurrent with"})
  void theGapGivesTheCause(String relation) throws RuleException {
    var scene =
        new Scene(
            "rule r { when any sends Release(shipment: s) must %s any receives PoisonPill within 2s }"
                .formatted(relation));
    scene.pass(ofSeconds(3));
    scene.east.omitsReceiveOf(PoisonPill.class);
    scene.east.start("Dock", 7).receives(scene.fromOutside(new Ack(7))).sends(new Release(7));
    scene.pass(ofSeconds(5));
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").held()).isZero();
    assertThat(scene.gaps()).map(Gap::reason).singleElement().asString().contains("never recorded");
  }
}
