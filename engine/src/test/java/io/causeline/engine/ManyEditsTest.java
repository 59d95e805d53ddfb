package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ManyEditsTest {
  private static final String RULE =
      """
      rule paid {
        when Dock sends Release(shipment: s) where s >= 100
        must be preceded by Payment(s) sends Ack(shipment: s) within 2s
      }
      rule once {
        when Dock(d) sends Release(shipment: s) where s < 100
        must not be preceded by Clerk(c) sends Ack(shipment: s) where c + d == 2 within 1h
      }
      """;

  private final Scene scene = new Scene(RULE);
  private final Entity dock = scene.east.start("Dock", 1);

  ManyEditsTest() throws RuleException {}

  @Test
  void onlyTheTypesThatRowsStillUseAreKept() throws RuleException {
    scene.pass(ofSeconds(1));
    dock.receives(scene.west.start("Clerk", 1).wakes().sends(new Ack(7)));
    edit(100, 115);
    int early = scene.engine.typesHeld();
    edit(115, 160);
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(10));

    assertThat(scene.engine.typesHeld()).isLessThan(3 * early);
    assertThat(scene.reports()).map(Report::bindings).containsExactly(Map.of("d", 1L, "s", 7L));
    assertThat(scene.counts("paid").held()).isEqualTo(60);
  }

  private void edit(int from, int until) throws RuleException {
    for (int number = from; number < until; number++) {
      scene.apply(RULE + "# " + number);
      scene.east.takePlan();
      scene.west.takePlan();
      dock.receives(scene.west.start("Payment", number).wakes().sends(new Ack(number)));
      dock.sends(new Release(number));
      scene.pass(ofSeconds(2));
    }
  }
}
