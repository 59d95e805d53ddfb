package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sender of a long task's message is unknown, and not someone else. */
class LongTaskTest {
  @ParameterizedTest
  @CsvSource({
    "any, '', held",
    "Payment, '', unchecked",
    "Payment(s), '', unchecked",
    "any(s), '', unchecked",
    "Dock, '', violated",
    "any, through Dock, held"
  })
  void asAMatch(String sender, String through, String verdict) throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when any sends Release(shipment: s) must be preceded by %s sends Ack(shipment: s) %s within 1m }"
                .formatted(sender, through));
    Sent ack = scene.east.task(scene.east.start("Payment", 7).wakes()).overruns().sends(new Ack(7));
    scene.west.start("Dock", 1).receives(ack).sends(new Release(7));

    assertThat(verdict(scene)).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource({"any, violated", "Dock, unchecked", "Dock(d), unchecked"})
  void asATrigger(String sender, String verdict) throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when %s sends Release(shipment: s) must be preceded by any sends Ack(shipment: s) within 1m }"
                .formatted(sender));
    scene.east.task(scene.east.start("Dock", 1).wakes()).overruns().sends(new Release(7));

    assertThat(verdict(scene)).isEqualTo(verdict);
  }

  @Test
  void onAPathThatMayPassItsGiver() throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when any sends Release(shipment: s) must be preceded by any sends Ack(shipment: s) through Clerk within 1m }");
    Sent ack = scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    Sent passed =
        scene.east.task(scene.east.start("Clerk", 1).receives(ack)).overruns().sends("on");
    scene.west.start("Dock", 1).receives(passed).sends(new Release(7));

    assertThat(verdict(scene)).isEqualTo("unchecked");
  }

  private static String verdict(Scene scene) {
    scene.pass(ofSeconds(2));
    RuleCounts counts = scene.counts("r");
    assertThat(counts.held() + counts.violated() + counts.unchecked()).isEqualTo(1);
    return counts.held() == 1 ? "held" : counts.violated() == 1 ? "violated" : "unchecked";
  }
}
