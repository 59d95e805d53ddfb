package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ViewsTest {
  /** An entry with only readers' barriers can close an overload's gaps, and moves no time. */
  @Test
  void theFeedsEndIsShownThoughTheLedgersTimeStandsStill() {
    Views views = new Views(List.of());
    View before = views.current();

    views.onStored(withSequence(before, 5), true);
    assertThat(views.current().sequence()).isEqualTo(5);

    views.onStored(before, true);
    assertThat(views.current().sequence()).isEqualTo(5);
  }

  private static View withSequence(View state, long sequence) {
    return new View(
        state.clusterId(),
        state.rosterTime(),
        state.rules(),
        state.earlierRules(),
        state.webhooks(),
        state.roster(),
        state.nodeByRun(),
        state.checkedThrough(),
        state.openSince(),
        state.reviews(),
        state.overdue(),
        state.counts(),
        state.meters(),
        state.fleetOff(),
        state.nodesOff(),
        sequence,
        state.reports(),
        state.gaps(),
        state.openGaps(),
        state.openLosses(),
        state.cursors(),
        state.members(),
        state.workers(),
        state.storage(),
        state.health());
  }
}
