package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Outage;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutageTest {
  record Book(long shipment) {}

  record Release(long shipment) {}

  record Pay(long shipment) {}

  record Done(long shipment) {}

  @Test
  void aHistoryThatSpansItMayHoldARaceWithAnUnheardJvm() throws RuleException {
    Scene scene =
        new Scene(
            """
            rule r {
              history from any sends Book(shipment: s) until any sends Done(shipment: s)
              when any sends Release(shipment: s)
              must not be concurrent with any sends Pay(shipment: s)
            }
            """);
    scene.pass(ofSeconds(2));
    var main = scene.east.thread("main");
    main.sends(new Book(1));
    main.sends(new Book(3));
    scene.pass(ofSeconds(2));
    long from = Times.micros(scene.now());
    scene.pass(ofSeconds(11));
    scene.engine.outages(List.of(new Outage(from, Times.micros(scene.now()))));
    scene.pass(ofSeconds(2));

    main.sends(new Book(2));
    main.sends(new Release(1));
    Instant at = scene.now();
    scene.west.thread("main").sends(new Pay(3));
    List.of(new Release(2), new Release(3), new Done(1), new Done(2)).forEach(main::sends);
    scene.pass(ofSeconds(15));

    assertThat(scene.counts("r").held()).as("only the key that began afterwards").isEqualTo(1);
    assertThat(scene.isUnderGap("r", 1, at)).isTrue();
    assertThat(scene.reports()).as("the race that was seen").hasSize(1);
  }
}
