package io.causeline.engine;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.rules.RuleException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongValuesTest {
  private record Paid(String waybill) {}

  private record Shipped(String waybill) {}

  /** Values of every length fill a page's share of its slab and then its overflow, twice over. */
  @Test
  void textThatOutgrowsItsPageStillJoinsAndShowsInChains() throws RuleException {
    Scene scene =
        new Scene(
            """
            rule paid {
              when Dock sends Shipped(waybill: w)
              must be preceded by Bank sends Paid(waybill: w) within 1s
            }
            """);
    Entity bank = scene.west.start("Bank", 1);
    Entity dock = scene.east.start("Dock", 1);
    List<String> unpaid = new ArrayList<>();
    for (int nth = 0; nth < 2_000; nth++) {
      String waybill = "W" + nth + "ü".repeat(nth % 200);
      boolean pays = nth % 97 != 0;
      Sent payment = bank.wakes().sends(new Paid(pays ? waybill : waybill + "x"));
      dock.receives(payment).sends(new Shipped(waybill));
      if (!pays) {
        unpaid.add(waybill);
      }
      if (nth == 1_000) {
        scene.pass(ofMinutes(2));
      }
    }
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.reports())
        .extracting(report -> report.events().get(report.events().size() - 1))
        .extracting(trigger -> trigger.fields().get("waybill"))
        .containsExactlyInAnyOrderElementsOf(unpaid);
  }
}
