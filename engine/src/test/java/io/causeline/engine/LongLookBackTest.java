package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.chain;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.plan.RecordType;
import io.causeline.report.NodeState;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Memory holds two minutes of slices. These verdicts need events that are much older. */
class LongLookBackTest {
  private static Scene withoutArchive(String rules) throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.archiveBytes = 0;
    return new Scene(config, rules);
  }

  private static void keepBusy(Entity entity) {
    for (int step = 0; step < 100; step++) {
      entity.wakes();
    }
  }

  @Test
  void anAckADayOldStillCountsWithNoOldSlice() throws RuleException {
    Scene scene = withoutArchive(PAID);
    Entity dock = scene.east.start("Dock", 1);
    Entity shipment = scene.west.start("Shipment", 7);
    shipment.receives(scene.east.start("Payment", 7).wakes().sends(new Ack(7)));
    scene.pass(ofDays(1));

    dock.receives(shipment.wakes().sends("go")).sends(new Release(7));
    dock.wakes().sends(new Release(8));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").held()).isEqualTo(1);
    assertThat(shipments(scene.reports())).containsExactly(8L);
    assertThat(scene.gaps()).isEmpty();
  }

  @ParameterizedTest(name = "the request is under way all that time: {0}")
  @ValueSource(booleans = {false, true})
  void anAckThatWasReceivedInALaterSliceCountsWithNoOldSlice(boolean underWay)
      throws RuleException {
    Scene scene = withoutArchive(PAID);
    Entity dock = scene.east.start("Dock", 1);
    Sent ack = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    scene.pass(ofSeconds(1));
    Entity shipment = scene.west.start("Shipment", 7).receives(ack);
    Sent early = shipment.sends("go");
    scene.pass(ofDays(1));
    dock.receives(underWay ? early : shipment.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.counts("paid").held()).isEqualTo(1);
  }

  @Test
  void aSequenceIsStillATriggerAtADeadlineAnHourLater() throws RuleException {
    Scene scene =
        new Scene(
            """
            rule paid-then-released {
              when Payment sends Ack(shipment: s) then Dock sends Release(shipment: s)
              must be followed by Truck sends Confirm(shipment: s) within 1h
            }
            """);
    Sent passed = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    for (int hop = 0; hop < 30; hop++) {
      passed = scene.west.start("Relay", hop).receives(passed).sends("on");
    }
    scene.pass(ofSeconds(30));
    Sent release = scene.east.start("Dock", 1).receives(passed).sends(new Release(7));
    scene.west.start("Truck", 1).receives(release);
    scene.pass(ofHours(1).plusMinutes(1));

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.reports()).singleElement().matches(report -> report.complete());
  }

  @ParameterizedTest(name = "it moves after {0} hours")
  @ValueSource(ints = {0, 12, 24})
  void anAckADayOldCountsAfterItsEntityHasMovedWithNoOldSlice(int hours) throws RuleException {
    Scene scene = withoutArchive(PAID);
    Entity dock = scene.east.start("Dock", 1);
    Entity shipment = scene.west.start("Shipment", 7);
    shipment.receives(scene.east.start("Payment", 7).wakes().sends(new Ack(7)));
    scene.pass(ofHours(hours));
    shipment.stops();
    scene.pass(ofSeconds(1));
    Entity moved = scene.east.start("Shipment", 7);
    scene.pass(ofHours(24 - hours));

    dock.receives(moved.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").held()).isEqualTo(1);
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.gaps()).isEmpty();
  }

  @ParameterizedTest(name = "the first has stopped: {0}")
  @ValueSource(booleans = {false, true})
  void anIncarnationThatWasLostWholeDecidesNothing(boolean stopped) throws RuleException {
    Scene scene =
        withoutArchive(
            PAID
                + "rule fresh { when Dock sends Release(shipment: s)"
                + " must not be preceded by any sends Confirm(shipment: s) within 48h }");
    Scene.Node north = scene.join("north");
    north.associatesWith(scene.east);
    Entity dock = scene.east.start("Dock", 1);
    Entity first = scene.west.start("Shipment", 7);
    first.receives(scene.east.start("Payment", 7).wakes().sends(new Ack(7)));
    if (stopped) {
      first.stops();
    }
    scene.pass(ofSeconds(2));
    north.fallsSilent();
    Entity lost = north.start("Shipment", 7).wakes();
    lost.sends(new Confirm(7));
    lost.stops();
    scene.pass(ofSeconds(2));
    north.becomes(NodeState.Status.GONE);
    Entity third = scene.east.start("Shipment", 7);
    scene.pass(ofHours(5));

    dock.receives(third.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").held()).isEqualTo(stopped ? 1 : 0);
    assertThat(scene.counts("fresh").unchecked()).isOne();
    assertThat(scene.reports()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 50, 89, 90, 91, 100})
  void anAckCountsAtEveryAgeAroundItsExpiry(int seconds) throws RuleException {
    Scene scene = new Scene(PAID);
    Entity dock = scene.east.start("Dock", 1);
    Entity shipment = scene.west.start("Shipment", 7);
    shipment.receives(scene.east.start("Payment", 7).wakes().sends(new Ack(7)));
    shipment.wakes();
    scene.pass(ofSeconds(30));
    dock.wakes();
    scene.pass(ofSeconds(seconds));

    dock.receives(shipment.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.counts("paid").held()).isEqualTo(1);
  }

  @Test
  void anOldAckWhosePathHasExpiredIsNeverAViolation() throws RuleException {
    Scene scene = withoutArchive(PAID);
    Entity dock = scene.east.start("Dock", 1);
    Entity shipment = scene.west.start("Shipment", 7);
    shipment.receives(scene.east.start("Payment", 7).wakes().sends(new Ack(7)));
    keepBusy(shipment);
    scene.pass(ofHours(12));
    dock.receives(shipment.wakes().sends("paid"));
    scene.pass(ofHours(12));

    dock.wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
  }

  @Test
  void anHoursDeadlineKeepsItsChain() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.west.start("Truck", 7);
    Sent request = scene.west.start("Shipment", 7).wakes().sends("go");
    truck.receives(dock.receives(request).sends(new Release(7)));
    scene.pass(ofMinutes(59));
    assertThat(scene.reports()).isEmpty();

    scene.pass(ofSeconds(61));

    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.reports().get(0).complete()).isTrue();
    assertThat(chain(scene.reports().get(0)))
        .containsExactly(
            "gateway SEND String",
            "Shipment/7 RECEIVE String",
            "Shipment/7 SEND String",
            "Dock/1 RECEIVE String",
            "Dock/1 SEND Release",
            "Truck/7 RECEIVE Release");
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void anHoursDeadlineIsReportedWithItsTriggerAloneOnceItsSliceIsGone() throws RuleException {
    Scene scene = withoutArchive(CONFIRMED);
    Entity dock = scene.east.start("Dock", 1).wakes();
    scene.west.start("Truck", 7).receives(dock.wakes().sends(new Release(7)));
    scene.pass(ofMinutes(61));

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.reports()).singleElement().matches(report -> !report.complete());
    assertThat(chain(scene.reports().get(0))).containsExactly("Dock/1 SEND Release");
    assertThat(scene.reports().get(0).events().get(0).step()).isEqualTo(2);
  }

  @Test
  void aMessageThatOutlastsItsSendStillLeadsToTheActor() throws RuleException {
    Scene scene = new Scene(CONFIRMED.replace("5 steps or 1h", "5m"));
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.pass(ofSeconds(290));
    scene.west.start("Truck", 7).receives(release);
    scene.pass(ofSeconds(20));

    assertThat(scene.reports()).hasSize(1);
    assertThat(chain(scene.reports().get(0))).contains("Truck/7 RECEIVE Release");
  }

  @Test
  void aLateMessageAmongManyStillLeadsToTheActor() throws RuleException {
    Scene scene = new Scene(CONFIRMED.replace("5 steps or 1h", "5m"));
    Entity dock = scene.east.start("Dock", 1);
    Sent unconfirmed = dock.wakes().sends(new Release(7));
    Sent confirmed = dock.wakes().sends(new Release(8));
    List<Sent> many = Stream.generate(() -> dock.wakes().sends("late")).limit(3_000).toList();
    scene.pass(ofSeconds(290));
    scene.west.start("Truck", 7).receives(unconfirmed);
    scene.west.start("Truck", 8).receives(confirmed).sends(new Confirm(8));
    many.forEach(scene.west.start("Yard", 1)::receives);
    scene.pass(ofSeconds(20));

    assertThat(shipments(scene.reports())).containsExactly(7L);
    assertThat(chain(scene.reports().get(0))).contains("Truck/7 RECEIVE Release");
    assertThat(scene.reports().get(0).complete()).isTrue();
    assertThat(scene.counts("confirmed").held()).isEqualTo(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @ParameterizedTest(name = "within {0}")
  @ValueSource(strings = {"10m", "5 steps or 10m"})
  void twoMessagesThatEachOutlastTheirSlicesAreFollowed(String window) throws RuleException {
    Scene scene = new Scene(CONFIRMED.replace("5 steps or 1h", window));
    Entity dock = scene.east.start("Dock", 1);
    Sent unconfirmed = dock.wakes().sends(new Release(7));
    Sent confirmed = dock.wakes().sends(new Release(8));
    keepBusy(dock);
    scene.pass(ofSeconds(290));
    unconfirmed = scene.west.start("Yard", 7).receives(unconfirmed).sends("go");
    confirmed = scene.west.start("Yard", 8).receives(confirmed).sends("go");
    scene.pass(ofSeconds(290));
    scene.east.start("Truck", 7).receives(unconfirmed);
    scene.east.start("Truck", 8).receives(confirmed).sends(new Confirm(8));
    scene.pass(ofSeconds(30));

    assertThat(shipments(scene.reports())).containsExactly(7L);
    assertThat(scene.reports().get(0).complete()).isTrue();
    assertThat(chain(scene.reports().get(0))).contains("Yard/7 RECEIVE Release");
    assertThat(scene.counts("confirmed").held()).isEqualTo(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @ParameterizedTest(name = "it confirms in step {0}")
  @ValueSource(ints = {5, 6})
  void stepsMinutesApartAreAllCounted(int confirmsInStep) throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Entity truck = scene.west.start("Truck", 7);
    truck.receives(scene.east.start("Dock", 1).wakes().sends(new Release(7)));
    for (int step = 2; step <= confirmsInStep; step++) {
      scene.pass(ofMinutes(5));
      truck.wakes();
    }
    truck.sends(new Confirm(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).hasSize(confirmsInStep > 5 ? 1 : 0);
    assertThat(scene.counts("confirmed").held()).isEqualTo(confirmsInStep > 5 ? 0 : 1);
    assertThat(scene.gaps()).isEmpty();
  }

  @ParameterizedTest(name = "the entity''s partition loses its state: {0}")
  @ValueSource(booleans = {false, true})
  void anOldAckDoesNotCountIfItsEntityMayHaveLivedTwiceAtOnce(boolean lost) throws RuleException {
    Scene scene = new Scene(PAID);
    Entity dock = scene.east.start("Dock", 1);
    scene
        .west
        .start("Shipment", 7)
        .receives(scene.east.start("Payment", 7).wakes().sends(new Ack(7)));
    scene.pass(ofSeconds(1));
    Entity twin = scene.east.start("Shipment", 7);
    scene.pass(ofMinutes(5));
    int partition = Keys.partition(RecordType.address("Shipment", Keys.code(7)));
    assertThat(partition).isNotEqualTo(Keys.partition("paid", List.of(7L)));
    if (lost) {
      scene.adopt(partition, List.of());
    }
    dock.receives(twin.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").unchecked()).isEqualTo(1);
  }
}
