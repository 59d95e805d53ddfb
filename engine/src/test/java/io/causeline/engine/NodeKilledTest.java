package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.Gap;
import io.causeline.report.Incident;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the death of the west node leaves unchecked, and what it must not. */
class NodeKilledTest {
  private static final String PICKED_UP =
      """
      rule picked-up {
        history from any sends Book(shipment: s) until any sends Delivered(shipment: s)
        when any sends Book(shipment: s)
        must be followed by any sends Confirm(shipment: s)
      }
      """;

  record Book(long shipment) {}

  record Delivered(long shipment) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void aSilenceThatEndsInRemovalIsOneGap(int seconds) throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    killWest(scene, seconds);
    assertThat(scene.gaps()).singleElement().matches(gap -> gap.to() != null);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void allThatADeathTouchesIsOneIncidentWithEverySuspect(int seconds) throws RuleException {
    Scene scene = new Scene(PICKED_UP + Freight.PAID);
    Entity dock = scene.east.start("Dock", 1);
    for (int shipment = 1; shipment <= 150; shipment++) {
      dock.wakes().sends(new Book(shipment));
    }
    killWest(scene, seconds);
    for (int shipment = 1; shipment <= 150; shipment++) {
      dock.wakes().sends(new Release(shipment));
    }
    scene.pass(ofSeconds(5));

    assertThat(Incident.of(scene.gaps()))
        .singleElement()
        .matches(incident -> incident.head().reason().equals("west fell silent"))
        .matches(incident -> incident.suspects().size() == 150);
    assertThat(scene.gaps()).allMatch(gap -> gap.suspects().size() <= 40);
    assertThat(scene.counts("paid").suspected()).isEqualTo(150);
  }

  @Test
  void anEntityThatStartsAfreshElsewhereHasItsStepsCounted() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    scene.west.start("Truck", 7).wakes();
    scene.west.start("Truck", 8).wakes();
    killWest(scene, 1);

    Entity dock = scene.east.start("Dock", 1);
    Scene.Sent seven = dock.wakes().sends(new Release(7));
    Scene.Sent eight = dock.wakes().sends(new Release(8));
    scene.east.start("Truck", 7).receives(seven).sends(new Confirm(7));
    Entity late = scene.east.start("Truck", 8).receives(eight);
    for (int step = 2; step <= 6; step++) {
      late.wakes();
    }
    scene.pass(ofSeconds(2));

    assertThat(shipments(scene.reports())).containsExactly(8L);
    assertThat(scene.counts("confirmed").held()).isEqualTo(1);
    assertThat(scene.counts("confirmed").unchecked()).isZero();
  }

  /** The dead node may have sent Delivered for any of them, before its Confirm. */
  @Test
  void matchesThatOnlyAHistoryEndsAreListedInOneGapAndNoOthers() throws RuleException {
    Scene scene = new Scene(PICKED_UP);
    Entity desk = scene.east.start("Desk", 1);
    List<Instant> booked = new ArrayList<>();
    for (int shipment = 0; shipment < 300; shipment++) {
      desk.wakes().sends(new Book(shipment));
      booked.add(scene.now());
      if (shipment % 2 == 0) {
        desk.sends(new Confirm(shipment));
      }
      scene.pass(ofMillis(100));
    }
    killWest(scene, 1);

    assertThat(scene.gaps()).filteredOn(gap -> gap.keys() != null).hasSize(1);
    for (int shipment = 0; shipment < 300; shipment++) {
      assertThat(scene.isUnderGap("picked-up", shipment, booked.get(shipment)))
          .isEqualTo(shipment % 2 == 1);
    }

    desk.wakes().sends(new Confirm(1));
    desk.sends(new Book(1_000));
    List.of(1L, 3L, 1_000L).forEach(shipment -> desk.wakes().sends(new Delivered(shipment)));
    scene.pass(ofSeconds(2));
    assertThat(shipments(scene.suspects())).containsExactly(3L);
    assertThat(shipments(scene.reports())).containsExactly(1_000L);
  }

  @Test
  void aClauseThatLosesEveryKeySoonNamesOnlyKeyRanges() throws RuleException {
    Scene scene =
        new Scene(
            """
            rule once {
              when Dock sends Release(shipment: s)
              must not be preceded by any sends Ack(shipment: s) within 1m
            }
            """);
    Entity dock = scene.east.start("Dock", 1);
    killWest(scene, 1);
    for (int release = 1; release <= 600; release++) {
      dock.wakes().sends(new Release(7));
      scene.pass(ofMillis(10));
    }
    dock.wakes().sends(new Ack(8));
    dock.sends(new Release(8));
    scene.pass(ofSeconds(1));

    assertThat(scene.gaps())
        .filteredOn(gap -> gap.nodes() == null && gap.keys() == null)
        .extracting(Gap::keyRanges)
        .containsExactly(List.of(Keys.partition("once", List.of(7L))));
    assertThat(scene.gaps()).hasSizeLessThan(5);
    assertThat(shipments(scene.reports())).containsExactly(8L);
  }

  @Test
  void aReplayOfTheLossFlagsNothingMore() throws RuleException {
    Scene scene = new Scene(PICKED_UP);
    Entity desk = scene.east.start("Desk", 1);
    desk.wakes().sends(new Book(1));
    desk.sends(new Book(2));
    desk.sends(new Confirm(1));
    Instant booked = scene.now();
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    killWest(scene, 1);
    List<Gap> before = scene.gaps();
    scene.restartMonitors();
    scene.pass(ofSeconds(14));

    assertThat(scene.isUnderGap("picked-up", 1, booked)).isFalse();
    assertThat(scene.isUnderGap("picked-up", 2, booked)).isTrue();
    assertThat(scene.gaps()).hasSameSizeAs(before);
    assertThat(scene.counts("picked-up").unchecked()).isEqualTo(1);
  }

  @Test
  void aMatchThatClosedBetweenTwoCheckpointsBecomesNoSuspect() throws RuleException {
    Scene scene = new Scene(PICKED_UP);
    Entity desk = scene.east.start("Desk", 1);
    desk.wakes().sends(new Book(1));
    desk.sends(new Book(2));
    Instant booked = scene.now();
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    desk.wakes().sends(new Confirm(1));
    scene.pass(ofSeconds(1));
    scene.checkpoint(false);
    scene.restartMonitors();
    killWest(scene, 1);
    desk.wakes().sends(new Delivered(1));
    desk.sends(new Delivered(2));
    scene.pass(ofSeconds(5));

    assertThat(scene.isUnderGap("picked-up", 1, booked)).isFalse();
    assertThat(shipments(scene.gaps().stream().flatMap(gap -> gap.suspects().stream()).toList()))
        .containsExactly(2L);
  }

  @Test
  void aTriggerThatArrivesAfterItsHistoryEndedDoesNotStayOpen() throws RuleException {
    Scene scene = new Scene(PICKED_UP);
    scene.pass(ofSeconds(1));
    scene.west.fallsSilent();
    Sent booking = scene.west.start("Desk", 1).wakes().sends(new Book(1));
    Instant booked = scene.now();
    scene.east.start("Desk", 2).receives(booking).sends(new Delivered(1));
    scene.pass(ofSeconds(10));
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(30));

    assertThat(scene.isUnderGap(scene.west, "picked-up", 1, booked)).isTrue();
    assertThat(shipments(scene.reports())).containsExactly(1L);
    assertThat(scene.counts("picked-up").open()).isZero();
    long openSince = scene.openSince().get("picked-up", Keys.partition("picked-up", List.of(1L)));
    assertThat(Times.instant(openSince)).isAfter(scene.now().minusSeconds(5));
  }

  private static void killWest(Scene scene, int secondsUntilRemoval) {
    scene.east.associatesWith(scene.west);
    scene.pass(ofSeconds(1));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(secondsUntilRemoval));
    scene.west.becomes(Status.GONE);
    scene.pass(ofSeconds(5));
  }
}
