package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.map.Mapping;
import io.causeline.engine.suggest.Suggesting;
import io.causeline.report.RuleCounts;
import io.causeline.report.study.Mapped;
import io.causeline.report.study.Suggested;
import io.causeline.report.study.Suggested.Kind;
import io.causeline.report.study.Suggested.Proposal;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Maps and suggestions from flows in which a shipment has its payment captured, and is released.
 */
class TrafficStudiesTest {
  private static final int FLOWS = 60;

  record Book(long shipment) {}

  record Capture(long shipment) {}

  record Due(long shipment) {}

  record Tick() {}

  record Screen(long shipment) {}

  record Cleared(long shipment) {}

  /** What a flow does about its payment. */
  private enum Payment {
    AWAITED,
    /** The answer comes in time, but the release has not waited for it. */
    NOT_AWAITED,
    /** The same, and the busy bank happens to tell the dock something in between. */
    HEARD_BY_ACCIDENT,
    AFTER_RELEASE
  }

  private final SceneStudies studies =
      new SceneStudies(new EngineConfig(64 << 20), "show shipment");
  private final Scene scene = studies.scene;

  TrafficStudiesTest() throws RuleException {}

  private void play(IntFunction<Payment> payments) {
    scene.pass(ofSeconds(1));
    Entity bank = scene.west.start("Bank", 0);
    Entity dock = scene.east.start("Dock", 0);
    Entity yard = scene.east.start("Yard", 0);
    for (int id = 1; id <= FLOWS; id++) {
      Payment payment = payments.apply(id);
      Entity shipment = scene.east.start("Shipment", id);
      Sent capture = shipment.receives(scene.fromOutside(new Book(id))).sends(new Capture(id));
      Sent due = payment == Payment.AWAITED ? null : shipment.sends(new Due(id));
      if (payment != Payment.AFTER_RELEASE) {
        shipment.receives(bank.receives(capture).sends(new Ack(id)));
      }
      if (payment == Payment.HEARD_BY_ACCIDENT) {
        dock.receives(shipment.sends(new Tick()));
      }
      yard.receives(due != null ? due : shipment.sends(new Due(id)));
      dock.receives(yard.sends(new Release(id)));
      if (payment == Payment.AFTER_RELEASE) {
        shipment.receives(bank.receives(capture).sends(new Ack(id)));
      }
      scene.pass(ofMillis(100));
    }
    scene.pass(ofSeconds(20));
  }

  private Suggested suggest(String key) {
    return new Suggesting(key, 20, studies.recorded(), studies, studies.room())
        .run(studies.last("1h"));
  }

  private Mapped map(@Nullable String start) {
    return new Mapping(start, studies, studies.room().executor(), studies.heapBytes)
        .run(studies.last("1h"));
  }

  @Test
  void aMapCountsEachWayBetweenKinds() {
    play(id -> id % 3 == 0 ? Payment.HEARD_BY_ACCIDENT : Payment.AWAITED);

    assertThat(map(null).edges())
        .extracting(Mapped.Edge::from, Mapped.Edge::message, Mapped.Edge::to, Mapped.Edge::count)
        .containsExactlyInAnyOrder(
            tuple("(outside)", "Book", "Shipment", 60L),
            tuple("Shipment", "Capture", "Bank", 60L),
            tuple("Bank", "Ack", "Shipment", 60L),
            tuple("Shipment", "Due", "Yard", 60L),
            tuple("Yard", "Release", "Dock", 60L),
            tuple("Shipment", "Tick", "Dock", 20L));
  }

  @Test
  void aMapFromAMessageHasOnlyItsEffectsInOrder() {
    play(id -> id % 3 == 0 ? Payment.NOT_AWAITED : Payment.AWAITED);

    Mapped map = map("Capture");

    assertThat(map.flows()).isEqualTo(60);
    assertThat(map.edges())
        .extracting(Mapped.Edge::message, Mapped.Edge::count)
        .containsExactly(
            tuple("Capture", 60L), tuple("Ack", 60L), tuple("Due", 40L), tuple("Release", 40L));
    assertThat(map("Captrue").notes())
        .singleElement()
        .asString()
        .contains("did you mean 'Capture'");
  }

  @Test
  void aThreadThatHasReadAnAnswerStillSendsFromOutside() {
    Scene.Strand main = scene.east.thread("main");
    Entity bank = scene.east.start("Bank", 0);
    main.joins(bank.receives(main.sends(new Capture(1))).sends(new Ack(1)));
    scene.east.start("Dock", 0).receives(main.sends(new Release(1)));
    scene.pass(ofSeconds(20));

    assertThat(map(null).edges())
        .extracting(Mapped.Edge::from, Mapped.Edge::message)
        .contains(tuple("(outside)", "Release"), tuple("Bank", "Ack"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMapFromAMessageGoesOnWhereItsFlowJoinsAnOlderOne(boolean ownComesLast) {
    Sent prices = scene.east.start("Bank", 0).wakes().sends(new Tick());
    Entity shipment = scene.east.start("Shipment", 1).receives(scene.fromOutside(new Book(1)));
    Sent own = shipment.sends(new Tick());
    Scene.Strand both = scene.east.task(ownComesLast ? prices : own);
    Sent release = both.joins(ownComesLast ? own : prices).sends(new Release(1));
    scene.east.start("Dock", 0).receives(release);
    scene.pass(ofSeconds(20));

    assertThat(map("Book").edges()).extracting(Mapped.Edge::message).contains("Release");
  }

  @Test
  void theLongestTimeIsOfAllTheFlowsThatWereRead() {
    scene.pass(ofSeconds(1));
    Entity bank = scene.west.start("Bank", 0);
    for (int id = 1; id <= FLOWS; id++) {
      Entity shipment = scene.east.start("Shipment", id);
      Sent capture = shipment.receives(scene.fromOutside(new Book(id))).sends(new Capture(id));
      Sent ack = bank.receives(capture).sends(new Ack(id));
      scene.pass(ofMillis(id == FLOWS - 5 ? 3_000 : 1));
      shipment.receives(ack);
      scene.pass(ofMillis(100));
    }
    scene.pass(ofSeconds(40));

    assertThat(suggest("shipment").proposals())
        .filteredOn(it -> it.rule().equals("book-gets-ack"))
        .singleElement()
        .satisfies(it -> assertThat(it.text()).contains("within 30s"));
  }

  @Test
  void noRaceIsDeniedWhereNothingWasMined() {
    scene.pass(ofSeconds(20));

    assertThat(suggest("shipment").notes()).noneMatch(it -> it.contains("No race"));
    play(id -> Payment.AWAITED);
    assertThat(suggest("shipment").notes()).contains("No race was found.");
  }

  @Test
  void anAnswerThatNobodyWaitsForIsTheFirstRace() throws RuleException {
    play(id -> Payment.NOT_AWAITED);

    Suggested found = suggest("shipment");

    Proposal race = found.proposals().get(0);
    assertThat(found.proposals()).filteredOn(it -> it.kind() == Kind.RACE).containsExactly(race);
    assertThat(race.text()).contains("when Dock receives Release", "by Shipment receives Ack");
    assertThat(race.score()).isEqualTo(new RuleCounts(20, 0, 20, 0, List.of(), List.of()));
    assertThat(race.example()).isNotNull();
    String file =
        found.declarations()
            + found.proposals().stream().map(Proposal::text).collect(Collectors.joining());
    assertThat(RuleCompiler.compile("suggested", file).rules()).allMatch(Rule::shadow);
  }

  @Test
  void anAnswerThatAlwaysComesTooLateIsWhatTheRuleAsksFor() {
    play(id -> Payment.AFTER_RELEASE);

    Proposal race = suggest("shipment").proposals().get(0);

    assertThat(race.kind()).isEqualTo(Kind.RACE);
    assertThat(race.text()).contains("when Dock receives Release", "by Shipment receives Ack");
  }

  @Test
  void theMendedFlowHasNoRaceAndNoRuleThatOthersImply() {
    play(id -> Payment.AWAITED);

    assertThat(suggest("shipment").proposals())
        .allMatch(it -> it.kind() == Kind.ALWAYS && it.score().held() == 20)
        .extracting(Proposal::rule)
        .containsExactlyInAnyOrder(
            "book-gets-ack",
            "book-before-capture",
            "capture-before-ack",
            "ack-before-due",
            "due-before-release");
  }

  @Test
  void aRaceInOneFlowOfThirtyComesFirst() {
    play(id -> id % 30 == 5 ? Payment.HEARD_BY_ACCIDENT : Payment.AWAITED);

    Proposal first = suggest("shipment").proposals().get(0);

    assertThat(first.kind()).isEqualTo(Kind.RACE);
    assertThat(first.rule()).isEqualTo("ack-before-due");
    assertThat(first.evidence().get(0)).contains("40 of 40", "In 2 of them");
  }

  @Test
  void aRareReversalIsAnException() {
    play(id -> id % 30 == 5 ? Payment.AFTER_RELEASE : Payment.AWAITED);

    Proposal first = suggest("shipment").proposals().get(0);

    assertThat(first.kind()).isEqualTo(Kind.EXCEPTION);
    assertThat(first.rule()).isEqualTo("ack-before-due");
    assertThat(first.evidence().get(0)).contains("2 had it the other way round");
  }

  /** The shipment asks the bank and customs at once. The mended one releases after both answers. */
  @Test
  void aRacesRuleLetsTheMendedFlowPassItsFork() {
    scene.pass(ofSeconds(1));
    Entity bank = scene.west.start("Bank", 0);
    Entity dock = scene.east.start("Dock", 0);
    for (int id = 1; id <= FLOWS; id++) {
      Entity shipment = scene.east.start("Shipment", id);
      Sent capture = shipment.receives(scene.fromOutside(new Book(id))).sends(new Capture(id));
      Sent release = shipment.sends(new Release(id));
      bank.receives(capture);
      scene.pass(ofMillis(50));
      dock.receives(release);
      scene.pass(ofMillis(50));
    }
    scene.pass(ofSeconds(20));

    assertThat(suggest("shipment").proposals().get(0).text())
        .contains("Dock receives Release", "Bank receives Capture", "through Shipment(k)");
  }

  private void playJoin(IntPredicate customsIsSlow, boolean isMended) {
    scene.pass(ofSeconds(1));
    Entity bank = scene.west.start("Bank", 0);
    Entity customs = scene.west.start("Customs", 0);
    Entity dock = scene.east.start("Dock", 0);
    for (int id = 1; id <= FLOWS; id++) {
      Entity shipment = scene.east.start("Shipment", id);
      Sent screen = shipment.receives(scene.fromOutside(new Book(id))).sends(new Screen(id));
      Sent capture = shipment.sends(new Capture(id));
      Sent cleared = customs.receives(screen).sends(new Cleared(id));
      Sent ack = bank.receives(capture).sends(new Ack(id));
      for (Sent answer : customsIsSlow.test(id) ? List.of(ack, cleared) : List.of(cleared, ack)) {
        shipment.receives(answer);
        if (answer.equals(isMended && customsIsSlow.test(id) ? cleared : ack)) {
          dock.receives(shipment.sends(new Release(id)));
        }
      }
      scene.pass(ofMillis(100));
    }
    scene.pass(ofSeconds(20));
  }

  @ParameterizedTest(name = "it is late in one flow of {0}")
  @ValueSource(ints = {30, 3, 1})
  void theAnswerThatAJoinDoesNotWaitForIsItsOnlyRace(int period) {
    playJoin(id -> id % period == 0, false);

    assertThat(suggest("shipment").proposals())
        .filteredOn(it -> it.kind() != Kind.ALWAYS)
        .extracting(Proposal::rule, Proposal::kind)
        .containsExactly(tuple("cleared-before-release", Kind.RACE));
  }

  @ParameterizedTest(name = "one is late in one flow of {0}")
  @ValueSource(ints = {30, 3, 1, 1_000})
  void aJoinThatWaitsHasARuleForEachAnswerAndNoneForTheirOrder(int period) {
    playJoin(id -> id % period == 0, true);

    assertThat(suggest("shipment").proposals())
        .allMatch(it -> it.kind() == Kind.ALWAYS)
        .extracting(Proposal::rule)
        .contains("cleared-before-release", "ack-before-release")
        .doesNotContain("cleared-before-ack", "ack-before-cleared");
  }

  @Test
  void aFileForAHashedKeyKeepsItHashed() throws RuleException {
    studies.apply("show shipment hash field shipment hash actor Shipment");
    play(id -> Payment.NOT_AWAITED);

    Suggested found = suggest("shipment");

    assertThat(found.declarations()).contains("hash field shipment", "hash actor \"Shipment\"");
    assertThat(found.proposals().get(0).example())
        .satisfies(it -> assertThat(it.bindings().get("k")).asString().startsWith("#"));
  }

  @Test
  void aKeyThatIsNotRecordedIsRefused() {
    assertThatThrownBy(() -> suggest("truck"))
        .hasMessageContaining("Install a file with `show truck`");
    assertThatThrownBy(() -> suggest("shipmet")).hasMessageContaining("did you mean 'shipment'");
    assertThatThrownBy(() -> suggest("order id")).hasMessageStartingWith("a key is a field");
  }
}
