package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.chain;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.rules.RuleException;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
      cutAfter(scene, carried, monitor -> true);

      assertThat(scene.isUnderGap("r", 7, released)).isEqualTo(scene.reports().isEmpty());
      assertThat(scene.reports())
          .allMatch(report -> report.complete() && chain(report).contains("Truck/3 SEND Confirm"));
      reported.add(!scene.reports().isEmpty());
    }

    assertThat(reported).hasSize(2);
  }

  /** Only the second of three incarnations got the ack, and the other monitor has its slice. */
  @ParameterizedTest
  @CsvSource({"0, 500", "0, 600", "1, 500", "1, 600"})
  void anIncarnationThatCouldNotBeAskedForCausesNoFalseReport(int cutOff, int millis)
      throws RuleException {
    for (int carried = 0; carried < 16; carried++) {
      Scene scene = new Scene(PAID);
      Entity dock = scene.east.start("Dock", 1);
      scene.pass(ofMillis(millis));
      Entity first = scene.west.start("Shipment", 7);
      scene.pass(ofMillis(10));
      Sent ack = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
      first.stops();
      scene.pass(ofMillis(100));
      scene.west.start("Shipment", 7).receives(ack).stops();
      scene.pass(ofMillis(100));
      Sent go = scene.west.start("Shipment", 7).wakes().sends("go");
      dock.receives(go).sends(new Release(7));
      cutAfter(scene, carried, monitor -> monitor == cutOff);

      assertThat(scene.reports()).as("after %d messages", carried).isEmpty();
      assertThat(scene.counts("paid").triggers()).isEqualTo(1);
    }
  }

  private static void cutAfter(Scene scene, int messages, IntPredicate isCutOff) {
    AtomicLong left = new AtomicLong(messages);
    scene.engine.useNetwork(
        (from, to, delivery) -> {
          if (!isCutOff.test(from) || left.getAndDecrement() > 0) {
            delivery.run();
          }
        });
    scene.pass(ofSeconds(10));
    left.set(Long.MAX_VALUE);
    scene.pass(ofSeconds(4));
  }
}
