package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** When a busy partition's totals reach the ledger. */
class StatementsTest {
  private static final int PER_SLICE = 20;

  private final Scene scene = new Scene(Freight.CONFIRMED.replace("1h", "1s"));
  private final Entity dock = scene.east.start("Dock", 1);
  private final PrimitiveIterator.OfLong shipments =
      LongStream.iterate(1, id -> id + 1)
          .filter(id -> Keys.partition("confirmed", List.of(id)) == 0)
          .iterator();
  private long released;

  StatementsTest() throws RuleException {}

  @Test
  void aSteadyLoadIsStatedEveryFiveSeconds() {
    run(20);
    int statements = 0;
    for (int slice = 0; slice < 100; slice++) {
      RuleCounts before = counts();
      run(1);
      statements += counts().equals(before) ? 0 : 1;
    }

    assertThat(statements).isEqualTo(2);
  }

  @Test
  void aRulesFirstTriggersAreStatedAtOnce() {
    scene.pass(ofSeconds(1));
    run(5);

    assertThat(counts().held()).isPositive();
  }

  @Test
  void aViolationBringsItsRulesTotalsAlong() {
    run(10);
    dock.wakes().sends(new Release(shipments.nextLong()));
    run(15);

    assertThat(counts().violated()).isEqualTo(1);
    assertThat(counts().held()).isGreaterThanOrEqualTo(20 * PER_SLICE);
  }

  @Test
  void theyAreExactAsSoonAsTheLoadsEndIsCheckedAlsoAfterATakeover() {
    run(15);
    scene.checkpoint(true);
    run(15);
    scene.restartMonitors();
    run(15);
    for (Instant end = scene.now(); scene.checkedThrough().isBefore(end); ) {
      scene.pass(ofMillis(100));
    }

    assertThat(List.of(counts().triggers(), counts().held())).containsOnly(released);
  }

  private void run(int slices) {
    for (int flow = 1; flow <= slices * PER_SLICE; flow++) {
      long id = shipments.nextLong();
      Scene.Sent release = dock.wakes().sends(new Release(id));
      scene.east.start("Truck", id).receives(release).sends(new Confirm(id));
      released++;
      if (flow % PER_SLICE == 0) {
        scene.pass(ofMillis(100));
      }
    }
  }

  private RuleCounts counts() {
    return scene.counts("confirmed");
  }
}
