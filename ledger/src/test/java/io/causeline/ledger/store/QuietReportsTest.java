package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.ledger.Format;
import io.causeline.ledger.GroupMark;
import io.causeline.ledger.Meter;
import io.causeline.ledger.NamedSet;
import io.causeline.ledger.RuleTags;
import io.causeline.ledger.Samples;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.layout.ChainShape;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.ledger.layout.WaitingReports;
import io.causeline.report.Event;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.report.Standing;
import io.causeline.report.Times;
import io.causeline.report.Triage;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class QuietReportsTest {
  private static final long SECOND = 1_000_000;

  /** That of {@link #missing}, and that of the same reports once their match has come late. */
  private static final String NEVER = ChainShape.groupId(Samples.report(0));

  private static final String LATE = ChainShape.groupId(grown(Samples.report(0)));

  private OneStore store;

  @BeforeEach
  void open(@TempDir Path dir) throws Exception {
    store = new OneStore(dir);
  }

  @AfterEach
  void close() throws Exception {
    store.close();
  }

  @Test
  void aMutedGroupIsCountedAndAlertsAgainWhenItsTimeIsOver() throws Exception {
    Report first = missing();
    add(first);
    mark(NEVER, GroupMark.State.MUTED, 60);
    store.apply(new Command.DeleteReports(List.of(first.id())));
    store.reopen();

    assertThat(add(missing())).isEqualTo(Triage.MUTED);
    assertThat(states()).containsExactly(GroupMark.State.MUTED);
    store.now += 60 * SECOND;
    assertThat(add(missing())).isNull();

    assertThat(states()).isEmpty();
    assertThat(store.query(StoredFindings::groups))
        .map(StoredFindings.Group::count)
        .containsExactly(2L);
    assertThat(meter().plainReports()).isEqualTo(2);
    assertThat(meter().quietReports()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"MUTED, false", "SHADOW, false", "RESOLVED, false", ", true"})
  void aReportThatARecoveryGaveUpReturnsAsItWas(@Nullable Triage was, boolean isMutedNow) {
    add(missing());
    if (isMutedNow) {
      mark(NEVER, GroupMark.State.MUTED, 0);
    }
    PackedReport report = PackedReport.of(missing());
    long then = store.now - 60 * SECOND;

    store.apply(
        new Command.Returned(
            List.of(new Layout.StoredReport(7, report.group(), null, report, then, was, 0))));

    Report back = store.query(it -> it.report(report.id())).orElseThrow();
    assertThat(back.triage()).isEqualTo(was);
    assertThat(back.acknowledgedAt()).isEqualTo(Times.instant(then));
  }

  @ParameterizedTest
  @NullSource
  @EnumSource(names = "REGRESSED")
  void aRegressionThatReturnsShowsInItsGroup(@Nullable Triage was) {
    add(missing());
    mark(NEVER, GroupMark.State.RESOLVED, 0);
    Report after = missing();
    PackedReport packed = PackedReport.of(after);

    store.apply(
        new Command.Returned(
            List.of(new Layout.StoredReport(7, packed.group(), null, packed, store.now, was, 0))));

    assertThat(afterAWait(after, /* checked= */ true)).isEqualTo(Triage.REGRESSED);
    assertThat(states()).containsExactly(GroupMark.State.REGRESSED);
  }

  @Test
  void aChainThatReturnsReplacesThePoorerOneThatWasFoundSince() {
    Report whole = missing();
    List<Event> trigger =
        whole.events().stream().filter(it -> it.id().equals(whole.trigger())).toList();
    add(whole.withChain(false, List.of(), trigger, List.of()));
    PackedReport packed = PackedReport.of(whole);
    var before =
        new Layout.StoredReport(7, packed.group(), null, packed, store.now - SECOND, null, 0);

    store.apply(new Command.Returned(List.of(before, before)));

    Report back = store.query(it -> it.report(whole.id())).orElseThrow();
    assertThat(back.acknowledged(null)).isEqualTo(packed.unpack());
    assertThat(store.query(StoredFindings::groups))
        .map(StoredFindings.Group::count)
        .containsExactly(1L);
  }

  @Test
  void onlyAViolationAfterTheResolveIsARegression() {
    add(missing());
    Report delayed = missing();
    mark(NEVER, GroupMark.State.RESOLVED, 0);

    assertThat(add(delayed)).isEqualTo(Triage.RESOLVED);
    assertThat(states()).containsExactly(GroupMark.State.RESOLVED);
    Report after = missing();
    assertThat(add(after)).as("it may yet be another bug").isNull();
    assertThat(meter().plainReports()).isEqualTo(2);
    assertThat(states()).containsExactly(GroupMark.State.RESOLVED);
    assertThat(afterAWait(after, /* checked= */ false)).isNull();
    assertThat(afterAWait(after, /* checked= */ true)).isEqualTo(Triage.REGRESSED);
    assertThat(states()).containsExactly(GroupMark.State.REGRESSED);

    assertThat(add(grown(after))).as("it was another bug").isNull();
    assertThat(states()).containsExactly(GroupMark.State.RESOLVED);
    assertThat(meter().plainReports()).isEqualTo(2);
  }

  @Test
  void aReportThatOnlyPassesThroughAResolvedGroupIsNoRegression() {
    add(missing());
    mark(NEVER, GroupMark.State.RESOLVED, 0);
    Report late = missing();

    assertThat(add(late)).isNull();
    assertThat(add(grown(late))).isNull();
    assertThat(afterAWait(late, /* checked= */ true)).isNull();
    assertThat(states()).containsExactly(GroupMark.State.RESOLVED);
  }

  @Test
  void aReportThatGrowsIntoAResolvedGroupIsARegression() {
    add(grown(missing()));
    mark(LATE, GroupMark.State.RESOLVED, 0);
    Report late = missing();
    add(late);
    add(grown(late));

    assertThat(afterAWait(late, /* checked= */ true)).isEqualTo(Triage.REGRESSED);
    assertThat(meter().plainReports()).isEqualTo(2);
  }

  @Test
  void aReportThatCannotGrowIsARegressionAtOnceAsIsAnyInAnOldEntry() {
    add(missing());
    mark(NEVER, GroupMark.State.RESOLVED, 0);
    ObjectNode forbidden = Json.MAPPER.<ObjectNode>valueToTree(missing()).putNull("missing");

    assertThat(add(Json.MAPPER.convertValue(forbidden, Report.class))).isEqualTo(Triage.REGRESSED);
    store.format = 7;
    assertThat(add(missing())).isEqualTo(Triage.REGRESSED);
  }

  @Test
  void aReportThatMayGrowIntoAMutedGroupAlertsOnlyIfItDoesNot() {
    add(grown(missing()));
    mark(LATE, GroupMark.State.MUTED, 0);
    Report known = missing();
    Report other = missing();

    assertThat(add(known)).isEqualTo(Triage.WAITING);
    assertThat(add(other)).isEqualTo(Triage.WAITING);
    assertThat(add(grown(known))).isEqualTo(Triage.MUTED);
    assertThat(meter().plainReports()).isEqualTo(1);
    long read = store.view().sequence();
    store.now += WaitingReports.WAIT_MICROS;
    store.apply(new Command.Submit(Samples.reports(0, 0)));

    assertThat(
            store.<List<StoredFindings.Change<Report>>>query(
                archive -> archive.reportsAfter(read, 9)))
        .extracting(it -> it.value().id(), it -> it.value().triage())
        .containsExactly(tuple(other.id(), null));
    assertThat(meter().plainReports()).isEqualTo(2);
  }

  @Test
  void aReportThatGrowsOutOfAMutedGroupAlerts() {
    add(missing());
    mark(NEVER, GroupMark.State.MUTED, 0);
    Report other = missing();
    add(other);

    assertThat(add(grown(other))).isNull();
    assertThat(meter().plainReports()).isEqualTo(2);
  }

  @Test
  void aShadowRulesReportsStayQuietAfterItsPromotion() {
    install(true);
    Report early = missing();
    assertThat(add(early)).isEqualTo(Triage.SHADOW);
    List<StoredRules.Installed> before = store.view().rules().rules();

    install(false);

    assertThat(store.view().rules().rules()).isEqualTo(before);
    assertThat(add(grown(early))).isEqualTo(Triage.SHADOW);
    assertThat(add(missing())).isNull();
    assertThat(meter().plainReports()).isEqualTo(1);
  }

  @Test
  void aSuspectThatHasAlertedBecomesAReportThatAlerts() {
    install(false);
    Report posted = missing();
    store.now += SECOND;
    install(true);
    Report quiet = missing();
    submit(Samples.gap("slow", null, posted, quiet));

    assertThat(add(posted)).isNull();
    assertThat(add(quiet)).isEqualTo(Triage.SHADOW);
  }

  @ParameterizedTest(name = "stored in format {0}")
  @ValueSource(ints = {6, Format.CURRENT})
  void aPromotionMovesTheGapsThatStillLastToTheFeedsEnd(int format) {
    store.format = format;
    install(true);
    submit(Samples.gap("open", null));
    submit(Samples.gap("over", Samples.START));
    submit(Samples.gap("window", Samples.START.plusSeconds(3_600)));
    long read = store.view().sequence();
    store.format = Format.CURRENT;

    install(false);

    assertThat(gapsAfter(read)).containsExactly("open", "window");

    install(true);
    submit(Samples.gap("open", Samples.START));
    submit(Samples.gap("later", null));
    read = store.view().sequence();
    install(false);

    assertThat(gapsAfter(read)).containsExactly("later", "window");
  }

  @Test
  void aRuleFromBeforeTagsHadAlertedUntilItBecameAShadow() {
    install(false);
    StoredRules tagged = store.view().rules();
    var untagged = new StoredRules(tagged.version(), tagged.appliedAt(), "", tagged.rules(), 0);
    var book = new RuleBook(untagged, List.of(), tagged.version(), 1);

    RuleTags tags =
        book.apply(edit(true), set -> 1, store.now, Format.CURRENT).current().tagsOf("even");

    assertThat(tags.demotedAt()).isEqualTo(store.now);
  }

  @Test
  void aMarkCanBeTakenFromAGroupWithNoReportLeft() {
    Report only = missing();
    add(only);
    mark(NEVER, GroupMark.State.MUTED, 0);
    store.apply(new Command.DeleteReports(List.of(only.id())));

    mark(NEVER, null, 0);

    assertThat(store.apply(new Command.MarkGroup(NEVER, null, 0, ""))).startsWith("no group");
    assertThat(add(missing())).isNull();
  }

  @Test
  void aReportThatHasAlertedStaysSoWhenItGrowsUnderAShadowRule() {
    install(false);
    Report paged = missing();
    add(paged);

    install(true);

    assertThat(add(grown(paged))).isNull();
    assertThat(meter().plainReports()).isEqualTo(1);
  }

  @Test
  void aReportThatHasAlertedStaysSoWhenItGrowsIntoAMutedGroup() {
    add(grown(missing()));
    Report paged = missing();
    add(paged);

    mark(LATE, GroupMark.State.MUTED, 0);

    assertThat(add(grown(paged))).isNull();
    assertThat(meter().plainReports()).isEqualTo(2);
  }

  @Test
  void aMuteFollowsItsClauseAndPassesToNoOther() throws Exception {
    installClauses("weighed", "paid");
    add(breaking(1, "weighed"));
    mark(NEVER, GroupMark.State.MUTED, 0);
    installClauses("paid", "weighed");
    store.reopen();

    assertThat(add(breaking(1, "paid"))).isNull();
    assertThat(states()).isEmpty();
    Report moved = breaking(2, "weighed");
    assertThat(add(moved)).isEqualTo(Triage.MUTED);
    assertThat(states()).containsExactly(GroupMark.State.MUTED);

    mark(ChainShape.groupId(moved), null, 0);
    assertThat(add(breaking(2, "weighed"))).isNull();
  }

  @Test
  void aGroupWithReportsOfTwoClausesIsMarkedForItsLatest() {
    Report checkedLate = breaking(1, "weighed");
    add(breaking(1, "paid"));
    add(checkedLate);
    mark(NEVER, GroupMark.State.RESOLVED, 0);

    Report other = breaking(1, "weighed");
    Report back = breaking(1, "paid");
    assertThat(add(other)).isNull();
    assertThat(add(back)).isNull();

    assertThat(afterAWait(other, /* checked= */ true)).isNull();
    assertThat(triageOf(back)).isEqualTo(Triage.REGRESSED);
  }

  @Test
  void noReportWaitsForTheMuteOfAnotherClause() {
    add(grown(breaking(1, "weighed")));
    mark(LATE, GroupMark.State.MUTED, 0);

    assertThat(add(breaking(1, "paid"))).isNull();
    assertThat(add(breaking(2, "weighed"))).isEqualTo(Triage.WAITING);
  }

  @Test
  void aMuteOfReportsWithNoFingerprintStaysWithTheClauseThatHadItsNumber() {
    installClauses("weighed", "paid");
    muteAnOldReportAndDeleteIt();
    assertThat(add(breaking(1, "weighed"))).isEqualTo(Triage.MUTED);
    assertThat(add(breaking(2, "paid"))).isNull();

    installClauses("paid", "weighed");

    assertThat(add(breaking(1, "paid"))).isNull();
    assertThat(add(breaking(2, "weighed"))).isEqualTo(Triage.MUTED);
  }

  @ParameterizedTest(name = "muted in format {0}")
  @ValueSource(ints = {6, Format.CURRENT})
  void suchAMuteGoesByItsReportsTextIfTheClausesWereSwappedUnnoticed(int format) {
    store.format = 6;
    installClauses("weighed", "paid");
    add(worded(missing(), "must be weighed"));
    installClauses("paid", "weighed");
    store.format = format;
    mark(NEVER, GroupMark.State.MUTED, 0);
    store.format = Format.CURRENT;

    assertThat(add(worded(breaking(1, "paid"), "must be paid"))).isNull();
    assertThat(add(worded(breaking(2, "weighed"), "must  be\nweighed"))).isEqualTo(Triage.MUTED);
  }

  @Test
  void suchAMuteEndsIfNoClauseHasItsNumber() {
    muteAnOldReportAndDeleteIt();

    installClauses("paid");

    assertThat(add(breaking(1, "paid"))).isNull();
  }

  /** Each step before the upgrade is an entry of format 6. */
  @ParameterizedTest
  @CsvSource({
    "mute upgrade change, false",
    "mute change upgrade, false",
    "upgrade change mute, false",
    "mute upgrade delete change, false",
    "mute upgrade add change, false",
    "mute upgrade change revert, false",
    "mute upgrade add, true",
    "mute add upgrade, true",
    "mute switch upgrade add, true",
    "mute add upgrade switch, true",
    "upgrade add mute, true",
    "mute delete change upgrade same, false",
    "mute delete change switch upgrade same, false",
    "mute delete add change switch upgrade, false",
    "mute change switch comment upgrade, false",
    "mute add change upgrade, false",
    "upgrade add change switch mute, false",
    "mute delete upgrade same, true",
    "mute delete switch comment upgrade same, true",
    "mute switch comment upgrade, true",
    "mute comment switch upgrade, true",
    "upgrade switch comment mute, true",
    "upgrade comment switch mute, true",
    "mute upgrade move, true",
    "mute delete upgrade move, true",
    "upgrade move mute, true"
  })
  void suchAMuteLastsAsLongAsItsClause(String steps, boolean lasts) {
    store.format = 6;
    String clause = "of tests";
    installClauses(clause);
    Report old = missing();
    add(old);
    for (String step : steps.split(" ", -1)) {
      store.now += SECOND;
      switch (step) {
        case "mute" -> mark(NEVER, GroupMark.State.MUTED, 0);
        case "upgrade" -> store.format = Format.CURRENT;
        case "delete" -> store.apply(new Command.DeleteReports(List.of(old.id())));
        case "add" -> installClauses(clause, "other");
        case "switch" -> switchOffAndOn();
        case "same" -> installClauses(clause);
        case "comment" -> installIn(NamedSet.DEFAULT, "# Ask the yard.", clause);
        case "move" -> {
          removeTheRule();
          installIn("docks", "", clause);
        }
        default -> {
          clause = step.equals("revert") ? "of tests" : "of real orders";
          installClauses(clause);
        }
      }
    }

    assertThat(add(breaking(1, clause))).isEqualTo(lasts ? Triage.MUTED : null);
    assertThat(states()).hasSize(lasts ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"docks, true", "default, false"})
  void aMuteOutlastsASwitchAndAMoveButNotARemoval(String set, boolean lasts) {
    installClauses("c");
    add(breaking(1, "c"));
    mark(NEVER, GroupMark.State.MUTED, 0);
    switchOffAndOn();
    Report onItsWay = breaking(1, "c");
    removeTheRule();
    assertThat(add(onItsWay)).isEqualTo(Triage.MUTED);

    installIn(set, "", "c");

    assertThat(add(breaking(1, "c"))).isEqualTo(lasts ? Triage.MUTED : null);
    assertThat(states()).hasSize(lasts ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({",", "RESOLVED,", "MUTED, MUTED"})
  void aMuteIsEndedUnderItsOwnIdThoughAnotherClauseHasThatNumber(
      GroupMark.@Nullable State wish, @Nullable Triage expected) {
    installClauses("weighed", "paid");
    add(breaking(1, "weighed"));
    mark(NEVER, GroupMark.State.MUTED, 0);
    installClauses("paid", "weighed");
    add(breaking(1, "paid"));

    mark(NEVER, wish, 0);

    assertThat(add(breaking(2, "weighed"))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"MUTED, REGRESSED", "RESOLVED, REGRESSED", ","})
  void reopeningAGroupsOwnMarkLeavesAnotherClauseResolved(
      GroupMark.@Nullable State own, @Nullable Triage expected) {
    installClauses("weighed", "paid");
    add(breaking(1, "weighed"));
    mark(NEVER, GroupMark.State.RESOLVED, 0);
    installClauses("paid", "weighed");
    add(breaking(1, "paid"));
    mark(NEVER, own, 0);

    mark(NEVER, null, 0);

    Report back = breaking(2, "weighed");
    add(back);
    assertThat(afterAWait(back, /* checked= */ true)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, REGRESSED",
    "false, true, RESOLVED",
    "true, false, RESOLVED",
    "true, true, REGRESSED"
  })
  void aReportThatIsDeletedWhileItGrowsIsAReturnOfTheGroupInWhichItEnds(
      boolean lateIsResolved, boolean grows, GroupMark.State expected) throws Exception {
    add(lateIsResolved ? grown(missing()) : missing());
    mark(lateIsResolved ? LATE : NEVER, GroupMark.State.RESOLVED, 0);
    Report back = missing();
    add(back);
    store.apply(new Command.DeleteReports(List.of(back.id())));
    store.reopen();

    waitOnce(/* checked= */ false);
    assertThat(states()).containsExactly(GroupMark.State.RESOLVED);
    store.apply(new Command.Reports(List.of(PackedReport.of(grows ? grown(back) : back))));
    store.apply(new Command.Reports(List.of(PackedReport.of(back))));
    waitOnce(/* checked= */ true);

    assertThat(states()).containsExactly(expected);
    assertThat(store.view().reports()).isEqualTo(1);
  }

  @Test
  void oneCommandEndsALimitedNumberOfWaitsButAFloodEndsAsManyAsItBrings() {
    add(grown(missing()));
    mark(LATE, GroupMark.State.MUTED, 0);
    int most = WaitingReports.ENDED_AT_ONCE;
    store.apply(
        new Command.Reports(
            Stream.generate(this::missing).limit(most + 2).map(PackedReport::of).toList()));
    store.now += WaitingReports.WAIT_MICROS;

    store.apply(new Command.Submit(Samples.reports(0, 0)));
    assertThat(meter().plainReports()).isEqualTo(1 + most);
    add(missing());
    assertThat(meter().plainReports()).isEqualTo(2 + most);
    store.apply(new Command.Submit(Samples.reports(0, 0)));
    assertThat(meter().plainReports()).isEqualTo(3 + most);
  }

  private void removeTheRule() {
    assertThat(store.apply(new Command.EditSet(SetEdit.ofOnlySet("", List.of())))).isNull();
  }

  /** A declaration changes one clause, but not its rule or its wording. */
  @ParameterizedTest
  @CsvSource({
    "actor Till = class shop.RealTill, false",
    "actor Till = name shop.TestTill, false",
    "'# actor Till = class shop.TestTill', false",
    "actor Till = class shop.TestTill actor Till = class shop.RealTill, false",
    "actor Till = class shop.TestTill actor Yard = class Dock, true",
    "actor Till=class shop . TestTill # actor Till = class shop.RealTill, true"
  })
  void anOldMuteEndsWithADeclarationThatItsClauseUses(String declarations, boolean lasts) {
    String clause = lasts ? "of tests" : "of real orders";
    store.format = 6;
    installBesideAnother("of tests", "actor Till = class shop.TestTill");
    add(missing());
    mark(NEVER, GroupMark.State.MUTED, 0);
    store.now += SECOND;
    installBesideAnother(clause, declarations);
    store.now += SECOND;
    switchOffAndOn();
    store.format = Format.CURRENT;

    assertThat(add(breaking(1, clause))).isEqualTo(lasts ? Triage.MUTED : null);
  }

  private void installBesideAnother(String clause, String declarations) {
    String text =
        declarations
            + "\nrule even { when Shop sends Buy must cause Till sends Pay must cause Yard sends Ship }";
    var rule = new StoredRules.Definition("even", "f", List.of(clause, "other"));
    assertThat(store.apply(new Command.EditSet(SetEdit.ofOnlySet(text, List.of(rule))))).isNull();
  }

  private void switchOffAndOn() {
    assertThat(store.apply(new Command.SwitchRule("even", false))).isNull();
    assertThat(store.apply(new Command.SwitchRule("even", true))).isNull();
  }

  private void installClauses(String... clauses) {
    installIn(NamedSet.DEFAULT, "", clauses);
  }

  private void installIn(String set, String comment, String... clauses) {
    String text = String.join(" ", clauses);
    var rule = new StoredRules.Definition("even", text, List.of(clauses));
    var tags = Map.of("even", new RuleTags(set, Map.of(), false));
    var edit = new SetEdit(set, comment + text, List.of(rule), tags, Map.of());
    assertThat(store.apply(new Command.EditSet(edit))).isNull();
  }

  private Report breaking(int clause, String fingerprint) {
    ObjectNode json = Json.MAPPER.valueToTree(missing());
    json.put("clause", clause).put("clauseFingerprint", fingerprint);
    return Json.MAPPER.convertValue(json, Report.class);
  }

  private static Report worded(Report report, String clauseText) {
    ObjectNode json = Json.MAPPER.valueToTree(report);
    return Json.MAPPER.convertValue(json.put("clauseText", clauseText), Report.class);
  }

  private void muteAnOldReportAndDeleteIt() {
    store.format = 6;
    Report old = missing();
    add(old);
    mark(NEVER, GroupMark.State.MUTED, 0);
    store.apply(new Command.DeleteReports(List.of(old.id())));
    store.format = Format.CURRENT;
  }

  private void submit(Gap gap) {
    store.apply(new Command.Submit(Samples.findings(List.of(), List.of(gap))));
  }

  private List<String> gapsAfter(long position) {
    return store.query(archive -> archive.gapsAfter(position, 9)).stream()
        .map(change -> change.value().id())
        .toList();
  }

  private void install(boolean shadow) {
    store.apply(new Command.EditSet(edit(shadow)));
  }

  private static SetEdit edit(boolean shadow) {
    var rules = List.of(new StoredRules.Definition("even", "f", List.of("c")));
    var tags = Map.of("even", new RuleTags("docks", Map.of(), shadow));
    return new SetEdit("docks", "" + shadow, rules, tags, Map.of());
  }

  /** A report of the rule "even" with no match, which is settled a second on. */
  private Report missing() {
    store.now += SECOND;
    return Samples.report((int) ((store.now - Times.micros(Samples.START)) / SECOND * 1_000));
  }

  private static Report grown(Report report) {
    Instant later = report.settledAt().plusSeconds(2);
    var match =
        new Event(
            "m", Event.Kind.SEND, "n", "Bank/1", "Bank", null, 1L, false, "Ack", Map.of(), later);
    ObjectNode json = Json.MAPPER.valueToTree(match);
    json.putObject("standing").set("order", Json.MAPPER.valueToTree(Standing.Order.LATER));
    List<Event> events = new ArrayList<>(report.events());
    events.add(Json.MAPPER.convertValue(json, Event.class));
    return report.withChain(true, List.of("m"), events, report.links());
  }

  private @Nullable Triage add(Report report) {
    store.apply(new Command.Reports(List.of(PackedReport.of(report))));
    return triageOf(report);
  }

  private @Nullable Triage afterAWait(Report report, boolean checked) {
    waitOnce(checked);
    return triageOf(report);
  }

  private void waitOnce(boolean checked) {
    Map<Integer, Long> through = new HashMap<>();
    for (int part = 0; checked && part < store.view().checkedThrough().size(); part++) {
      through.put(part, store.now + WaitingReports.GROWS_MICROS);
    }
    var news = new Command.Submit(new Findings(List.of(), List.of(), List.of(), through, Map.of()));
    store.now += WaitingReports.GROWS_MICROS;
    store.apply(news);
    store.now += WaitingReports.WAIT_MICROS - WaitingReports.GROWS_MICROS;
    store.apply(news);
  }

  private @Nullable Triage triageOf(Report report) {
    return store.query(archive -> archive.report(report.id())).orElseThrow().triage();
  }

  private void mark(String group, GroupMark.@Nullable State state, long seconds) {
    long position = store.view().sequence();
    assertThat(store.apply(new Command.MarkGroup(group, state, seconds, ""))).isNull();
    assertThat(store.view().sequence()).isGreaterThan(position);
  }

  private List<GroupMark.State> states() {
    return store.query(StoredFindings::groups).stream()
        .flatMap(group -> Stream.ofNullable(group.mark()))
        .map(GroupMark::state)
        .toList();
  }

  private Meter meter() {
    return Objects.requireNonNull(store.view().meters().get("even"));
  }
}
