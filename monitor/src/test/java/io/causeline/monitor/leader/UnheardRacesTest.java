package io.causeline.monitor.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.RuleSet;
import io.causeline.ledger.SimStore;
import io.causeline.monitor.check.Rulebook;
import io.causeline.monitor.peer.Counters;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnheardRacesTest {
  private static final long SECOND = 1_000_000;
  private static final String RULES =
      """
      rule race {
        when any sends Grant(seat: s)
        must not be concurrent with any sends Cancel(seat: s) within 20s
      }
      rule order {
        when any sends Grant(seat: s)
        must be followed by any sends Confirm(seat: s) within 1h
      }
      """;

  @Test
  void anOutageLeavesRacesUncheckedForAWindowOnEachSide() {
    try (SimStore store = new SimStore(List.of())) {
      store.found(false, 100 * SECOND);
      store.applyRules(
          RULES,
          List.of(new RuleSet.Definition("race", ""), new RuleSet.Definition("order", "")),
          100 * SECOND);
      Rulebook rulebook = new Rulebook(Runnable::run, new Counters());
      rulebook.follow(store.view());
      for (long time = 105; time <= 200; time += 5) {
        store.submit(Pulse.NOTHING, time * SECOND);
      }
      assertThat(UnheardRaces.gaps(store.view(), rulebook.current().rules())).isEmpty();

      store.submit(Pulse.NOTHING, 230 * SECOND);

      List<Gap> gaps = UnheardRaces.gaps(store.view(), rulebook.current().rules());
      assertThat(gaps).flatMap(Gap::rules).containsExactly("race");
      assertThat(gaps.get(0).from())
          .isBetween(Times.instant(179 * SECOND), Times.instant(180 * SECOND));
      assertThat(gaps.get(0).to())
          .isBetween(Times.instant(250 * SECOND), Times.instant(251 * SECOND));
    }
  }
}
