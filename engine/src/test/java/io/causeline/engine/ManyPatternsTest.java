package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.rules.RuleException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyPatternsTest {
  @Test
  void anEventThatFillsTwoCellsIsNotItsOwnMatch() throws RuleException {
    String clauses =
        IntStream.range(100, 132)
            .mapToObj(
                "must not be concurrent with any sends Release(shipment: s) within %dms "
                    ::formatted)
            .collect(joining());
    Scene scene =
        new Scene(
            IntStream.range(0, 64)
                .mapToObj(
                    n -> "rule r" + n + " { when any sends Release(shipment: s) " + clauses + "}\n")
                .collect(joining()));

    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r63").held()).isEqualTo(32);
  }
}
