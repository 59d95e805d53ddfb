package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.loss.Coverage;
import io.causeline.rules.RuleException;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import java.nio.LongBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** State stays within its bounds, under a gap, and its room comes back. */
class RoomTest {
  private final EngineConfig config = new EngineConfig(256 << 20);

  @ParameterizedTest(name = "the bound is on keys: {0}")
  @ValueSource(booleans = {true, false})
  void whatTheHeapCannotHoldIsForgottenUnderAGap(boolean keys) throws RuleException {
    config.keysMax = keys ? 1_000 : config.keysMax;
    config.partitionBytesMax = keys ? config.partitionBytesMax : 4_000;
    Scene scene = new Scene(config, CONFIRMED);
    Entity dock = scene.east.start("Dock", 1);
    List<Instant> released = new ArrayList<>();
    for (int shipment = 0; shipment < 10_000; shipment++) {
      dock.wakes().sends(new Release(shipment));
      released.add(scene.now());
      scene.pass(ofMillis(shipment % 100 == 0 ? 100 : 0));
    }
    scene.pass(ofHours(2));

    List<Object> reported = shipments(scene.reports());
    assertThat(reported).hasSizeBetween(500, 3_000).contains(9_999L);
    for (long shipment = 0; shipment < released.size(); shipment++) {
      Instant at = released.get((int) shipment);
      assertThat(reported.contains(shipment) || scene.isUnderGap("confirmed", shipment, at))
          .as("shipment %d", shipment)
          .isTrue();
    }
  }

  @Test
  void theRoomThatOnePartitionOnceFilledServesAnother() throws RuleException {
    AtomicLong used = new AtomicLong();
    config.stateMemory =
        longs -> used.addAndGet(longs) > 30_000 ? null : LongBuffer.allocate(longs);
    Scene scene = new Scene(config, CONFIRMED.replace("5 steps or 1h", "5s"));
    Entity dock = scene.east.start("Dock", 1);
    keysOf(0).limit(5_000).forEach(shipment -> dock.wakes().sends(new Release(shipment)));
    scene.pass(ofSeconds(60));
    assertThat(scene.gaps()).anyMatch(gap -> gap.reason().contains("room"));

    List<Long> later = keysOf(2).limit(100).boxed().toList();
    later.forEach(shipment -> dock.wakes().sends(new Release(shipment)));
    scene.pass(ofSeconds(20));

    assertThat(shipments(scene.reports())).containsAll(later);
  }

  @Test
  void eventsThatFoundNoRoomLeaveOnlyASmallTrace() {
    Coverage coverage = new Coverage();
    LongStream.range(1, 10_000)
        .forEach(second -> coverage.forget("slot", second << 20, second << 20));
    ByteWriter out = new ByteWriter();

    coverage.write(out);

    assertThat(out.size()).isLessThan(500);
  }

  private static LongStream keysOf(int partition) {
    return LongStream.iterate(0, id -> id + 1)
        .filter(id -> Keys.partition("confirmed", List.of(id)) == partition);
  }
}
