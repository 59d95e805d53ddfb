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
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import io.causeline.wire.Pages;
import java.nio.LongBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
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
    assertThat(scene.counts("confirmed"))
        .extracting(RuleCounts::triggers, RuleCounts::unchecked)
        .containsExactly(10_000L, 10_000L - reported.size());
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
    assertThat(scene.counts("confirmed").unchecked()).isEqualTo(5_000 - scene.reports().size());

    List<Long> later = keysOf(2).limit(100).boxed().toList();
    later.forEach(shipment -> dock.wakes().sends(new Release(shipment)));
    scene.pass(ofSeconds(20));

    assertThat(shipments(scene.reports())).containsAll(later);
  }

  @Test
  void triggersThatARestoreHasNoRoomForAreCountedAsUnchecked() throws RuleException {
    AtomicLong left = new AtomicLong(Long.MAX_VALUE);
    config.stateMemory = longs -> left.addAndGet(-longs) < 0 ? null : LongBuffer.allocate(longs);
    Scene scene = new Scene(config, CONFIRMED.replace("5 steps or 1h", "1m"));
    Entity dock = scene.east.start("Dock", 1);
    List<Scene.Sent> releases =
        keysOf(0).limit(3_000).mapToObj(id -> dock.wakes().sends(new Release(id))).toList();
    scene.pass(ofSeconds(2));
    scene.checkpoint(true);
    for (Scene.Sent release : releases.subList(0, 500)) {
      long shipment = ((Release) release.message()).shipment();
      scene.east.start("Truck", shipment).receives(release).sends(new Freight.Confirm(shipment));
    }
    scene.pass(ofSeconds(2));
    scene.checkpoint(false);
    left.set(10_000);
    scene.restartMonitors();
    scene.pass(ofSeconds(100));

    assertThat(scene.gaps()).anyMatch(gap -> gap.reason().contains("no room"));
    assertThat(scene.counts("confirmed"))
        .extracting(RuleCounts::triggers, RuleCounts::held, RuleCounts::unchecked)
        .containsExactly(3_000L, 500L, 2_500L);
  }

  @Test
  void aCheckpointAndItsCopyForLateCheckingLieInSmallPagesThatBothShare() throws RuleException {
    Scene scene = new Scene(config, CONFIRMED);
    Entity dock = scene.east.start("Dock", 1);
    for (long shipment : keysOf(0).limit(20_000).toArray()) {
      dock.wakes().sends(new Release(shipment));
      scene.pass(ofMillis(shipment % 100 == 0 ? 100 : 0));
    }
    scene.pass(ofSeconds(2));
    scene.hearLate(ofSeconds(2));

    Pages first = scene.engine.checkpoint(0, true).pages();
    Pages second = scene.engine.checkpoint(0, true).pages();

    assertThat(first.arrays()).hasSizeGreaterThan(20).allMatch(it -> it.length <= Pages.PAGE_BYTES);
    assertThat(first.arrays().stream().filter(second.arrays()::contains)).hasSizeGreaterThan(10);
    assertThat(scene.adopt(0, List.of(second.toArray()))).isTrue();
    scene.pass(ofHours(2));
    assertThat(scene.reports()).hasSize(20_000);
  }

  @Test
  void livingEntitiesCountAgainstTheHeap() throws RuleException {
    config.keysMax = 1_000;
    Scene scene = new Scene(config, Freight.PAID);
    for (int payment = 0; payment < 50_000; payment++) {
      scene.east.start("Payment", payment);
      scene.pass(ofMillis(payment % 500 == 0 ? 100 : 0));
    }
    scene.pass(ofSeconds(2));

    assertThat(checkpointBytes(scene)).isLessThan(200_000);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void endedHistoriesCountAgainstTheHeap() throws RuleException {
    config.keysMax = 3_000;
    Scene scene =
        new Scene(
            config,
            """
            rule paid {
              history from any sends Ack(shipment: s) until any sends Release(shipment: s)
              when any sends Confirm(shipment: s)
              must be preceded by any sends Ack(shipment: s)
            }
            """);
    Entity dock = scene.east.start("Dock", 1);
    for (int shipment = 0; shipment < 80_000; shipment++) {
      dock.wakes().sends(new Freight.Ack(shipment));
      dock.sends(new Release(shipment));
      scene.pass(ofMillis(shipment % 200 == 0 ? 100 : 0));
    }
    scene.pass(ofSeconds(2));

    assertThat(checkpointBytes(scene)).isLessThan(300_000);
  }

  @Test
  void aSliceThatIsTooLargeToLinkIsLinkedInPartUnderAGap() throws RuleException {
    config.sliceCellBytesMax = 10_000;
    Scene scene = new Scene(config, Freight.PAID);
    Entity dock = scene.east.start("Dock", 1);
    Entity other = scene.west.start("Dock", 2);
    scene.pass(ofSeconds(1));
    LongStream.range(0, 1_000).forEach(shipment -> dock.wakes().sends(new Release(shipment)));
    other.wakes().sends(new Release(1_000));
    Instant released = scene.now();
    scene.pass(ofSeconds(5));

    assertThat(shipments(scene.reports())).doesNotContain(1_000L);
    assertThat(scene.isUnderGap(scene.west, "paid", 1_000, released)).isTrue();
    assertThat(scene.gaps()).anyMatch(gap -> gap.reason().contains("no room"));
  }

  private static int checkpointBytes(Scene scene) {
    return IntStream.range(0, Keys.PARTITIONS)
        .map(partition -> scene.engine.checkpoint(partition, true).pages().length())
        .sum();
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
