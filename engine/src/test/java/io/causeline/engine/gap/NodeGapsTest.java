package io.causeline.engine.gap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Announcement;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Times;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeGapsTest {
  private final Progress progress = new Progress();
  private final Gaps gaps = new Gaps(progress);
  private final NodesById roster = new NodesById();
  private final NodeGaps nodeGaps = new NodeGaps(gaps, progress, roster, new Incidents());

  @Test
  void aGapThatWasStatedAheadTakesInARuleInstalledMeanwhile() throws RuleException {
    InstalledRule old = rule("old", 1, 0);
    nodeGaps.rules(edition(List.of(old)));
    nodeGaps.add(
        Announcement.of(
            Announcement.Kind.MISSING_PIECES, 1, 1_000_000, 8_099_999, LossCause.DID_NOT_ARRIVE));
    gaps.take();

    nodeGaps.rules(edition(List.of(old, rule("newer", 2, 8_200_000))));
    nodeGaps.add(
        Announcement.of(
            Announcement.Kind.MISSING_PIECES, 1, 8_100_000, 8_699_999, LossCause.DID_NOT_ARRIVE));

    assertThat(gaps.take()).singleElement().matches(gap -> gap.rules().contains("newer"));
  }

  @ParameterizedTest
  @EnumSource(names = {"LIVE", "GONE"})
  void aSilenceThatEndsWhileNoRuleIsOnClosesItsGap(Status end) throws RuleException {
    nodeGaps.rules(edition(List.of(rule("r", 1, 0))));
    roster.set(List.of(new NodeState(1, "west", 0, Status.SILENT, 1_000_000)));
    nodeGaps.followRoster(7_000_000);
    String open = gaps.take().get(0).id();

    nodeGaps.rules(edition(List.of()));
    roster.set(List.of(new NodeState(1, "west", 0, end, 9_000_000)));
    nodeGaps.followRoster(9_000_000);

    assertThat(gaps.take())
        .singleElement()
        .matches(gap -> gap.id().equals(open) && gap.to() != null);
  }

  @Test
  void theTimeBeforeANodeJoinedIsAGapOnAllNodesForConcurrency() throws RuleException {
    InstalledRule race = rule("race", 2, 0, "must not be concurrent with any sends B within 2s");
    nodeGaps.rules(edition(List.of(rule("ordered", 1, 0), race)));
    roster.set(List.of(new NodeState(1, "west", 20_000_000, Status.LIVE, 0)));
    nodeGaps.add(
        Announcement.of(
            Announcement.Kind.LOST_EVENTS, 1, 7_000_000, 20_100_000, LossCause.RAN_UNHEARD));

    assertThat(gaps.take())
        .singleElement()
        .matches(gap -> gap.nodes() == null && gap.rules().equals(List.of("race")))
        .matches(gap -> !gap.from().isAfter(Times.instant(5_000_000)));
  }

  /** Any match may have been open, but the gap also covers those that had long been decided. */
  @Test
  @ExpectedToFail(value = "core-3", withExceptions = AssertionError.class)
  void norDoesItReachBackToTheInstallationOfARuleWithNoWindowOfTime() throws RuleException {
    long day = 86_400_000_000L;
    String text =
        """
        rule endless {
          history from any sends Open(id: i) until any sends Close(id: i)
          when any sends A(id: i) must not be concurrent with any sends B(id: i)
        }
        """;
    var rule = RuleCompiler.compile("test.rules", text).rules().get(0);
    nodeGaps.rules(edition(List.of(new InstalledRule(rule, 1, 1, 0))));
    roster.set(List.of(new NodeState(1, "west", day, Status.LIVE, 0)));
    nodeGaps.add(
        Announcement.of(
            Announcement.Kind.LOST_EVENTS, 1, day - 13_000_000, day, LossCause.RAN_UNHEARD));

    assertThat(gaps.take())
        .noneMatch(gap -> gap.keys() == null && gap.from().isBefore(Times.instant(day / 2)));
  }

  @Test
  void theMonitorThatIsSentThatLossStatesTheSameGapsAndNoLater() throws RuleException {
    InstalledRule race = rule("race", 2, 0, "must not be concurrent with any sends B within 2s");
    List<InstalledRule> rules = List.of(rule("ordered", 1, 0), race);
    var node = new NodeState(1, "west", 20_000_000, Status.LIVE, 0);
    var loss = new Notice.Loss(7_000_000, 20_100_000, Notice.Scope.ALL, LossCause.RAN_UNHEARD);
    nodeGaps.rules(edition(rules));
    roster.set(List.of(node));
    progress.clocks.add(20_100_000, Timing.CLOCK_ERROR_MAX);
    nodeGaps.add(Announcement.of(1, loss));
    nodeGaps.stateDeclared(Set.of());

    assertThat(UnheardRun.gaps(node, loss, edition(rules)))
        .hasSize(2)
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("to")
        .containsExactlyInAnyOrderElementsOf(gaps.take());
  }

  @Test
  void aLossThatIsToldLateNamesTheRulesOfItsTime() throws RuleException {
    var early = rule("early", 1, 0).rule();
    var race = rule("race", 2, 0, "must not be concurrent with any sends B within 2s").rule();
    var ordered = rule("ordered", 3, 0).rule();
    RuleEdition noneOn =
        RuleEdition.NONE
            .next(List.of(early, race, ordered), 1, 0)
            .next(List.of(race, ordered), 2, 1_000_000)
            .next(List.of(), 3, 18_000_000);
    var node = new NodeState(1, "west", 20_000_000, Status.LIVE, 0);
    var loss = new Notice.Loss(7_000_000, 20_100_000, Notice.Scope.ALL, LossCause.RAN_UNHEARD);
    nodeGaps.rules(noneOn);
    roster.set(List.of(node));
    nodeGaps.add(Announcement.of(1, loss));
    nodeGaps.stateDeclared(Set.of());

    for (List<Gap> stated : List.of(gaps.take(), UnheardRun.gaps(node, loss, noneOn))) {
      assertThat(stated)
          .extracting(Gap::rules, Gap::nodes)
          .containsExactlyInAnyOrder(
              tuple(List.of("race", "ordered"), List.of("west")), tuple(List.of("race"), null));
    }
  }

  /** A ledger of release 0.5.0 may have these open, and only the same id continues a gap. */
  @Test
  void theIdsOfDeclaredLossesNeverChange() throws RuleException {
    declare(Notice.Scope.ALL, LossCause.RING_FULL);
    declare(Notice.Scope.ALL, LossCause.SWITCHED_OFF);
    declare(Notice.Scope.ALL, LossCause.RAN_UNHEARD);
    declare(Notice.Scope.PEER, LossCause.peerWithoutAgent("old:2552#1"));

    assertThat(gaps.take())
        .extracting(Gap::id)
        .containsExactly(
            "loss-60c8e0e24cb30e53b64825b006de537c-7",
            "loss-37169bab7e3db570e1753db9cb977204-7",
            "loss-01362fc5cd41f74d82a452b0e31f3fef-7",
            "loss-eab9157ae0562baf15577b3afc32dc60-7");
  }

  @Test
  void aLossIsToldByItsKindAndNotByItsWords() throws RuleException {
    String misleading = LossCause.PEER_LEFT_BEHIND.text();
    declare(Notice.Scope.PEER, LossCause.of(LossCause.Kind.PEER_LEFT_BEHIND, "other words"));
    declare(Notice.Scope.PEER, new LossCause(LossCause.Kind.PEER_WITHOUT_AGENT, "old", misleading));

    assertThat(gaps.take()).extracting(Gap::reason).containsExactly(misleading);
  }

  private void declare(Notice.Scope scope, LossCause cause) throws RuleException {
    nodeGaps.rules(edition(List.of(rule("r", 1, 0))));
    roster.set(List.of(new NodeState(1, "west", 0, Status.LIVE, 0)));
    nodeGaps.add(Announcement.of(1, new Notice.Loss(7_000_000, 7_100_000, scope, cause)));
    nodeGaps.stateDeclared(Set.of());
  }

  private static InstalledRule rule(String name, int serial, long at) throws RuleException {
    return rule(name, serial, at, "must be caused by any sends B");
  }

  private static InstalledRule rule(String name, int serial, long at, String clause)
      throws RuleException {
    String text = "rule " + name + " { when any sends A " + clause + " }";
    return new InstalledRule(
        RuleCompiler.compile("test.rules", text).rules().get(0), serial, serial, at);
  }

  private static RuleEdition edition(List<InstalledRule> on) {
    return new RuleEdition(1, on, List.of());
  }
}
