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
import io.causeline.recorder.BuiltIn;
import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Standing;
import io.causeline.rules.RuleException;
import io.causeline.wire.Stamp;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a report says beside its verdict. */
class ReportContentTest {
  private static Report onlyReport(Scene scene) {
    scene.pass(ofSeconds(3));
    assertThat(scene.reports()).hasSize(1);
    return scene.reports().get(0);
  }

  private static String idOf(Report report, String event) {
    return report.events().get(chain(report).indexOf(event)).id();
  }

  @Test
  void eachEventHasItsNodesServiceAndVersion() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.east.deployAs("docks", "2.4.1");
    scene.east.start("Dock", 1).wakes().sends(new Release(7));

    assertThat(onlyReport(scene).events())
        .isNotEmpty()
        .allMatch(it -> "docks".equals(it.service()) && "2.4.1".equals(it.version()));
  }

  private static final class Writer {}

  private static Report ofGrandchild() throws RuleException {
    Scene scene = new Scene("rule r { never Writer(\"pa\") sends Release }");
    Scene.Entity thing = scene.east.start("thing", "s161", 0);
    Scene.Entity other = scene.east.startChild(scene.east.start("thing", 7), Writer.class, "en");
    Scene.Entity child = scene.east.startChild(thing, Writer.class, "en");
    Scene.Entity grandchild = scene.east.startChild(child, Writer.class, "pa");
    grandchild
        .receives(child.receives(other.wakes().sends("go")).sends("on"))
        .sends(new Release(7));
    return onlyReport(scene);
  }

  @Test
  void anEntitysDescendantShowsItsEntityAndRulesStillGoByItsName() throws RuleException {
    Report report = ofGrandchild();

    assertThat(report.events().stream().map(Event::who).distinct())
        .endsWith("thing/7/en", "thing/s161/en", "thing/s161/en/pa");
    assertThat(report.events()).last().extracting(Event::actor).isEqualTo("Writer/pa");
    assertThat(report.summary()).startsWith("Writer thing/s161/en/pa sent Release");
  }

  @Test
  void aHashedEntitysIdDoesNotLeaveWithItsDescendants() throws RuleException {
    Scene scene = new Scene("hash actor thing\nrule r { never Writer sends Release }");
    scene
        .east
        .startChild(scene.east.start("thing", "s161", 0), Writer.class, "pa")
        .wakes()
        .sends(new Release(7));

    assertThat(onlyReport(scene).toString()).doesNotContain("s161");
  }

  @Test
  void aReportKeepsItsRulesText() throws RuleException {
    Scene scene = new Scene("show shipment\n" + PAID);
    scene.east.start("Dock", 1).wakes().sends(new Release(7));

    assertThat(onlyReport(scene).ruleText()).isEqualTo(PAID.strip());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReportSaysWhetherItsMissingPatternHasEverMatched(boolean matched) throws RuleException {
    Scene scene = new Scene(matched ? PAID : PAID.replace("Ack", "Akc"));
    scene.west.start("Payment", 6).wakes().sends(new Ack(6));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));

    assertThat(onlyReport(scene).neverMatched()).isEqualTo(!matched);
  }

  @Test
  void aPatternHasStillMatchedAfterAnEditOfSpacingAndARestart() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.west.start("Payment", 6).wakes().sends(new Ack(6));
    scene.pass(ofSeconds(3));
    scene.apply(PAID.replace("Ack(shipment: s)", "Ack(shipment:s)"));
    scene.east.takePlan();
    scene.west.takePlan();
    scene.pass(ofSeconds(3));
    scene.checkpoint(true);
    scene.restartMonitors();
    scene.pass(ofSeconds(3));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));

    assertThat(onlyReport(scene).neverMatched()).isFalse();
  }

  @Test
  void aRootLaterThanTheMatchAssumesNoOutsideOrder() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    scene.pass(ofSeconds(1));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));

    assertThat(onlyReport(scene).assumptions()).containsExactly("no outside order");
    assertThat(onlyReport(scene).assumes()).isEqualTo("no outside order");
    assertThat(scene.counts("paid").assumed()).isEqualTo(1);
  }

  @Test
  void aRootBehindAnOldWaitStillAssumesNoOutsideOrder() throws RuleException {
    Scene scene = new Scene(PAID);
    Sent cached = scene.fromOutside("cached");
    scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    scene.pass(ofSeconds(1));
    Sent late =
        scene.east.task(scene.fromOutside("task")).waitsFor(cached).sends("held in a mailbox");
    scene.pass(ofSeconds(12));
    scene.east.start("Dock", 1).receives(late).sends(new Release(7));

    assertThat(onlyReport(scene).assumptions()).containsExactly("no outside order");
  }

  @Test
  void aRootPastTheEndOfAChainStillAssumesNoOutsideOrder() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    scene.pass(ofSeconds(1));
    Entity relay = scene.west.start("Relay", 1);
    Sent hop = scene.fromOutside("hop");
    for (int hops = 0; hops < 1_200; hops++) {
      hop = relay.receives(hop).sends("hop");
    }
    scene.east.start("Dock", 1).receives(hop).sends(new Release(7));

    assertThat(onlyReport(scene).assumptions()).containsExactly("no outside order");
  }

  @Test
  void aTaskWhoseRootSharesAnEarlierRecordStillAssumesNoOutsideOrder() throws RuleException {
    Scene scene = new Scene(PAID);
    var main = scene.east.task(scene.fromOutside("start")).overruns();
    Sent first = main.sends(BuiltIn.TASK);
    scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    Sent second = main.sends(BuiltIn.TASK);
    assertThat(second.id()).isEqualTo(first.id());
    scene.east.start("Dock", 1).receives(scene.east.task(second).sends("go")).sends(new Release(7));

    assertThat(onlyReport(scene).assumptions()).containsExactly("no outside order");
  }

  @ParameterizedTest
  @ValueSource(strings = {"the release", "the confirmation", "neither"})
  void anInterruptionThatARootMayHaveMissedAssumesNoOutsideOrder(String fromOutside)
      throws RuleException {
    Scene scene =
        new Scene(
            """
            rule r {
              when Dock sends Release(shipment: s)
              must not be preceded by Dock sends Ack(shipment: s)
                unless Truck sends Confirm(shipment: s) between within 1m
            }
            """);
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.west.start("Truck", 1);
    Sent ack = dock.wakes().sends(new Ack(7));
    Sent later = dock.sends("later");
    scene.pass(ofSeconds(2));
    if (fromOutside.equals("the confirmation")) {
      dock.receives(truck.wakes().sends(new Confirm(7))).sends(new Release(7));
    } else {
      truck.receives(ack).sends(new Confirm(7));
      scene.pass(ofSeconds(2));
      dock.receives(fromOutside.equals("neither") ? later : scene.fromOutside("go"));
      dock.sends(new Release(7));
    }

    assertThat(onlyReport(scene).assumptions()).containsExactly("no outside order");
    assertThat(onlyReport(scene).pages()).isEqualTo(fromOutside.equals("neither"));
  }

  @Test
  void anOrderThatMayEnterInMidFlowIsNamedAndStillPages() throws RuleException {
    Scene scene = new Scene(PAID);
    Sent arrival = scene.fromOutside("arrive");
    scene.pass(ofSeconds(1));
    scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    scene.east.start("Dock", 1).receives(arrival).sends(new Release(7));

    assertThat(onlyReport(scene).assumptions()).containsExactly("no outside order");
    assertThat(onlyReport(scene).pages()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"must be followed by", "must not be concurrent with"})
  void soIsOneThatMayLeadFromTheTrigger(String relation) throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Dock sends Release(shipment: s) %s any sends Ack(shipment: s) within 1s }"
                .formatted(relation));
    Sent request = scene.fromOutside("pay");
    scene.pass(ofSeconds(1));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.west.start("Payment", 7).receives(request).sends(new Ack(7));

    assertThat(onlyReport(scene).assumptions()).containsExactly("no outside order");
    assertThat(onlyReport(scene).pages()).isTrue();
  }

  @Test
  void aMatchThatIsLaterByTheClocksAssumesNothing() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.east.start("Payment", 7).wakes().sends(new Ack(7));

    assertThat(onlyReport(scene).assumptions()).isEmpty();
    assertThat(scene.counts("paid").assumed()).isZero();
  }

  @Test
  void aRaceShowsWhereOneActorLetItsTwoHalvesPart() throws RuleException {
    Scene scene = new Scene(PAID);
    Entity shipment = scene.east.start("Shipment", 7);
    Sent capture = shipment.receives(scene.fromOutside(1)).sends("capture");
    Sent request = shipment.receives(scene.fromOutside(2L)).sends("request");
    scene.west.start("Payment", 7).receives(capture).sends(new Ack(7));
    scene.east.start("Dock", 1).receives(request).sends(new Release(7));
    Report report = onlyReport(scene);

    assertThat(report.links())
        .contains(
            new Link(
                idOf(report, "Shipment/7 SEND String"),
                idOf(report, "Shipment/7 RECEIVE Long"),
                Link.Kind.SAME_ACTOR));
    assertThat(standing(report).fork()).isEqualTo(idOf(report, "Shipment/7 SEND String"));
    assertThat(standing(report).text()).as("so near in time").doesNotContain("did not wait");
  }

  @Test
  void aProvenRaceSaysWhatWasNotWaitedFor() throws RuleException {
    Scene scene = new Scene(PAID);
    Entity shipment = scene.east.start("Shipment", 7);
    scene.west.start("Payment", 7).receives(shipment.wakes().sends("capture")).sends(new Ack(7));
    scene.pass(ofSeconds(1));
    scene.east.start("Dock", 1).receives(shipment.wakes().sends("request")).sends(new Release(7));

    assertThat(standing(onlyReport(scene)).text())
        .endsWith("that led to the Ack, and the Release did not wait for it.");
  }

  @Test
  void anActorThatIsNamedAfterItsKindIsNamedOnce() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.east.start("Dock", "dock", 0).wakes().sends(new Release(7));

    assertThat(onlyReport(scene).summary()).startsWith("Dock sent Release");
  }

  private static Standing standing(Report report) {
    return report.events().stream()
        .map(Event::standing)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void anUnheardMatchIsConcurrentAndNamesItsRecipient() throws RuleException {
    Scene scene = new Scene(PAID);
    scene
        .east
        .start("Archive", 7)
        .receives(scene.west.start("Payment", 7).wakes().sends(new Ack(7)));
    scene.pass(ofSeconds(1));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));

    Report report = onlyReport(scene);

    assertThat(standing(report).order()).isEqualTo(Standing.Order.CONCURRENT);
    assertThat(standing(report).fork()).isNull();
    assertThat(report.events())
        .filteredOn(event -> event.standing() != null)
        .extracting(Event::to)
        .containsExactly(List.of("Archive/7"));
  }

  @Test
  void aMatchThatTheTriggersStepGoesOnToCauseIsAfterIt() throws RuleException {
    Scene scene = new Scene(PAID);
    Entity dock = scene.east.start("Dock", 1).wakes();
    dock.sends(new Release(7));
    Sent capture = dock.sends("capture");
    scene.west.start("Payment", 7).receives(capture).sends(new Ack(7));

    Standing standing = standing(onlyReport(scene));

    assertThat(standing.order()).isEqualTo(Standing.Order.AFTER);
    assertThat(standing.text()).matches("The Ack came .* after the Release, .*");
  }

  @Test
  void aMatchAfterItsStepsSaysThatItIsOutsideTheWindow() throws RuleException {
    Scene scene = new Scene(Freight.CONFIRMED);
    Entity truck = scene.west.start("Truck", 7);
    truck.receives(scene.east.start("Dock", 1).wakes().sends(new Release(7)));
    for (int step = 2; step <= 6; step++) {
      truck.wakes();
    }
    truck.sends(new Freight.Confirm(7));

    assertThat(standing(onlyReport(scene)).text())
        .contains("after the Release, outside the window, and a path leads from one to the other.")
        .endsWith(
            "Truck/7 had only 5 steps after the Release: they began with its step 1, and this is its step 6.");
  }

  record Load(@Nullable String truck, long shipment) {}

  @Test
  void aFieldThatIsNullIsShownAsNull() throws RuleException {
    Scene scene = new Scene("rule r { never Dock sends Load(truck: null, shipment: s) }");
    scene.east.start("Dock", 1).wakes().sends(new Load(null, 7));
    Report report = onlyReport(scene);

    assertThat(report.events())
        .filteredOn(event -> event.id().equals(report.trigger()))
        .singleElement()
        .satisfies(load -> assertThat(load.fields()).containsEntry("truck", null).hasSize(2));
    assertThat(report.summary()).startsWith("Dock 1 sent Load for shipment 7");
  }

  @Test
  void aReportShowsTheThreeNearestMatchesAndGrowsByThree() throws RuleException {
    Scene scene = new Scene(PAID);
    Entity payment = scene.west.start("Payment", 7);
    payment.wakes().sends(new Ack(7));
    scene.pass(ofSeconds(1));
    Sent arrival = scene.fromOutside("arrive");
    for (int ack = 0; ack < 9; ack++) {
      payment.wakes().sends(new Ack(7));
    }
    scene.east.start("Dock", 1).receives(arrival).sends(new Release(7));
    onlyReport(scene);
    for (int ack = 0; ack < 10; ack++) {
      payment.wakes().sends(new Ack(7));
      scene.pass(ofMillis(200));
    }
    Report report = onlyReport(scene);

    assertThat(report.events())
        .filteredOn(event -> report.matches().contains(event.id()))
        .extracting(Event::step)
        .containsExactly(8L, 9L, 10L, 11L, 12L, 13L);
    // Only the first ack, which is not shown, came before the root.
    assertThat(report.assumptions()).containsExactly("no outside order");
  }

  @Test
  void anAddedMatchIsMarkedItselfAndTheReportStaysComplete() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    assertThat(onlyReport(scene).complete()).isTrue();
    scene.west.start("Payment", 7).receives(new Sent("unstamped", Stamp.NONE, 0)).sends(new Ack(7));
    Report grown = onlyReport(scene);

    assertThat(grown.complete()).isTrue();
    assertThat(grown.events())
        .filteredOn(Event::causesCutShort)
        .extracting(Event::id)
        .hasSize(1)
        .isEqualTo(grown.matches());
  }

  @ParameterizedTest
  @ValueSource(strings = {"Truck", "Truck(t)", "any"})
  void theChainOfAMissingEffectReachesAnActorThatHasNoId(String actor) throws RuleException {
    Scene scene =
        new Scene(
            "rule r { when Dock sends Release(shipment: s) must cause "
                + actor
                + " sends Confirm(shipment: s) within 1s }");
    scene
        .west
        .start("Truck", 3)
        .receives(scene.east.start("Dock", 1).wakes().sends(new Release(7)));

    assertThat(chain(onlyReport(scene))).endsWith("Dock/1 SEND Release", "Truck/3 RECEIVE Release");
  }
}
