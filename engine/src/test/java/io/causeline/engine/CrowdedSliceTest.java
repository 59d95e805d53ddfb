package io.causeline.engine;

import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One batch whose collections make many more cells than its slice has room for. */
@SuppressWarnings("NullAway.Init") // Each test begins its own scene.
class CrowdedSliceTest {
  private static final long ROOM = 1 << 20;
  private static final int MANIFESTS = 40;
  private static final long SIZE = 1_000;

  record Manifest(long number, String remark, List<Long> shipments) {}

  private final EngineConfig config = new EngineConfig(256 << 20);
  private Scene scene;
  private Entity dock;

  private void begin(String rules) throws RuleException {
    config.sliceCellBytesMax = ROOM;
    scene = new Scene(config, "show remark " + rules);
    dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
  }

  private Instant receiveManifest(long number) {
    List<Long> shipments = LongStream.range(number * SIZE, (number + 1) * SIZE).boxed().toList();
    dock.receives(scene.fromOutside(new Manifest(number, "x".repeat(200), shipments)));
    return scene.now();
  }

  private void receiveManifests() {
    LongStream.range(0, MANIFESTS).forEach(this::receiveManifest);
  }

  private static List<Long> oneShipmentOfEach() {
    return LongStream.range(0, MANIFESTS).mapToObj(number -> number * SIZE + 7).toList();
  }

  private Instant release(long shipment) {
    dock.wakes().sends(new Release(shipment));
    return scene.now();
  }

  private void assertEachIsReportedOrUnderAGap(List<Instant> triggeredAt) {
    List<Long> violations = oneShipmentOfEach();
    for (int at = 0; at < MANIFESTS; at++) {
      long shipment = violations.get(at);
      assertThat(
              shipments(scene.reports()).contains(shipment)
                  || scene.isUnderGap("r", shipment, triggeredAt.get(at)))
          .as("shipment %d", shipment)
          .isTrue();
    }
    assertThat(scene.reports()).hasSizeBetween(1, MANIFESTS - 1);
  }

  @Test
  void itsCellsStayWithinTheRoomAndOtherRulesLoseNothing() throws RuleException {
    begin(
        """
        rule listed {
          when Dock sends Release(shipment: s)
          must be preceded by Dock receives Manifest(shipments[]: s) within 1m
        }
        rule same-message { never Dock receives Manifest(number: 3) }
        rule one-element { never Dock receives Manifest(shipments[]: 5007) }
        rule other-message { never Dock sends Ack(shipment: s) }
        """);
    dock.wakes().sends(new Ack(1));
    receiveManifests();
    dock.wakes().sends(new Ack(2));
    scene.west.start("Dock", 2).wakes().sends(new Ack(3));
    scene.pass(ofSeconds(1));
    oneShipmentOfEach().forEach(this::release);
    scene.pass(ofSeconds(3));

    assertThat(scene.engine.stateBytes()).isLessThan(2 * ROOM);
    assertThat(scene.reports())
        .extracting(Report::rule)
        .containsExactlyInAnyOrder(
            "same-message", "one-element", "other-message", "other-message", "other-message");
    assertThat(scene.gaps()).isNotEmpty().allMatch(gap -> gap.rules().equals(List.of("listed")));
    assertThat(scene.counts("listed").held()).isPositive();
    assertThat(scene.counts("listed").errors()).isEmpty();
  }

  /** Each slice takes over half of the room, and so more than its first share. */
  @Test
  void largeSlicesAreLinkedOneAtATimeAndLoseNothing() throws RuleException {
    Map<Long, Integer> linkedByTurn = new TreeMap<>();
    var turn = new AtomicLong();
    config.threads = 4;
    config.recordsWorthAThread = 1;
    config.stopwatch = turn::incrementAndGet;
    config.executor =
        task -> {
          linkedByTurn.merge(turn.get(), 1, Integer::sum);
          task.run();
        };
    begin(
        "rule r { when Dock sends Release(shipment: s) must be preceded by"
            + " Dock receives Manifest(shipments[]: s) within 1m }");
    scene.east.delayed = true;
    for (int slice = 0; slice < 12; slice++) {
      LongStream.range(10L * slice, 10L * slice + 10).forEach(this::receiveManifest);
      scene.pass(ofMillis(100));
    }
    linkedByTurn.clear();
    scene.east.delayed = false;
    scene.pass(ofSeconds(2));

    assertThat(linkedByTurn.values()).filteredOn(atOnce -> atOnce == 1).hasSize(12);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void triggersThatFindNoRoomLieUnderAGap() throws RuleException {
    begin(
        """
        rule r {
          when Dock receives Manifest(shipments[]: s)
          must not be preceded by Dock sends Release(shipment: s) within 1m
        }
        """);
    oneShipmentOfEach().forEach(this::release);
    scene.pass(ofSeconds(1));
    List<Instant> times = LongStream.range(0, MANIFESTS).mapToObj(this::receiveManifest).toList();
    scene.pass(ofSeconds(3));

    assertEachIsReportedOrUnderAGap(times);
    assertThat(scene.counts("r").unchecked()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"2s", "1h"})
  void soDoOpenMatchesWhoseForbiddenEventFindsNone(String window) throws RuleException {
    begin(
        """
        rule r {
          when Dock sends Release(shipment: s)
          must not be followed by Dock receives Manifest(shipments[]: s) within %s
        }
        """
            .formatted(window));
    List<Instant> times = oneShipmentOfEach().stream().map(this::release).toList();
    scene.pass(ofSeconds(1));
    receiveManifests();
    scene.pass(ofSeconds(5));

    assertEachIsReportedOrUnderAGap(times);
  }
}
