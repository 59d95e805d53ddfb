package io.causeline.engine.gap;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Silences;
import io.causeline.engine.protocol.StatedErrors;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.wire.LossCause;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GapBookTest {
  /** The slice itself is under the gap of its skip, but the time before it is not. */
  @Test
  void aLossThatReachesBackFromASliceWhichIsOnlyReadLateGetsItsGap() throws RuleException {
    String text = "rule r { when any sends A must be caused by any sends B }";
    Rule rule = RuleCompiler.compile("test.rules", text).rules().get(0);
    Plan plan = new Plan();
    plan.install(new RuleEdition(1, List.of(new InstalledRule(rule, 1, 1, 0)), List.of()));
    GapBook book = new GapBook(plan, new NodesById());
    book.rulesChanged();
    book.add(outline(200, List.of()));
    Announcement loss =
        Announcement.of(
            Announcement.Kind.LOST_EVENTS, 1, 2_000_000, 10_000_005, LossCause.RAN_UNHEARD);

    book.addLate(outline(100, List.of(loss)));

    assertThat(book.take(Set.of(), 20_000_000))
        .singleElement()
        .extracting(Gap::from, Gap::to)
        .containsExactly(Times.instant(loss.from()), Times.instant(loss.to()));
  }

  private static Outline outline(long slice, List<Announcement> announcements) {
    var extent = new Extent(slice, slice, IntList.of(), 0, 0, new long[0]);
    return new Outline(
        extent,
        1,
        Silences.NONE,
        StatedErrors.NONE,
        Long.MAX_VALUE,
        announcements,
        new long[0],
        new long[0],
        new long[0],
        new long[0],
        List.of(),
        false);
  }
}
