package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A rule with no time window has its gaps reach back to its oldest open match, and no further. */
class OpenSinceTest {
  private static final int PARTITION = Keys.partition("prompt", List.of(7L));

  private final Scene scene =
      new Scene(
          """
          rule prompt {
            when Dock sends Release(shipment: s)
            must be followed by Truck(s) sends Confirm(shipment: s) within 3 steps
          }
          """);
  private final Entity dock = scene.east.start("Dock", 1);

  OpenSinceTest() throws RuleException {}

  @Test
  void anOpenMatchHoldsItsPartitionBackUntilItCloses() {
    scene.pass(ofMinutes(5));
    Sent release = dock.wakes().sends(new Release(7));
    Instant releasedAt = scene.now();
    scene.pass(ofMinutes(5));

    assertThat(openSince(PARTITION)).isEqualTo(releasedAt);
    assertThat(openSince((PARTITION + 1) % Keys.PARTITIONS)).isAfter(scene.now().minusSeconds(30));

    scene.west.start("Truck", 7).receives(release).sends(new Confirm(7));
    scene.pass(ofSeconds(3));
    assertThat(openSince(PARTITION)).isAfter(scene.now().minusSeconds(3));
  }

  @Test
  void whenAPartitionIsLostItsGapBeginsWithTheOldestOpenMatch() {
    Instant began = scene.now();
    dock.wakes();
    scene.pass(ofMinutes(5));
    dock.wakes().sends(new Release(7));
    Instant releasedAt = scene.now();
    scene.pass(ofMinutes(5));

    scene.adopt(PARTITION, List.of());
    scene.pass(ofSeconds(3));

    assertThat(scene.isUnderGap("prompt", 7, releasedAt)).isTrue();
    assertThat(scene.isUnderGap("prompt", 7, began.plusSeconds(290))).isFalse();
  }

  @Test
  void aWholeCheckpointOfManyKeysFindsTheOldestOpenMatchLongBeforeACensusIsDue() {
    long[] keys =
        LongStream.iterate(8, key -> key + 1)
            .filter(key -> Keys.partition("prompt", List.of(key)) == PARTITION)
            .limit(3_000)
            .toArray();
    Sent first = dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(1));
    Instant othersBegan = scene.now();
    for (long key : keys) {
      dock.wakes().sends(new Release(key));
      scene.pass(ofMillis(key % 500 == 0 ? 100 : 0));
    }
    scene.checkpoint(true);
    scene.west.start("Truck", 7).receives(first).sends(new Confirm(7));
    scene.pass(ofSeconds(2));
    assertThat(openSince(PARTITION)).isBefore(othersBegan);

    scene.checkpoint(true);
    scene.pass(ofSeconds(1));
    assertThat(openSince(PARTITION)).isBetween(othersBegan, othersBegan.plusMillis(1));
  }

  private Instant openSince(int partition) {
    return Times.instant(scene.openSince().get("prompt", partition));
  }
}
