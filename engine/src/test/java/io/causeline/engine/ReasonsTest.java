package io.causeline.engine;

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
import io.causeline.report.Remark;
import io.causeline.report.Report;
import io.causeline.report.outline.Outline;
import io.causeline.rules.RuleException;
import io.causeline.wire.Undelivered;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a report marks, and why it says that the clause broke. */
class ReasonsTest {
  record Capture() {}

  record Lookup() {}

  record Found() {}

  private static final String PAID = "be preceded by Payment sends Ack(shipment: s)";
  private static final String CONFIRMED = "cause Truck(s) sends Confirm(shipment: s)";

  private Scene scene = releaseMust(PAID);

  ReasonsTest() throws RuleException {}

  private static Scene releaseMust(String clause) throws RuleException {
    return new Scene(
        "rule r { when Dock sends Release(shipment: s) must %s within 5s }".formatted(clause));
  }

  private Report report() {
    scene.pass(ofSeconds(8));
    assertThat(scene.reports()).hasSize(1);
    return scene.reports().get(0);
  }

  /** Each event with that part, as "Dock/1 SEND Release". */
  private static List<String> marked(Report report, Outline.Part part) {
    List<String> ids = report.events().stream().map(Event::id).toList();
    return Outline.of(report).rows().stream()
        .filter(row -> row.parts().contains(part))
        .map(row -> Freight.chain(report).get(ids.indexOf(row.event())))
        .toList();
  }

  private static String why(Report report) {
    return String.join(" ", Outline.of(report).why());
  }

  private Sent release() {
    return scene.east.start("Dock", 1).wakes().sends(new Release(7));
  }

  @Test
  void aForkBehindCallbacksIsTheSendThatWasNotWaitedFor() {
    Entity shipment = scene.east.start("Shipment", 7).wakes();
    var both = scene.east.task(shipment);
    Sent one = both.sends(BuiltIn.TASK);
    Sent other = both.sends(BuiltIn.TASK);
    Sent capture = scene.east.task(one).sends(new Capture());
    scene.west.start("Payment", 7).receives(capture).sends(new Ack(7));
    scene.east.start("Dock", 1).receives(scene.east.task(other).sends("go")).sends(new Release(7));

    assertThat(marked(report(), Outline.Part.FORK))
        .singleElement()
        .asString()
        .endsWith("SEND Capture");
  }

  @Test
  void ofTwoSendsOfOneStepTheForkIsTheMatchs() {
    Entity shipment = scene.east.start("Shipment", 7).wakes();
    Sent request = shipment.sends("request");
    Sent capture = shipment.sends(new Capture());
    scene.west.start("Payment", 7).receives(capture).sends(new Ack(7));
    scene.east.start("Dock", 1).receives(request).sends(new Release(7));

    assertThat(marked(report(), Outline.Part.FORK)).containsExactly("Shipment/7 SEND Capture");
  }

  @Test
  void aLookUpThatOrdersARaceByAccidentIsNamedBesideTheFork() throws RuleException {
    scene = releaseMust(PAID + " through Shipment(s)");
    Entity shipment = scene.east.start("Shipment", 7);
    Entity payment = scene.west.start("Payment", 7);
    Entity cache = scene.west.start("Cache", 1);
    Sent capture = shipment.wakes().sends(new Capture());
    Sent lookup = shipment.sends(new Lookup());
    payment.receives(capture).sends(new Ack(7));
    Sent terms = payment.receives(cache.receives(lookup).sends("fetch")).sends(7L);
    Sent request = shipment.receives(cache.receives(terms).sends(new Found())).sends("request");
    scene.east.start("Dock", 1).receives(request).sends(new Release(7));
    Report report = report();

    assertThat(marked(report, Outline.Part.FORK)).containsExactly("Shipment/7 SEND Capture");
    assertThat(marked(report, Outline.Part.LEAVES)).containsExactly("Cache/1 RECEIVE Long");
    assertThat(why(report))
        .contains("leaves them by Cache 1.")
        .contains("that led to the Ack, and the Release did not wait for it by an allowed path.");
  }

  @Test
  void soIsAPathThatNoCauseOfTheTriggerShows() throws RuleException {
    scene = releaseMust(PAID + " through Shipment(s)");
    Entity shipment = scene.east.start("Shipment", 7);
    Entity hub = scene.west.start("Hub", 1);
    Entity dock = scene.east.start("Dock", 1);
    Sent capture = shipment.wakes().sends(new Capture());
    hub.receives(scene.west.start("Payment", 7).receives(capture).sends(new Ack(7)));
    dock.receives(hub.wakes().sends("weather"));
    dock.receives(shipment.wakes().sends("request")).sends(new Release(7));
    Report report = report();

    assertThat(marked(report, Outline.Part.FORK)).containsExactly("Shipment/7 SEND Capture");
    assertThat(marked(report, Outline.Part.LEAVES)).containsExactly("Hub/1 RECEIVE Ack");
  }

  @Test
  void aCauseThatPassesARefusedActorIsNotCalledOnlyOrder() throws RuleException {
    scene = releaseMust(CONFIRMED + " through Yard");
    Sent relayed = scene.west.start("Hub", 1).receives(release()).sends("load");
    scene.west.start("Truck", 7).receives(relayed).sends(new Confirm(7));
    Report report = report();

    assertThat(marked(report, Outline.Part.LEAVES)).containsExactly("Hub/1 RECEIVE Release");
    assertThat(why(report)).doesNotContain("only order");
  }

  @Test
  void aRequestThatGetsStuckShowsEachEndOfItsOwnEffects() throws RuleException {
    scene = releaseMust(CONFIRMED);
    Entity dock = scene.east.start("Dock", 1).wakes();
    Sent release = dock.sends(new Release(7));
    Sent unrelated = dock.sends("audit");
    scene.west.start("Audit", 1).receives(unrelated);
    Entity yard = scene.west.start("Yard", 1).receives(release);
    Sent count = yard.sends(1L);
    Sent lookup = scene.west.task(yard).sends(new Lookup());
    scene.west.start("Metrics", 1).receives(count);
    scene.pass(ofSeconds(1));
    yard.receives(scene.east.start("Cache", 1).receives(lookup).sends(new Found()));
    Report report = report();

    assertThat(marked(report, Outline.Part.FURTHEST))
        .containsExactly("Metrics/1 RECEIVE Long", "Yard/1 RECEIVE Found");
    assertThat(why(report))
        .contains("got as far as this: Yard 1 received Found. No later message of that branch");
    assertThat(report.complete()).isTrue();
  }

  @Test
  void onceItHasReachedTheActorThatOwesTheEventNoOtherBranchMatters() throws RuleException {
    scene = releaseMust(CONFIRMED);
    Entity yard = scene.west.start("Yard", 1).receives(release());
    Sent count = yard.sends(1L);
    Sent lookup = yard.sends(new Lookup());
    scene.west.start("Metrics", 1).receives(count);
    scene.west.start("Truck", 7).receives(lookup);

    assertThat(marked(report(), Outline.Part.FURTHEST)).containsExactly("Truck/7 RECEIVE Lookup");
  }

  @Test
  void anAnswerThatACallbackReadsIsNoEndAndNorIsARequestThatFindsItCached() throws RuleException {
    scene = releaseMust(CONFIRMED);
    Entity yard = scene.west.start("Yard", 1).receives(release());
    Sent lookup = yard.sends(new Lookup());
    Sent callback = yard.sends(BuiltIn.CALLBACK);
    Entity cache = scene.west.start("Cache", 1);
    Sent result = cache.receives(lookup).sends(BuiltIn.COMPLETION);
    Sent capture = scene.west.task(callback).joins(result).sends(new Capture());
    scene.west.start("Bank", 1).receives(capture);
    scene.pass(ofSeconds(1));
    Sent other = scene.west.start("Desk", 1).wakes().sends(BuiltIn.CALLBACK);
    Sent found = scene.west.task(other).joins(result).sends(new Found());
    Sent again = scene.west.start("Clerk", 1).receives(found).sends(BuiltIn.CALLBACK);
    scene
        .west
        .start("Archive", 1)
        .receives(scene.west.task(again).joins(result).sends(new Found()));
    Report report = report();

    assertThat(marked(report, Outline.Part.FURTHEST)).containsExactly("Bank/1 RECEIVE Capture");
    assertThat(Freight.chain(report)).contains("Cache/1 RECEIVE Lookup");
  }

  @Test
  void aRequestThatWasNotFollowedToItsEndSaysSo() throws RuleException {
    scene = releaseMust(CONFIRMED);
    Entity relay = scene.west.start("Relay", 1);
    Sent hop = release();
    for (int hops = 0; hops < 1_000; hops++) {
      hop = relay.receives(hop).sends("hop");
    }

    assertThat(why(report())).contains("got at least as far as").doesNotContain("No later message");
  }

  @Test
  void branchesThatAreNotShownAreCounted() throws RuleException {
    scene = releaseMust(CONFIRMED);
    Sent release = release();
    for (int listener = 0; listener < 10; listener++) {
      scene.west.start("Listener", listener).receives(release);
    }

    assertThat(why(report())).contains("Other branches are not shown: 7.");
  }

  @Test
  void aRequestThatNobodyReceivedSaysSo() throws RuleException {
    scene = releaseMust(CONFIRMED);
    release();

    assertThat(why(report())).contains("No receive of the Release was recorded");
  }

  @Test
  void aDeadLetterNamesItsActorAndThatActorsEnd() throws RuleException {
    scene = releaseMust(CONFIRMED);
    Sent end = scene.east.start("Truck", 7).receives(scene.fromOutside("retire")).frees("truck");
    scene.pass(ofSeconds(2));
    scene.east.thread("dispatcher").loses(release(), end);
    Report report = report();

    assertThat(marked(report, Outline.Part.FURTHEST))
        .singleElement()
        .asString()
        .endsWith("DEAD_LETTER Release");
    assertThat(marked(report, Outline.Part.END)).containsExactly("Truck/7 STOP null");
    assertThat(why(report)).contains("was meant for Truck 7, which had stopped 2.0 s before.");
    assertThat(Freight.chain(report)).as("why it stopped").contains("Truck/7 RECEIVE String");
  }

  @Test
  void aDeadLetterWithNoEndSaysWhatElseItWasMeantFor() throws RuleException {
    scene = new Scene("rule r { never dead letter Release }");
    Sent late = release();
    scene
        .east
        .thread("dispatcher")
        .records(
            (recorder, context) ->
                recorder.deadLetter(
                    context, late.message(), late.id(), late.bits(), () -> {}, Undelivered.ASK));

    assertThat(Outline.of(report()).rows())
        .last()
        .extracting(Outline.Row::note)
        .isEqualTo("meant for an ask that had timed out or been answered");
  }

  @Test
  void anActorThatStopsInTheWindowIsSaidTo() throws RuleException {
    scene = releaseMust("be followed by Truck(s) sends Confirm(shipment: s)");
    Entity truck = scene.west.start("Truck", 7).receives(release());
    scene.pass(ofSeconds(1));
    truck.wakes().stops();
    Report report = report();

    assertThat(marked(report, Outline.Part.END)).containsExactly("Truck/7 STOP null");
    assertThat(why(report)).contains("Truck 7 stopped 1.0 s after the Release");
  }

  @Test
  void soIsOneWhoseCallbackSentTheTrigger() throws RuleException {
    scene = releaseMust("cause Dock sends Confirm(shipment: s)");
    Entity dock = scene.east.start("Dock", 1).wakes();
    scene.east.task(dock).sends(new Release(7));
    dock.wakes().stops();

    assertThat(marked(report(), Outline.Part.END)).containsExactly("Dock/1 STOP null");
  }

  @Test
  void soIsANode() throws RuleException {
    scene = releaseMust(CONFIRMED);
    scene.west.start("Truck", 7).receives(release());
    scene.pass(ofSeconds(1));
    scene.west.exits();
    scene.pass(ofMillis(300));
    scene.west.hasExited();

    assertThat(why(report())).contains("The node west had stopped by 1.");
  }

  @Test
  void aLateEventSaysByHowMuch() throws RuleException {
    scene = releaseMust(CONFIRMED);
    Sent release = release();
    scene.pass(ofSeconds(7));
    scene.west.start("Truck", 7).receives(release).sends(new Confirm(7));

    assertThat(why(report())).contains("It came 2.0 s late.");
  }

  @Test
  void anIncompleteChainSaysWhereAndWhy() throws RuleException {
    scene = new Scene("rule r { never Dock sends Release(shipment: s) }");
    Entity relay = scene.west.start("Relay", 1);
    Sent hop = scene.fromOutside("hop");
    for (int hops = 0; hops < 600; hops++) {
      hop = relay.receives(hop).sends("hop");
    }
    Entity dock = scene.east.start("Dock", 1);
    dock.receives(hop).sends(new Release(1));
    dock.receives(scene.east.streamStep().sends("element")).sends(new Release(2));
    dock.receives(scene.unknownNow("unstamped")).sends(new Release(3));
    scene.pass(ofSeconds(8));

    assertThat(scene.reports().stream().map(ReasonsTest::cuts))
        .containsExactlyInAnyOrder(
            List.of("RECEIVE: its causes are past the limit of 1,000 events"),
            List.of("SEND: its causes are not followed through its stream"),
            List.of("RECEIVE: its past is unknown: it was handed on unrecorded"));
    assertThat(scene.reports())
        .allMatch(it -> Outline.of(it).rows().get(0).note() != null, "the cut row is shown");
  }

  private static List<String> cuts(Report report) {
    return report.events().stream()
        .flatMap(
            event ->
                event.remarks().stream()
                    .filter(remark -> remark.kind() == Remark.Kind.CUT)
                    .map(remark -> event.kind() + ": " + remark.text()))
        .toList();
  }
}
