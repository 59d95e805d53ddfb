package io.causeline.engine.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.log.StepLog;
import io.causeline.engine.loss.FleetGaps.NewRules;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FleetGapsTest {
  private final StepLog log = new StepLog(1 << 20, 60_000_000);
  private final FleetGaps gaps = new FleetGaps(log, new Coverage());

  @Test
  void aGapThatWasStatedAheadTakesInARuleInstalledMeanwhile() {
    var old = new NewRules(0, List.of("old"));
    gaps.rules(Map.of(1, old));
    gaps.silence(log.node(1), 1_000_000, 0, 9_000_000);
    gaps.take();

    gaps.rules(Map.of(1, old, 2, new NewRules(8_200_000, List.of("new"))));
    gaps.silence(log.node(1), 1_000_000, 0, 8_700_000);

    assertThat(gaps.take()).singleElement().matches(gap -> gap.rules().contains("new"));
  }
}
