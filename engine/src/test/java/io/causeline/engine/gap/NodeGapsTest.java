package io.causeline.engine.gap;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.order.Roster;
import io.causeline.engine.protocol.Remark;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeGapsTest {
  private final Progress progress = new Progress();
  private final Gaps gaps = new Gaps(progress);
  private final NodeGaps nodeGaps = new NodeGaps(gaps, progress, new Roster(), new Incidents());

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

  private static InstalledRule rule(String name, int serial, long at) throws RuleException {
    String text = "rule " + name + " { when any sends A must be caused by any sends B }";
    return new InstalledRule(
        RuleCompiler.compile("test.rules", text).rules().get(0), serial, serial, at);
  }
}
