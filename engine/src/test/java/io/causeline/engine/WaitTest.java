package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.Scene.Strand;
import io.causeline.recorder.BuiltIn;
import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What threads, waits and long tasks order, and what they cause. */
class WaitTest {
  record Book(long shipment) {}

  private Scene scene =
      new Scene(
          """
      show shipment
      rule preceded { when any sends Release(shipment: s) must be preceded by any sends Ack(shipment: s) within 1m }
      rule through { when any sends Release(shipment: s) must be preceded by any sends Ack(shipment: s) through Clerk within 1m }
      rule caused { when any sends Release(shipment: s) must be caused by any sends Ack(shipment: s) }
      """);

  WaitTest() throws RuleException {}

  private Sent ack() {
    return scene.west.start("Payment", 7).wakes().sends(new Ack(7));
  }

  private void assertVerdicts(String preceded, String through, String caused) {
    scene.pass(ofSeconds(2));
    assertThat(Stream.of("preceded", "through", "caused").map(scene::counts).map(WaitTest::verdict))
        .containsExactly(preceded, through, caused);
  }

  private static String verdict(RuleCounts counts) {
    assertThat(counts.triggers()).isEqualTo(1);
    assertThat(counts.open()).isZero();
    return counts.held() == 1 ? "held" : counts.violated() == 1 ? "violated" : "unchecked";
  }

  @Test
  void aThreadsSendsAreInOrderAcrossEpochsButCauseNothingOfEachOther() {
    Strand main = scene.east.thread("main");
    main.sends(new Ack(7));
    scene.pass(ofSeconds(3));
    main.sends("between");
    scene.pass(ofSeconds(3));
    main.joins(scene.fromOutside("reply")).sends(new Release(7));

    assertVerdicts("held", "held", "violated");
  }

  @Test
  void aThreadsOwnFutureCausesWhatFollows() {
    scene
        .east
        .thread("main")
        .joins(ack())
        .waitsFor(scene.fromOutside("other"))
        .sends(new Release(7));

    assertVerdicts("held", "held", "held");
  }

  @Test
  void aCachedFutureOnlyOrders() {
    scene
        .east
        .thread("main")
        .waitsFor(ack())
        .joins(scene.fromOutside("reply"))
        .sends(new Release(7));

    assertVerdicts("held", "held", "violated");
  }

  @Test
  void whatAStreamPollsInAStepThatBeganEarlierMayCauseItsSends() {
    Strand stream = scene.east.streamStep();
    scene.pass(ofMillis(300));
    stream.waitsFor(ack()).sends(new Release(7));

    assertVerdicts("held", "held", "unchecked");
  }

  @Test
  void whatAStreamPollsWhileItStartsMayCauseItsSends() {
    Sent ack = ack();
    scene.east.streamStart().waitsFor(ack).sends(new Release(7));

    assertVerdicts("held", "held", "unchecked");
  }

  @Test
  void whatAStreamPollsMayAlsoCauseWhatItsReceiversSend() {
    Strand stream = scene.east.streamStep();
    scene.pass(ofMillis(300));
    Sent passed = stream.waitsFor(ack()).sends("on");
    scene.west.start("Dock", 1).receives(passed).sends(new Release(7));

    assertVerdicts("held", "violated", "unchecked");
  }

  @Test
  void throughPassesNoOtherStrandOfTheSameThread() {
    Sent passed = scene.east.thread("pool").joins(ack()).sends("on");
    scene.east.thread("pool").joins(passed).sends(new Release(7));

    assertVerdicts("held", "violated", "held");
  }

  @Test
  void whetherItsGiverCausesALongTasksSendIsUnknown() {
    Sent given = scene.east.start("Clerk", 1).receives(ack()).sends(BuiltIn.TASK);
    scene.east.task(given).overruns().sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(verdict(scene.counts("preceded"))).isEqualTo("held");
    assertThat(verdict(scene.counts("caused"))).isEqualTo("unchecked");
  }

  @Test
  void aChainLeavesOutWhatItsThreadWaitedForLongBefore() {
    Strand main = scene.east.thread("main");
    for (int reply = 0; reply < 100; reply++) {
      main.joins(scene.fromOutside("at start-up"));
    }
    scene.pass(ofSeconds(11));
    main.joins(scene.fromOutside(1)).joins(scene.fromOutside(2)).sends(new Release(7));

    assertVerdicts("violated", "violated", "violated");
    assertWaitsShown("Integer");
  }

  @Test
  void aChainKeepsAnOldWaitOfItsOwnFlow() {
    assertOldWaitIsShownAfter(3);
  }

  @Test
  void aChainKeepsAnOldWaitOfItsOwnFlowOnABusyThread() {
    assertOldWaitIsShownAfter(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 200})
  void aChainKeepsAnOldWaitOfAThreadThatWasBusyEverSince(int seconds) {
    Strand main = scene.east.thread("main").joins(scene.fromOutside(new Book(7)));
    keepBusy(main, seconds).sends(new Release(7));

    assertVerdicts("violated", "violated", "violated");
    assertWaitsShown("Book");
  }

  @Test
  void aChainKeepsAnArchivedWaitOfAQuietThread() {
    Strand main = scene.east.thread("main").joins(scene.fromOutside(new Book(7)));
    scene.pass(ofMinutes(10));
    main.joins(scene.fromOutside(new Book(8))).sends(new Release(7));

    assertVerdicts("violated", "violated", "violated");
    assertWaitsShown("Book");
  }

  @Test
  void aChainShowsNoWaitOfAnEarlierStrandOfItsThread() {
    scene.east.thread("pool").joins(scene.fromOutside(new Book(7)));
    keepBusy(scene.east.thread("pool"), 30).sends(new Release(7));

    assertVerdicts("violated", "violated", "violated");
    assertWaitsShown();
  }

  /** A rule with so short a window has no archive. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChainIsIncompleteOnlyIfItsOwnStrandsWaitsAreNoLongerKept(boolean sameStrand)
      throws RuleException {
    scene = new Scene("rule none { never any sends Release(shipment: s) }\nshow shipment");
    Strand main = scene.east.thread("main").joins(scene.fromOutside(new Book(7)));
    scene.pass(ofMinutes(5));
    keepBusy(sameStrand ? main : scene.east.thread("main"), 20).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).map(Report::complete).containsExactly(!sameStrand);
  }

  private Strand keepBusy(Strand thread, int seconds) {
    for (int other = 0; other < 5 * seconds; other++) {
      thread.joins(scene.fromOutside(new Book(100 + other)));
      scene.pass(ofMillis(200));
    }
    return thread;
  }

  private void assertOldWaitIsShownAfter(int otherWaits) {
    Strand main = scene.east.thread("main");
    main.joins(scene.fromOutside(new Book(7)));
    scene.pass(ofSeconds(30));
    for (int other = 0; other < otherWaits; other++) {
      main.joins(scene.fromOutside(new Book(100 + other)));
    }
    main.sends(new Release(7));

    assertVerdicts("violated", "violated", "violated");
    assertWaitsShown("Book");
  }

  @Test
  void aChainIsCompleteThoughItsThreadsEarlierWaitsHaveExpired() {
    Strand main = scene.east.thread("main").joins(scene.fromOutside("at start-up"));
    scene.pass(ofMinutes(10));
    main.joins(scene.fromOutside(1)).sends(new Release(7));

    assertVerdicts("violated", "violated", "violated");
    assertWaitsShown("Integer");
  }

  /** Each request's latest wait is the answer to the one before. */
  @Test
  void aChainShowsOneOfManyAsksInARow() {
    Strand main = scene.east.thread("main");
    Scene.Entity echo = scene.west.start("Echo", 1);
    for (int ask = 0; ask < 600; ask++) {
      main.joins(echo.receives(main.sends("ready?")).sends("yes"));
    }
    main.sends(new Release(7));

    assertVerdicts("violated", "violated", "violated");
    assertWaitsShown("String");
  }

  @Test
  void aChainKeepsTheWaitsOfItsOwnFlowAndNotTheLatestOfAnother() {
    Strand main = scene.east.thread("main");
    Scene.Entity clerk = scene.west.start("Clerk", 1);
    main.joins(scene.fromOutside(new Book(7)));
    for (int other = 100; other < 400; other++) {
      main.joins(scene.fromOutside(new Book(other)));
    }
    main.joins(clerk.receives(main.sends(new Book(7))).sends("booked"));
    main.joins(clerk.receives(main.sends(new Book(8))).sends(true));
    main.sends(new Release(7));

    assertVerdicts("violated", "violated", "violated");
    assertWaitsShown("Book", "String");
  }

  @Test
  void aChainKeepsEveryResultThatACallbackWasRunFor() {
    Sent first = scene.fromOutside("first");
    Sent second = scene.fromOutside(2);
    scene
        .east
        .task(scene.fromOutside(BuiltIn.TASK))
        .joins(first)
        .joins(second)
        .sends(new Release(7));

    assertVerdicts("violated", "violated", "violated");
    assertThat(scene.reports())
        .allSatisfy(
            report -> assertThat(report.events()).hasSize(7).noneMatch(Event::waitsLeftOut));
  }

  private void assertWaitsShown(String... messages) {
    for (Report report : scene.reports()) {
      assertThat(report.complete()).isTrue();
      assertThat(report.events())
          .anyMatch(event -> event.waitsLeftOut() && event.id().equals(report.trigger()))
          .filteredOn(event -> event.kind() == Event.Kind.RECEIVE && event.thread() != null)
          .map(Event::message)
          .containsExactly(messages);
    }
  }
}
