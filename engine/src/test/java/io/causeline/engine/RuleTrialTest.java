package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.past.Window;
import io.causeline.engine.trial.Recorded;
import io.causeline.engine.trial.RuleTrial;
import io.causeline.report.ForgottenNodes;
import io.causeline.report.Outage;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.UnheardJvms;
import io.causeline.report.study.Tried;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.wire.EventKind;
import java.nio.LongBuffer;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A trial has the verdicts that an installed rule would have had, or says what it cannot see. */
@SuppressWarnings("NullAway.Init") // Each test calls begin first.
class RuleTrialTest {
  private static final String BY_SENDS =
      """
      rule paid {
        when Dock sends Release(shipment: s)
        must be preceded by Payment sends Ack(shipment: s) within 1m
      }
      """;
  private static final String BY_RECEIVES =
      """
      rule paid {
        when Truck receives Release(shipment: s)
        must be preceded by Dock receives Ack(shipment: s) within 1m
      }
      """;

  private SceneStudies studies;
  private Scene scene;
  private Entity payment;
  private Entity dock;
  private Entity truck;

  private void begin(String installed) throws RuleException {
    var config = new EngineConfig(64 << 20);
    config.archiving = EngineConfig.Archiving.ALL;
    config.searchMicros = 10_000_000;
    studies = new SceneStudies(config, installed);
    scene = studies.scene;
    studies.sight("Yard", EventKind.RECEIVE, "app.Ack");
    scene.pass(ofSeconds(2));
    payment = scene.west.start("Payment", 1);
    dock = scene.east.start("Dock", 1);
    truck = scene.east.start("Truck", 1);
  }

  private void pay(long shipment) {
    dock.receives(payment.wakes().sends(new Ack(shipment)));
  }

  private void release(long shipment) {
    truck.receives(dock.wakes().sends(new Release(shipment)));
    scene.pass(ofSeconds(8));
  }

  private void releaseOnePaidAndOneNot() {
    pay(1);
    release(1);
    release(2);
  }

  private static void assertOneHeldAndOneViolated(Tried.OfRule tried) {
    assertThat(tried.cannotBeJudged()).isNull();
    assertThat(tried.counts()).isEqualTo(new RuleCounts(2, 1, 1, 0, List.of(), List.of()));
    assertThat(tried.violations()).extracting(it -> it.bindings().get("s")).containsExactly(2L);
    assertThat(tried.gaps()).isEmpty();
  }

  @ParameterizedTest(name = "{0} minutes later")
  @ValueSource(ints = {0, 10})
  void findsTheReportOfTheInstalledRuleInTheLogAndInTheArchive(int minutes) throws RuleException {
    begin(BY_SENDS);
    releaseOnePaidAndOneNot();
    scene.pass(ofMinutes(minutes));

    Tried.OfRule tried = studies.tryRule(BY_SENDS, "1h");

    assertOneHeldAndOneViolated(tried);
    assertThat(tried.groups()).extracting(Tried.Group::example).isEqualTo(scene.reports());
  }

  @Test
  void aFloodIsCountedWholeThoughFewGetAChain() throws RuleException {
    begin(BY_SENDS);
    LongStream.range(0, 400).forEach(shipment -> dock.wakes().sends(new Release(shipment)));
    pay(400);
    release(400);

    Tried.OfRule tried = studies.tryRule(BY_SENDS, "1h");

    assertThat(tried.counts()).isEqualTo(new RuleCounts(401, 1, 400, 0, List.of(), List.of()));
    assertThat(tried.groups()).extracting(Tried.Group::count).containsExactly(300L);
    assertThat(tried.violations())
        .extracting(Tried.Violation::id)
        .hasSameElementsAs(scene.reports().stream().map(Report::id).toList());
  }

  @Test
  void stateThatTheHeapHasNoRoomForIsSpilledOrElseIsAGap() throws RuleException {
    begin(BY_SENDS);
    for (int round = 0; round < 20; round++) {
      LongStream.range(0, 600).forEach(this::pay);
      scene.pass(ofMillis(100));
    }
    release(0);
    studies.heapBytes = 2 << 20;

    Tried.OfRule cramped = studies.tryRule(BY_SENDS, "1h");
    studies.spill = LongBuffer::allocate;

    assertThat(cramped.counts().violated()).isZero();
    assertThat(cramped.gaps()).anyMatch(Tried.Unseen::hidesTriggers);
    assertThat(studies.tryRule(BY_SENDS, "1h").inWords()).isEqualTo("1 trigger: 1 held");
  }

  @Test
  void judgesReceivesThatNoRuleHasNamed() throws RuleException {
    begin("show shipment");
    releaseOnePaidAndOneNot();

    assertOneHeldAndOneViolated(studies.tryRule(BY_RECEIVES, "1h"));
  }

  @Test
  void aTriggerLooksBackToBeforeTheTimeThatIsTried() throws RuleException {
    begin("show shipment");
    release(3);
    pay(1);
    scene.pass(ofSeconds(40));
    release(1);
    release(2);

    assertOneHeldAndOneViolated(studies.tryRule(BY_RECEIVES, "15s"));
  }

  @Test
  void theCatalogSaysWhichClassesASupertypeStandsFor() throws RuleException {
    begin("show shipment");
    studies.sight("Dock", EventKind.RECEIVE, "app.Ack", "app.Receipt");
    studies.sight("Truck", EventKind.RECEIVE, "app.Release");
    releaseOnePaidAndOneNot();

    assertOneHeldAndOneViolated(studies.tryRule(BY_RECEIVES.replace("Ack", "Receipt"), "1h"));
  }

  @Test
  void aNameThatTwoClassesShareLeavesItsTriggerUnchecked() throws RuleException {
    begin("show shipment");
    studies.sight("Dock", EventKind.RECEIVE, "bank.Ack");
    studies.sight("Dock", EventKind.RECEIVE, "port.Ack");
    pay(1);
    release(1);

    assertThat(studies.tryRule(BY_RECEIVES.replace("Ack", "bank.Ack"), "1h").counts())
        .isEqualTo(new RuleCounts(1, 0, 0, 1, List.of(), List.of()));
  }

  @Test
  void saysWhatWasNotRecordedAndGivesNoCount() throws RuleException {
    begin("rule other { never Dock fails }");
    releaseOnePaidAndOneNot();

    Tried.OfRule bySends = studies.tryRule(BY_SENDS, "1h");

    assertThat(bySends.cannotBeJudged()).contains("`Dock sends Release` was not recorded");
    assertThat(bySends.violated()).isNull();
    assertThat(studies.tryRule(BY_RECEIVES, "1h").cannotBeJudged())
        .contains("Release.shipment was not recorded", "show shipment");
    assertThat(studies.tryRule("rule r { never Dock receives Akc }", "1h").cannotBeJudged())
        .contains("no agent has seen a message Akc");
    assertThat(studies.tryRule("rule r { never Dok receives Ack }", "1h").cannotBeJudged())
        .contains("the kind Dok");
    assertThat(
            studies.tryRule("actor D = name \"1\" rule r { never D stops }", "1h").cannotBeJudged())
        .contains("actor D");
  }

  @Test
  void anySendIsJudgedOnlyIfEachKindThatSendsItWasWatched() throws RuleException {
    begin(BY_SENDS);
    releaseOnePaidAndOneNot();
    String byAny = BY_SENDS.replace("Payment", "any");

    studies.sight("Payment", EventKind.SEND, "app.Ack");
    assertOneHeldAndOneViolated(studies.tryRule(byAny, "1h"));
    studies.sight("Bank", EventKind.SEND, "app.Ack");
    assertThat(studies.tryRule(byAny, "1h").cannotBeJudged()).contains("`any sends Ack`");
  }

  @Test
  void anEventFromBeforeItsRuleIsNotTakenForAbsent() throws RuleException {
    begin("show shipment");
    pay(1);
    release(3);
    Instant installedAt = scene.now();
    studies.apply(BY_SENDS);
    scene.pass(ofSeconds(2));
    release(1);

    Tried.OfRule tried = studies.tryRule(BY_SENDS, "1h");

    assertThat(tried.from()).isEqualTo(installedAt);
    assertThat(tried.counts()).isEqualTo(new RuleCounts(1, 0, 0, 1, List.of(), List.of()));
  }

  @Test
  void anEditThatKeepsAShowKeepsItsPast() throws RuleException {
    begin("show shipment");
    releaseOnePaidAndOneNot();
    studies.apply("show shipment rule other { never Dock fails }");
    scene.pass(ofSeconds(8));

    assertOneHeldAndOneViolated(studies.tryRule(BY_RECEIVES, "1h"));
  }

  @ParameterizedTest(name = "{0} minutes later")
  @ValueSource(ints = {0, 10})
  void aLossThatANodeWithNoRecordDeclaresIsAGap(int minutes) throws RuleException {
    begin("show shipment");
    scene.east.associatesWith(scene.west);
    scene.pass(ofSeconds(1));
    scene.west.declaresLoss("a hook broke");
    scene.pass(ofSeconds(1));
    release(2);
    scene.pass(ofMinutes(minutes));

    Tried.OfRule tried = studies.tryRule(BY_RECEIVES, "1h");

    assertThat(tried.counts()).isEqualTo(new RuleCounts(1, 0, 0, 1, List.of(), List.of()));
    assertThat(tried.gaps()).anyMatch(it -> it.hidesTriggers() && it.reason().contains("broke"));
  }

  @Test
  void aBatchThatNeverCameIsAGap() throws RuleException {
    begin("show shipment");
    scene.pass(ofSeconds(1));
    pay(1);
    scene.east.losesItsBatch();
    scene.pass(ofSeconds(1));
    release(1);

    Tried.OfRule tried = studies.tryRule(BY_RECEIVES, "1h");

    assertThat(tried.counts()).isEqualTo(new RuleCounts(1, 0, 0, 1, List.of(), List.of()));
    assertThat(tried.gaps()).anyMatch(Tried.Unseen::hidesTriggers);
  }

  @Test
  void aLossOfUnnamedRecordsCountsForTheReceivesThatAreTried() throws RuleException {
    begin("show shipment");
    scene.east.associatesWith(scene.west);
    scene.west.owesSteps();
    scene.west.isKilledAndShipped(ofSeconds(1), () -> {});
    scene.pass(ofSeconds(1));
    release(2);

    assertThat(studies.tryRule(BY_RECEIVES, "1h").counts())
        .isEqualTo(new RuleCounts(1, 0, 0, 1, List.of(), List.of()));
  }

  @Test
  void aLiveTrialTrustsNoCatalogSinceANewSenderMayCome() throws RuleException {
    begin(BY_SENDS);
    studies.sight("Payment", EventKind.SEND, "app.Ack");
    releaseOnePaidAndOneNot();
    String byAnybody = BY_SENDS.replace("Payment sends", "any sends");
    Recorded recorded = studies.recorded();
    var live = new RuleTrial(recorded.compile("f", byAnybody), recorded, studies, studies.room());
    long now = studies.situation().now();

    assertOneHeldAndOneViolated(studies.tryRule(byAnybody, "1h"));
    assertThat(live.run(new Window(now, now + 60_000_000)).rules().get(0).cannotBeJudged())
        .contains("was not recorded");
  }

  @Test
  void aSenderThatTheCatalogGainsDuringATrialCounts() throws RuleException {
    begin(BY_SENDS);
    studies.sight("Payment", EventKind.SEND, "app.Ack");
    releaseOnePaidAndOneNot();
    Recorded recorded = studies.recorded();
    RuleSet file = recorded.compile("f", BY_SENDS.replace("Payment sends", "any sends"));
    studies.sight("Clerk", EventKind.SEND, "app.Ack");

    Tried tried = new RuleTrial(file, recorded, studies, studies.room()).run(studies.last("1h"));

    assertThat(tried.rules().get(0).cannotBeJudged()).contains("was not recorded");
  }

  @Test
  void aKindWhoseClassNoJvmHasHadIsNotJudged() throws RuleException {
    String rules = "actor Bank = class app.Bnak " + BY_SENDS.replace("Payment", "Bank");
    begin(rules);
    releaseOnePaidAndOneNot();

    assertThat(studies.tryRule(rules, "1h").cannotBeJudged()).contains("class app.Bnak");
  }

  @Test
  void aSwitchOfAnotherRuleHidesNoPast() throws RuleException {
    begin("rule noisy { never Yard fails }");
    studies.apply("show shipment rule noisy { never Yard fails }");
    scene.pass(ofSeconds(2));
    releaseOnePaidAndOneNot();
    // As a switch does, this raises the version with no new text.
    scene.apply("show shipment");
    scene.pass(ofSeconds(2));

    assertThat(studies.tryRule(BY_RECEIVES, "1h").counts().triggers()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"outage", "refused", "peer"})
  void aJvmThatRanUnheardMayHaveRacedWithTriggersBesideItsTime(String how) throws RuleException {
    String race =
        """
        rule r {
          when Dock sends Release(shipment: s)
          must not be concurrent with Payment sends Ack(shipment: s) within 12s
        }
        """;
    begin(race);
    scene.pass(ofSeconds(20));
    release(1);
    long from = studies.situation().now();
    List<Outage> unheard = List.of(new Outage(from, from + 1_000_000));
    scene.pass(ofSeconds(20));
    release(2);
    scene.pass(ofSeconds(20));
    scene.engine.outages(how.equals("peer") ? List.of() : unheard);
    studies.unheardJvms =
        new UnheardJvms(
            how.equals("refused") ? unheard : List.of(), how.equals("peer") ? unheard : List.of());

    Tried.OfRule tried = studies.tryRule(race, "1h");

    assertThat(tried.counts()).isEqualTo(new RuleCounts(2, 1, 0, 1, List.of(), List.of()));
    assertThat(tried.gaps()).anyMatch(Tried.Unseen::hidesTriggers);
  }

  @Test
  void theTimeOfANodeThatRetentionHasDeletedIsNotJudged() throws RuleException {
    begin(BY_SENDS);
    studies.sight("Payment", EventKind.SEND, "app.Ack");
    release(1);
    scene.engine.forgotten(new ForgottenNodes(0, studies.situation().now()));
    scene.pass(ofSeconds(1));
    release(2);
    scene.pass(ofSeconds(20));

    Tried.OfRule tried = studies.tryRule(BY_SENDS, "1h");
    assertThat(tried.counts()).isEqualTo(new RuleCounts(1, 0, 0, 1, List.of(), List.of()));
  }

  @Test
  void hashedValuesStayHashed() throws RuleException {
    begin("show shipment hash field shipment");
    releaseOnePaidAndOneNot();

    assertThat(studies.tryRule(BY_RECEIVES, "1h").violations())
        .singleElement()
        .satisfies(it -> assertThat(it.bindings().get("s")).asString().startsWith("#"));
    assertThatThrownBy(
            () -> studies.tryRule("rule r { never any receives Ack(shipment: 1) }", "1h"))
        .hasMessageContaining("hashed");
  }

  @Test
  void aFileThatHashesWhatIsRecordedInTheClearShowsNoValue() throws RuleException {
    begin("show shipment");
    releaseOnePaidAndOneNot();

    assertThat(studies.tryRule("hash field shipment " + BY_RECEIVES, "1h").cannotBeJudged())
        .contains("hash field");
  }
}
