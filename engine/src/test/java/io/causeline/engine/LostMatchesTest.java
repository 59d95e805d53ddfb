package io.causeline.engine;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How open matches are counted when their partition starts with no checkpoint. */
class LostMatchesTest {
  private static final int PARTITION = Keys.partition("confirmed", List.of(7L));

  private final Scene scene =
      new Scene(
          """
          rule confirmed {
            when Dock sends Release(shipment: s)
            must be followed by Truck sends Confirm(shipment: s) within 1h
          }
          """);
  private final Entity dock = scene.east.start("Dock", 1);

  LostMatchesTest() throws RuleException {}

  @Test
  void thoseThatAreDroppedCountAsUncheckedOnce() {
    for (long lost = 1; lost <= 2; lost++) {
      dock.wakes().sends(new Release(7));
      scene.pass(ofMinutes(1));
      assertCounts(1, 0, lost - 1);

      scene.adopt(PARTITION, List.of());
      scene.pass(ofSeconds(3));
      assertCounts(0, 0, lost);
    }
  }

  @Test
  void thoseThatAreReplayedStayOpen() {
    Sent release = dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(5));

    scene.adopt(PARTITION, List.of());
    scene.pass(ofSeconds(3));
    assertCounts(1, 0, 0);

    scene.west.start("Truck", 7).receives(release).sends(new Confirm(7));
    scene.pass(ofSeconds(3));
    assertCounts(0, 1, 0);
  }

  private void assertCounts(long open, long held, long unchecked) {
    assertThat(scene.counts("confirmed"))
        .extracting(RuleCounts::open, RuleCounts::held, RuleCounts::unchecked)
        .containsExactly(open, held, unchecked);
  }
}
