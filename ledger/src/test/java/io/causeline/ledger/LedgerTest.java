package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.ledger.StoredRules.Definition;
import io.causeline.ledger.group.Membership;
import io.causeline.report.Event;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.InstalledClause;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Outage;
import io.causeline.report.PeerGaps;
import io.causeline.report.PeerNews;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.wire.Deploy;
import io.causeline.wire.Digest;
import io.causeline.wire.Origin;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the writes mean, on a cluster of one. */
@Timeout(90)
class LedgerTest {
  private TestCluster cluster;
  private Ledger ledger;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = new TestCluster(dir, 1).startAll();
    ledger = cluster.get(0);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aRepeatChangesNothingAndGrowthMovesAReportToTheEndOfTheFeed() throws Exception {
    long start = ledger.view().sequence();
    ledger.submit(Samples.reports(0, 3)).get();
    Report first = ledger.archive().report(Samples.id(0)).orElseThrow();
    ledger.submit(Samples.reports(0, 3)).get();
    assertThat(ledger.view().sequence()).isEqualTo(start + 3);

    Report late = Samples.report(1, 2);
    Report later = first.withChain(true, List.of("1-0"), late.events(), late.links());
    ledger.submit(Samples.findings(List.of(first.grownBy(later)), List.of())).get();

    var grown = ledger.archive().reportsAfter(start + 3, 10);
    assertThat(grown).hasSize(1);
    assertThat(grown.get(0).value().events()).hasSize(14).startsWith(first.events().get(0));
    assertThat(grown.get(0).value().acknowledgedAt()).isNotNull().isEqualTo(first.acknowledgedAt());
    assertThat(ledger.archive().changesAfter(0, 2).stream().map(StoredFindings.Change::sequence))
        .containsExactly(start + 2, start + 3);
    assertThat(ledger.view().reports()).isEqualTo(3);
    assertThat(ledger.view().health().warning()).contains("one disk");
  }

  @Test
  void theViewNamesTheOpenGapsOfDeclaredLosses() throws Exception {
    String id = Gap.DECLARED_LOSS + "a-1";
    ledger
        .submit(Samples.findings(List.of(), List.of(Samples.gap(id, null), Samples.gap("g", null))))
        .get();
    assertThat(ledger.view().openLosses()).containsExactly(id);

    var end = Samples.START.plusSeconds(5);
    Gap closing = new Gap(id, List.of(), end, end, "", List.of(), null, null, List.of());
    ledger.submit(Samples.findings(List.of(), List.of(closing))).get();

    assertThat(ledger.view().openLosses()).isEmpty();
    assertThat(ledger.archive().gap(id)).contains(Samples.gap(id, end));
  }

  @Test
  void aPeerThatIsGoneClosesItsGapAndItsEndIsKept() throws Exception {
    String id = Gap.DECLARED_LOSS + "peer-1";
    ledger.submit(Samples.findings(List.of(), List.of(Samples.gap(id, null)))).get();

    ledger.peerGone("a", List.of(Samples.gap(id, Samples.START.plusSeconds(5)))).get();

    assertThat(ledger.view().openLosses()).isEmpty();
    assertThat(ledger.view().storage().outages()).anyMatch(Outage::endsPeer);
  }

  @Test
  void peersAreKnownThroughARestartUntilAnOperatorSaysThatTheyHaveStopped() throws Exception {
    NodeState node = ledger.registerNode("run", "dock", 0, 0).get();
    long at = node.joinedAt();
    var second = new PeerNews.Change("b", PeerNews.Kind.MET, at);
    ledger.notePeers(new PeerNews(node.id(), at, "a", List.of(second))).get();
    cluster.stop(0);
    ledger = cluster.startAll().get(0);
    ledger.setNodeStatus(node.id(), NodeState.Status.EXITED, at + 1).get();
    assertThat(ledger.view().openLosses()).as("with no rule").isEmpty();

    ledger.applyRules("one", List.of(new Definition("r", "1"))).get();
    Set<String> open = ledger.view().openLosses();
    assertThat(open)
        .map(id -> ledger.archive().gap(id).orElseThrow().reason())
        .singleElement()
        .matches(it -> it.contains("1 more") && it.endsWith("nodes gone a'"));

    ledger.peerGone("a", PeerGaps.closed(Digest.of("a"), open, ledger.view().rosterTime())).get();
    ledger.applyRules("two", List.of(new Definition("s", "1"))).get();
    assertThat(ledger.view().openLosses()).isEmpty();
  }

  @Test
  void aRulesUnorderedReachesAreKnownOnlyIfAllItsVersionsToldThem() throws Exception {
    ledger.applyRules("0", List.of(new Definition("old", "0"))).get();
    for (long reach : List.of(5L, Long.MAX_VALUE, 3L)) {
      List<Definition> rules =
          Stream.of("old", "new")
              .map(name -> new Definition(name, "" + reach, List.of(), List.of(reach)))
              .toList();
      ledger.applyRules("" + reach, rules).get();
    }

    assertThat(ledger.view().storage().unorderedReaches())
        .isEqualTo(Map.of("new", List.of(Long.MAX_VALUE, 5L)));
  }

  @Test
  void anEndThatAWitnessHasSeenIsKeptInTheNodesOrigin() throws Exception {
    int id = ledger.registerNode("run", "dock", 0, 0, "pod/app boot 5", Deploy.UNKNOWN).get().id();
    ledger.noteEnd(id, Origin.SeenEnd.CONTAINER).get();
    ledger.setNodeStatus(id, NodeState.Status.SILENT, 9).get();

    assertThat(ledger.view().roster())
        .map(NodeState::origin)
        .containsExactly("pod/app boot 5 CONTAINER");
  }

  @Test
  void aSuspectLeavesItsGapForGoodOnceReportedOrCleared() throws Exception {
    Gap open = Samples.gap("g", null, Samples.report(1), Samples.report(2), Samples.report(3));
    ledger.submit(Samples.findings(List.of(), List.of(open))).get();
    assertThat(ledger.view().openGaps()).isEqualTo(1);
    long seen = ledger.view().sequence();

    List<String> cleared = List.of(Samples.id(2));
    ledger
        .submit(new Findings(List.of(Samples.report(1)), List.of(), cleared, Map.of(), Map.of()))
        .get();
    assertThat(ledger.archive().gapsAfter(seen, 10)).hasSize(1);
    Gap closed = Samples.gap("g", Samples.START.plusSeconds(5));
    ledger.submit(Samples.findings(List.of(), List.of(closed, open))).get();

    assertThat(ledger.archive().gap("g")).contains(closed.withSuspects(List.of(Samples.report(3))));
    assertThat(ledger.view().openGaps()).isZero();
    assertThat(ledger.view().gaps()).isEqualTo(1);
  }

  @Test
  void suspectsAreSearchedApartFromReportsUntilTheyAreSettled() throws Exception {
    store(Samples.gap("g", null, Samples.report(1), Samples.report(2), Samples.report(4)));
    ReportSearch even = new ReportSearch("even", null, null, null, null, null);
    assertThat(ledger.archive().suspects(even, null, 9).reports())
        .containsExactly(Samples.report(4), Samples.report(2));
    assertThat(ledger.archive().search(even, null, 9).reports()).isEmpty();

    List<String> cleared = List.of(Samples.id(2));
    ledger
        .submit(new Findings(List.of(Samples.report(4)), List.of(), cleared, Map.of(), Map.of()))
        .get();
    assertThat(ledger.archive().suspects(ReportSearch.ALL, null, 9).reports())
        .containsExactly(Samples.report(1));
  }

  @Test
  void thePartsOfAnIncidentCountAsOneGap() throws Exception {
    Gap keyed = Samples.gap("a", Samples.START).withKeys(List.of(Map.of("s", 1L)));
    Gap alike = Samples.gap("b", Samples.START).withKeys(List.of(Map.of("s", 2L)));
    store(Samples.keyedGap("part", 0, 3).partOf("g"), Samples.gap("g", null), keyed, alike);

    assertThat(ledger.view().gaps()).isEqualTo(2);
    assertThat(ledger.archive().gap("b")).contains(alike.partOf("a"));
  }

  @Test
  void aGapGathersItsKeysUntilAStatementCoversThemAll() throws Exception {
    store(Samples.keyedGap("g", 0, 3), Samples.keyedGap("g", 2, 5));
    long seen = ledger.view().sequence();
    store(Samples.keyedGap("g", 0, 3));

    assertThat(ledger.view().sequence()).isEqualTo(seen);
    assertThat(ledger.archive().gap("g")).contains(Samples.keyedGap("g", 0, 5));
    store(Samples.gap("g", null), Samples.keyedGap("g", 7, 9));
    assertThat(ledger.archive().gap("g")).contains(Samples.gap("g", null));
  }

  @Test
  void aPageOfLargeGapsIsShortAndSkipsNothing() throws Exception {
    long start = ledger.view().sequence();
    for (String id : List.of("a", "b", "c")) {
      store(Samples.keyedGap(id, 0, 60_000));
    }
    ledger.submit(Samples.reports(0, 1)).get();

    assertThat(ledger.archive().changesAfter(0, 100).stream().map(StoredFindings.Change::sequence))
        .containsExactly(start + 1, start + 2);
    assertThat(
            ledger.archive().changesAfter(start + 2, 100).stream()
                .map(StoredFindings.Change::sequence))
        .containsExactly(start + 3, start + 4);
  }

  @Test
  void aPageOfLongChainsIsShortAndSkipsNothing() throws Exception {
    for (int number = 0; number < 3; number++) {
      ledger.submit(Samples.findings(List.of(Samples.report(number, 3_000)), List.of())).get();
    }

    assertThat(ledger.archive().search(ReportSearch.ALL, null, 100).reports().size()).isEqualTo(2);
    assertThat(keys(ReportSearch.ALL)).containsExactly(2L, 1L, 0L);
  }

  @Test
  void reportsAreFoundByAnyMixOfFiltersUntilDeleted() throws Exception {
    ledger.submit(Samples.reports(0, 40)).get();
    StoredFindings archive = ledger.archive();

    assertThat(keys(new ReportSearch(null, "3", null, null, null, null))).containsExactly(3L);
    assertThat(keys(new ReportSearch("even", "3", null, null, null, null))).isEmpty();
    assertThat(keys(new ReportSearch("odd", null, "Dock/D-3", null, null, null)))
        .containsExactly(33L, 23L, 13L, 3L);
    assertThat(keys(new ReportSearch(null, null, "Dock/D", null, null, null))).isEmpty();
    assertThat(
            keys(
                new ReportSearch(
                    "even",
                    null,
                    null,
                    null,
                    Samples.START.plusMillis(4),
                    Samples.START.plusMillis(10))))
        .containsExactly(10L, 8L, 6L, 4L);

    assertThat(ledger.deleteReports(List.of(Samples.id(39), Samples.id(1), "none")).get())
        .isEqualTo(2);

    assertThat(keys(ReportSearch.ALL)).hasSize(38).startsWith(38L).endsWith(2L, 0L);
    StoredFindings.Group odd = archive.groups().get(1);
    assertThat(archive.groups()).extracting(StoredFindings.Group::count).containsExactly(20L, 18L);
    assertThat(odd.example()).isEqualTo(Samples.id(37));
    assertThat(odd.first()).isEqualTo(Samples.START.plusMillis(3));
    assertThat(odd.shape()).endsWith("Shipment receives Message0", "Dock sends Message0");
    assertThat(keys(new ReportSearch(null, null, null, odd.id(), null, null))).hasSize(18);
  }

  @Test
  void aRuleKeepsItsSerialUntilItChangesOrIsSwitchedBackOn() throws Exception {
    Definition a = new Definition("a", "1");
    StoredRules one = ledger.applyRules("one", List.of(a, new Definition("b", "1"))).get();
    assertThat(ledger.applyRules("one", List.of(a, new Definition("b", "1"))).get()).isEqualTo(one);
    RuleCounts counts = new RuleCounts(2, 1, 1, 0, List.of(), List.of());
    Findings counted =
        new Findings(List.of(), List.of(), List.of(), Map.of(), Map.of("a", counts, "b", counts));
    ledger.submit(counted).get();

    StoredRules two = ledger.applyRules("two", List.of(a, new Definition("b", "2"))).get();
    assertThat(two.rules().get(0)).isEqualTo(one.rules().get(0));
    assertThat(two.rules().get(1).serial()).isEqualTo(3);
    assertThat(ledger.view().counts()).isEqualTo(Map.of("a", counts));
    assertThat(ledger.view().earlierRules()).endsWith(one);

    ledger.switchRule("a", false).get();
    Gap off = ledger.archive().gapsAfter(0, 10).get(0).value();
    assertThat(off.to()).isNull();
    StoredRules on = ledger.switchRule("a", true).get();
    StoredRules.Installed back = on.rules().get(0);
    assertThat(back.installedAt()).isEqualTo(one.appliedAt());
    assertThat(ledger.view().counts()).isEqualTo(Map.of("a", counts));
    assertThat(List.of(back.serial(), back.since())).containsExactly(4, 4);
    Gap closed = ledger.archive().gap(off.id()).orElseThrow();
    assertThat(closed.from()).isEqualTo(off.from());
    assertThat(closed.to()).isEqualTo(Times.instant(on.appliedAt()));
    assertThatThrownBy(() -> ledger.switchRule("c", false).get())
        .hasCauseInstanceOf(RefusedException.class);
  }

  @Test
  void aNodeJoinsOnceAndLaterThanEveryEarlierEntry() throws Exception {
    long before = ledger.view().rosterTime();
    NodeState node = ledger.registerNode("run", "n", 0, 0).get();
    assertThat(node.joinedAt()).isGreaterThan(before);
    assertThat(ledger.registerNode("run", "n", 0, 0).get()).isEqualTo(node);
    assertThat(ledger.view().nodeByRun()).containsEntry("run", node.id());

    ledger.setNodeStatus(node.id(), Status.GONE, 7).get();
    ledger.setNodeStatus(node.id(), Status.LIVE, 8).get();
    assertThat(ledger.view().roster().get(0).status()).isEqualTo(Status.GONE);

    before = ledger.view().rosterTime();
    ledger.submit(Samples.reports(0, 0)).get();
    assertThat(ledger.view().rosterTime()).isGreaterThan(before);
  }

  @Test
  void theHashKeyChangesOnlyWhenNoRuleCouldMeetBoth() throws Exception {
    var a = new StoredRules.Definition("a", "1");
    ledger.applyRules("ab", List.of(a, new StoredRules.Definition("b", "1"))).get();
    ledger.registerNode("keyless", "n", 0, 0).get();
    ledger.registerNode("old", "n", 7, 0).get();
    ledger.registerNode("new-1", "n", 9, 0).get();
    assertThat(ledger.view().rules().keyPrint()).isEqualTo(7);
    ledger.switchRule("a", false).get();
    assertThat(ledger.switchRule("b", false).get().keyPrint()).as("in a tie").isEqualTo(7);
    ledger.switchRule("a", true).get();

    ledger.registerNode("new-2", "n", 9, 0).get();
    assertThat(ledger.switchRule("a", true).get().keyPrint()).as("a was on").isEqualTo(7);
    assertThat(ledger.switchRule("b", true).get().keyPrint()).isEqualTo(7);
    assertThat(ledger.applyRules("a", List.of(a)).get().keyPrint()).isEqualTo(7);
    assertThat(ledger.switchRule("a", false).get().keyPrint()).isEqualTo(9);
  }

  @Test
  void aNewHashKeyIsTakenRuleByRuleAndTheOldOneNeverAgain() throws Exception {
    var rules = Stream.of("a", "b").map(it -> new StoredRules.Definition(it, "1", List.of("c")));
    ledger.applyRules("ab", rules.toList()).get();
    int old = ledger.registerNode("old", "n", 7, 0).get().id();
    ledger.setNodeStatus(old, NodeState.Status.EXITED, ledger.view().rosterTime()).get();
    ledger.registerNode("new", "n", 9, 0).get();

    ledger.switchRule("a", false).get();
    assertThat(ledger.switchRule("a", true).get().keyPrint()).as("b has old hashes").isEqualTo(7);
    ledger.switchRule("b", false).get();
    assertThat(ledger.switchRule("b", true).get().keyPrint()).isEqualTo(9);

    ledger.registerNode("renewed-1", "n", 7, 0).get();
    ledger.registerNode("renewed-2", "n", 7, 0).get();
    ledger.switchRule("a", false).get();
    assertThat(ledger.switchRule("b", false).get().keyPrint()).isEqualTo(9);
  }

  @Test
  void progressNeverShowsAheadOfTheOversizedFindingsThatItVouchesFor() throws Exception {
    List<Report> reports = new ArrayList<>(Samples.reports(0, 900).reports());
    reports.add(Samples.report(900, 15_000));
    Report[] suspects =
        IntStream.range(1000, 2200).mapToObj(Samples::report).toArray(Report[]::new);
    long through = TestCluster.now();
    List<Long> reportsShown = new ArrayList<>();
    ledger.onChange(
        view -> {
          if (view.checkedThrough().get(0) == through) {
            reportsShown.add(view.reports());
          }
        });

    List<Gap> gaps = List.of(Samples.gap("g", null, suspects));
    ledger.submit(new Findings(reports, gaps, List.of(), Map.of(0, through), Map.of())).get();

    assertThat(reportsShown).containsOnly(901L);
    assertThat(ledger.archive().gap("g").orElseThrow().suspects()).hasSize(1200);
    Report huge = ledger.archive().report(Samples.id(900)).orElseThrow();
    assertThat(huge.complete()).isFalse();
    assertThat(huge.events()).anyMatch(event -> event.id().equals(huge.trigger()));
  }

  @Test
  void aBadWriteIsRefusedAndTheLedgerGoesOn() throws Exception {
    Findings bad = new Findings(List.of(), List.of(), List.of(), Map.of(60, 1L), Map.of());
    ledger.applyRules("", List.of(new StoredRules.Definition("a", ""))).get();
    ledger.submit(bad).get();
    assertThat(ledger.archive().gapsAfter(0, 9))
        .flatMap(gap -> gap.value().rules())
        .containsExactly("a");
    assertThatThrownBy(() -> ledger.applyRules("x".repeat(4 << 20), List.of()).get())
        .hasMessageContaining("larger than 3 MB");
    assertThatThrownBy(() -> ledger.removeMonitor("m0").get()).hasMessageContaining("only monitor");
    assertThatThrownBy(() -> ledger.archive().search(ReportSearch.ALL, "2", 10))
        .isInstanceOf(RefusedException.class);
    ledger.assign(List.of("m0")).get();
    assertThat(ledger.view().workers()).containsExactly("m0");
    ledger.advanceCursor("hook", 5).get();
    ledger.advanceCursor("hook", 3).get();
    assertThat(ledger.view().cursors()).containsEntry("hook", 5L);
  }

  @Test
  void aClusterHasAtMostFortyMonitors() {
    Membership members = Membership.NONE;
    for (int i = 0; i < 40; i++) {
      members = members.admit(TestCluster.member(i, 0), null);
    }
    Membership full = members;
    assertThatThrownBy(() -> full.admit(TestCluster.member(40, 0), null))
        .hasMessageContaining("at most 40");
    Membership replaced = full.admit(TestCluster.member(40, 0), "m7");
    assertThat(replaced.without(replaced.leaving().keySet()).members())
        .hasSize(40)
        .doesNotContain(TestCluster.member(7, 0));

    for (int i = 0; i < 5; i++) {
      members = members.admit(TestCluster.member(40 + i, 0), "m" + i);
    }
    Membership crowded = members;
    assertThat(crowded.members()).hasSize(45);
    assertThatThrownBy(() -> crowded.admit(TestCluster.member(45, 0), "m5"))
        .hasMessageContaining("yet to leave");
  }

  private void store(Gap... gaps) throws Exception {
    ledger.submit(Samples.findings(List.of(), List.of(gaps))).get();
  }

  /** Pages through a search, three at a time. */
  private List<Object> keys(ReportSearch search) {
    List<Object> keys = new ArrayList<>();
    String next = null;
    do {
      StoredFindings.Page page = ledger.archive().search(search, next, 3);
      page.reports()
          .forEach(report -> keys.add(Objects.requireNonNull(report.bindings().get("s"))));
      next = page.next();
    } while (next != null);
    return keys;
  }

  @Test
  void aReportGainsThreeLateMatchesAtMostHoweverManyItsCopiesName() throws Exception {
    Report first = Samples.report(0);
    List<Event> events = new ArrayList<>(first.events());
    events.addAll(Samples.report(1).events());
    ledger.submit(Samples.findings(List.of(first), List.of())).get();
    for (int next = 1; next <= 9; next += 2) {
      List<String> matches = List.of("0-" + next, "1-" + next, "1-" + (next + 1));
      ledger
          .submit(
              Samples.findings(
                  List.of(first.withChain(true, matches, events, first.links())), List.of()))
          .get();
    }

    assertThat(ledger.archive().report(Samples.id(0)).orElseThrow().matches())
        .hasSize(first.matches().size() + 3)
        .endsWith("1-1", "1-2", "1-3");
  }

  @Test
  void anEditKeepsTheClausesThatItLeavesAloneAndTheRulesCounts() throws Exception {
    StoredRules one =
        ledger.applyRules("one", List.of(new Definition("a", "1", List.of("x", "y")))).get();
    var counts = Map.of("a", new RuleCounts(2, 1, 1, 0, List.of(), List.of()));
    ledger.submit(new Findings(List.of(), List.of(), List.of(), Map.of(), counts)).get();

    StoredRules two =
        ledger.applyRules("two", List.of(new Definition("a", "2", List.of("z", "x")))).get();

    assertThat(two.rules().get(0).clauses())
        .containsExactly(
            new InstalledClause("z", 2, 2, two.appliedAt()), one.rules().get(0).clauses().get(0));
    assertThat(ledger.view().counts()).isEqualTo(counts);
    ledger.switchRule("a", false).get();
    assertThat(ledger.switchRule("a", true).get().rules().get(0).clauses())
        .allMatch(clause -> clause.serial() == 3 && clause.since() == 4);
  }
}
