package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog is checked in full. Time that the log has dropped is under a gap for good. */
class SkipTest {
  @Test
  void manyOpenMatchesAreAllUnderAGapThatNamesFewOfThem() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    List<Instant> released = new ArrayList<>();
    for (int shipment = 0; shipment < 2_000; shipment++) {
      scene.east.start("Dock", shipment).wakes().sends(new Release(shipment));
      released.add(scene.now());
    }
    scene.pass(ofSeconds(3));
    scene.skip(ofSeconds(2));
    scene.pass(ofSeconds(5));

    for (int shipment = 0; shipment < released.size(); shipment++) {
      assertThat(scene.isUnderGap("confirmed", shipment, released.get(shipment))).isTrue();
    }
    assertThat(
            scene.gaps().stream().mapToInt(gap -> gap.keys() == null ? 0 : gap.keys().size()).sum())
        .isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "must be followed by Truck(s) sends Confirm(shipment: s) within 2s",
        "must be followed by Truck(s) sends Confirm(shipment: s) within 5 steps or 1h",
        "must not be followed by Truck(s) sends Confirm(shipment: s) within 1h"
      })
  void whatASkipMayHaveSettledIsFlaggedBeforeThePartitionVouchesForIt(String clause)
      throws RuleException {
    Scene scene =
        new Scene(
            """
            rule soon { when Dock sends Release(shipment: s) %s }
            rule later {
              when Dock sends Release(shipment: s)
              must be followed by Truck(s) sends Confirm(shipment: s) within 1h
            }
            """
                .formatted(clause));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(1));
    scene.west.delayed = true;
    scene.skip(ofSeconds(7));
    scene.pass(ofSeconds(2));
    assertThat(scene.checkedThrough()).isBefore(released.plusSeconds(1));
    scene.west.delayed = false;
    scene.pass(ofMillis(200));

    assertThat(scene.isUnderGap("soon", 7, released)).isTrue();
    assertThat(scene.isUnderGap("later", 7, released)).isFalse();
  }

  @Test
  void aRareTriggerAfterASkipIsNamedInItsGap() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.pass(ofSeconds(1));
    Sent ack = scene.west.start("Payment", 8).wakes().sends(new Ack(8));
    scene.skip(ofSeconds(2));
    scene.pass(ofMillis(200));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.east.start("Dock", 2).receives(ack).sends(new Release(8));
    scene.pass(ofMillis(300));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
    assertThat(scene.gaps())
        .filteredOn(gap -> gap.to() == null || gap.to().isAfter(released))
        .allMatch(gap -> gap.keys() != null);
  }

  @Test
  void aTriggerThatTheLogHasDroppedIsUnderAGapForGood() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.pass(ofSeconds(1));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.skip(ofSeconds(2));
    scene.pass(ofMillis(100));
    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();

    scene.pass(ofSeconds(30));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.gaps()).allMatch(gap -> gap.checkedLate().isEmpty());
  }

  @Test
  void aBacklogIsCheckedOnceWithNoGapHoweverSlowItsAnswersAre() throws RuleException {
    var config = new EngineConfig(64 << 20);
    config.timeIsReal = true;
    Scene scene = new Scene(config, PAID);
    scene.pass(ofSeconds(1));
    Sent ack = scene.west.start("Payment", 8).wakes().sends(new Ack(8));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.fallBehind(ofSeconds(20));
    scene.east.start("Dock", 2).receives(ack).sends(new Release(8));
    scene.fallBehind(ofSeconds(20));
    scene.delayMessages(ofMillis(3_500));
    for (int round = 0; round < 140; round++) {
      scene.pass(ofMillis(100));
    }
    scene.delayMessages(ofMillis(0));
    scene.pass(ofSeconds(10));

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.reports()).singleElement().matches(Report::complete);
    assertThat(scene.counts("paid"))
        .extracting(RuleCounts::triggers, RuleCounts::held, RuleCounts::unchecked)
        .containsExactly(2L, 1L, 0L);
  }

  @Test
  void anOpenMatchIsFlaggedWhenItsForbiddenEventMayHaveBeenDropped() throws RuleException {
    Scene scene =
        new Scene(
            """
            rule never {
              when Dock sends Release(shipment: s)
              must not be followed by Truck(s) sends Confirm(shipment: s) within 1h
            }
            """);
    Entity truck = scene.west.start("Truck", 7);
    truck.wakes().sends(new Confirm(7));
    scene.pass(ofMillis(200));
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(1));
    truck.receives(release).sends(new Confirm(7));
    scene.skip(ofSeconds(2));
    scene.pass(ofMillis(300));

    assertThat(scene.isUnderGap("never", 7, released)).isTrue();
  }

  /** A node's first batch says how long it ran unheard, and that has gone. */
  @Test
  void theTimeBeforeANodeThatJoinedInASkipIsUnderAGap() throws RuleException {
    Scene scene = new Scene(PAID);
    Instant unheard = scene.now();
    scene.pass(ofSeconds(20));

    Scene.Node north = scene.join("north");
    north.delayed = true;
    scene.pass(ofMillis(200));
    north.delayed = false;
    scene.skip(ofSeconds(1));
    scene.pass(ofMillis(200));

    assertThat(scene.isUnderGap(north, "paid", 7, unheard)).isTrue();
    assertThat(scene.isUnderGap(scene.east, "paid", 7, unheard)).isFalse();
  }

  @ParameterizedTest(name = "the checkpoint is whole: {0}")
  @ValueSource(booleans = {true, false})
  void thePartitionsNextOwnerChecksLateWhatCameLate(boolean whole) throws RuleException {
    Scene scene = new Scene(PAID);
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.hearLate(ofSeconds(2));
    scene.pass(ofMillis(300));
    scene.checkpoint(whole);
    scene.pass(ofMillis(200));
    scene.checkpoint(false);
    assertThat(scene.reports()).isEmpty();

    scene.restartMonitors();
    scene.pass(ofSeconds(3));

    assertThat(shipments(scene.reports())).containsExactly(7L);
    assertThat(scene.counts("paid"))
        .extracting(RuleCounts::triggers, RuleCounts::violated, RuleCounts::unchecked)
        .containsExactly(1L, 1L, 0L);
    assertThat(scene.gaps())
        .isNotEmpty()
        .allSatisfy(gap -> assertThat(gap.checkedLate().values()).containsOnly(0L));
  }

  @ParameterizedTest(name = "a batch is lost for good: {0}")
  @ValueSource(booleans = {false, true})
  void aSilencesGapSaysWhetherItWasCheckedLate(boolean lost) throws RuleException {
    Scene scene = new Scene(PAID);
    scene.pass(ofSeconds(1));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(3));
    scene.west.start("Dock", 1).wakes().sends(new Release(7));
    if (lost) {
      scene.west.losesItsBatch();
    }
    scene.pass(ofSeconds(3));
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(10));

    assertThat(scene.gaps())
        .filteredOn(gap -> gap.reason().equals("west fell silent"))
        .singleElement()
        .satisfies(gap -> assertThat(gap.checkedLate()).hasSize(lost ? 0 : Keys.PARTITIONS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"edited", "one clause fewer", "another rule added"})
  void aGapIsNotCheckedLateUnderOtherClauses(String change) throws RuleException {
    String rule = "rule r { when Dock sends Release(shipment: s) %s }";
    String paid = " must be preceded by any sends Ack(shipment: s) within 1s";
    String more = " must be followed by any sends Ack(shipment: s) within 1s";
    Scene scene = new Scene(rule.formatted(paid + more));
    scene.west.start("Dock", 2);
    scene.pass(ofSeconds(1));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(3));
    scene.west.start("Dock", 1).wakes().sends(new Release(7));
    scene.pass(ofSeconds(3));
    scene.west.becomes(Status.LIVE);
    scene.pass(ofMillis(300));
    scene.apply(
        switch (change) {
          case "edited" -> rule.formatted(paid.replace("1s", "2s") + more);
          case "one clause fewer" -> rule.formatted(more);
          default -> rule.formatted(paid + more) + PAID;
        });
    scene.east.takePlan();
    scene.west.takePlan();
    scene.pass(ofSeconds(10));

    assertThat(scene.gaps())
        .filteredOn(gap -> gap.reason().equals("west fell silent"))
        .singleElement()
        .matches(gap -> gap.checkedLate().isEmpty() != change.endsWith("added"));
  }

  @Test
  void aFlowWhoseAckFellInASilenceIsNoSuspectOnceItsNodeIsBack() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.pass(ofSeconds(1));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(3));
    Sent ack = scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    scene.pass(ofSeconds(3));
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(1).dividedBy(4));
    scene.east.start("Dock", 1).receives(ack).sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(1).dividedBy(2));

    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
    assertThat(scene.suspects()).isEmpty();
  }
}
