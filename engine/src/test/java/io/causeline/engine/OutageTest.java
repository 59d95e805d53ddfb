package io.causeline.engine;

import static io.causeline.engine.Freight.chain;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Sent;
import io.causeline.rules.RuleException;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The monitors cannot reach each other for longer than a question waits. */
class OutageTest {
  private static final String NOT_CAUSED =
      "rule r { when Dock sends Release(shipment: s) must not be caused by Truck sends Confirm(shipment: s) }";

  /** Witnesses prove the violation, but the records that would show it must be asked for. */
  @Test
  void aForbiddenEventThatCannotBeShownLeavesAGapAndNoReport() throws RuleException {
    Set<Boolean> reported = new HashSet<>();
    for (int carried = 0; carried < 20; carried++) {
      Scene scene = new Scene(NOT_CAUSED);
      scene.pass(ofMillis(500));
      Sent confirm = scene.west.start("Truck", 3).wakes().sends(new Confirm(7));
      scene.east.start("Dock", 1).receives(confirm).sends(new Release(7));
      Instant released = scene.now();
      cutAfter(scene, carried);

      assertThat(scene.isUnderGap("r", 7, released)).isEqualTo(scene.reports().isEmpty());
      assertThat(scene.reports())
          .allMatch(report -> report.complete() && chain(report).contains("Truck/3 SEND Confirm"));
      reported.add(!scene.reports().isEmpty());
    }

    assertThat(reported).hasSize(2);
  }

  private static void cutAfter(Scene scene, int messages) {
    AtomicLong left = new AtomicLong(messages);
    scene.engine.useNetwork(
        (from, to, delivery) -> {
          if (left.getAndDecrement() > 0) {
            delivery.run();
          }
        });
    scene.pass(ofSeconds(10));
    left.set(Long.MAX_VALUE);
    scene.pass(ofSeconds(4));
  }
}
