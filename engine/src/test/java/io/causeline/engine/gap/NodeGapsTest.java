package io.causeline.engine.gap;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.Timing;
import io.causeline.engine.order.Roster;
import io.causeline.engine.protocol.Remark;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Times;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.wire.Notice;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NodeGapsTest {
  private final Progress progress = new Progress();
  private final Gaps gaps = new Gaps(progress);
  private final Roster roster = new Roster();
  private final NodeGaps nodeGaps =
      new NodeGaps(gaps, progress, roster, new Incidents(), new PeerWitnesses(progress, roster));

  @Test
  void aGapThatWasStatedAheadTakesInARuleInstalledMeanwhile() throws RuleException {
    InstalledRule old = rule("old", 1, 0);
    nodeGaps.rules(List.of(old));
    nodeGaps.add(Remark.of(Remark.Kind.MISSING_PIECES, 1, 1_000_000, 8_099_999, ""));
    gaps.take();

    nodeGaps.rules(List.of(old, rule("newer", 2, 8_200_000)));
    nodeGaps.add(Remark.of(Remark.Kind.MISSING_PIECES, 1, 8_100_000, 8_699_999, ""));

    assertThat(gaps.take()).singleElement().matches(gap -> gap.rules().contains("newer"));
  }

  @ParameterizedTest
  @EnumSource(names = {"LIVE", "GONE"})
  void aSilenceThatEndsWhileNoRuleIsOnClosesItsGap(Status end) throws RuleException {
    nodeGaps.rules(List.of(rule("r", 1, 0)));
    roster.set(List.of(new NodeState(1, "west", 0, Status.SILENT, 1_000_000)));
    nodeGaps.followRoster(7_000_000);
    String open = gaps.take().get(0).id();

    nodeGaps.rules(List.of());
    roster.set(List.of(new NodeState(1, "west", 0, end, 9_000_000)));
    nodeGaps.followRoster(9_000_000);

    assertThat(gaps.take())
        .singleElement()
        .matches(gap -> gap.id().equals(open) && gap.to() != null);
  }

  @Test
  void theTimeBeforeANodeJoinedIsAGapOnAllNodesForConcurrency() throws RuleException {
    InstalledRule race = rule("race", 2, 0, "must not be concurrent with any sends B within 2s");
    nodeGaps.rules(List.of(rule("ordered", 1, 0), race));
    roster.set(List.of(new NodeState(1, "west", 20_000_000, Status.LIVE, 0)));
    nodeGaps.add(Remark.of(Remark.Kind.LOST_EVENTS, 1, 7_000_000, 20_100_000, "it ran before"));

    assertThat(gaps.take())
        .singleElement()
        .matches(gap -> gap.nodes() == null && gap.rules().equals(List.of("race")))
        .matches(gap -> !gap.from().isAfter(Times.instant(5_000_000)));
  }

  @Test
  void theMonitorThatIsSentThatLossStatesTheSameGapsAndNoLater() throws RuleException {
    InstalledRule race = rule("race", 2, 0, "must not be concurrent with any sends B within 2s");
    List<InstalledRule> rules = List.of(rule("ordered", 1, 0), race);
    var node = new NodeState(1, "west", 20_000_000, Status.LIVE, 0);
    var loss = new Notice.Loss(7_000_000, 20_100_000, Notice.Scope.ALL, Notice.Loss.RAN_UNHEARD);
    nodeGaps.rules(rules);
    roster.set(List.of(node));
    progress.clocks.add(20_100_000, Timing.CLOCK_ERROR_MAX);
    nodeGaps.add(Remark.of(1, loss));
    nodeGaps.stateDeclared(Set.of());

    assertThat(UnheardRun.gaps(node, loss, rules))
        .hasSize(2)
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("to")
        .containsExactlyInAnyOrderElementsOf(gaps.take());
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
}
