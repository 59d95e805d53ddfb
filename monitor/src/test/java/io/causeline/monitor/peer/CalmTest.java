package io.causeline.monitor.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.Member;
import io.causeline.ledger.store.SimStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CalmTest {
  private static final long BORN = 1_000_000_000;
  private static final MonitorState FIT = standing(true, 10);

  @Test
  void itTakesManyNodesAndEveryMonitorWorkingInTimeWithTimeToSpare() {
    var members = List.of(new Member("a", "", "a", "", ""), new Member("b", "", "b", "", ""));
    try (var store = new SimStore(members)) {
      store.found(false, BORN);
      store.assign(List.of("a", "b"), BORN);
      for (int node = 0; node < Calm.NODES_MIN; node++) {
        assertThat(Calm.holds(store.view(), List.of(FIT, FIT), BORN)).isFalse();
        store.registerNode("run" + node, "shop" + node, 0, BORN, BORN);
      }
      assertThat(Calm.holds(store.view(), List.of(FIT, FIT), BORN)).isTrue();

      assertThat(Calm.holds(store.view(), List.of(FIT), BORN)).isFalse();
      assertThat(Calm.holds(store.view(), List.of(FIT, standing(false, 10)), BORN)).isFalse();
      assertThat(Calm.holds(store.view(), List.of(FIT, standing(true, 50)), BORN)).isFalse();
      assertThat(Calm.holds(store.view(), List.of(FIT, FIT), BORN + 2 * Timing.RETRY)).isFalse();
      store.assign(List.of("a"), BORN);
      assertThat(Calm.holds(store.view(), List.of(FIT, FIT), BORN)).isFalse();
      long late = BORN + Timing.GIVING_WAY;
      store.assign(List.of("a", "b"), late);
      assertThat(Calm.holds(store.view(), List.of(FIT, FIT), late)).isFalse();
    }
  }

  @Test
  void turnsComeJustAfterTheSocketsRoundsAndOneThatWasEarlyIsNotRepeated() {
    assertThat(
            IntStream.of(0, 14_500, 15_000, 36_000)
                .mapToLong(at -> at + Calm.microsUntilRead(1, BORN + at)))
        .containsExactly(15_000L, 35_000L, 35_000L, 55_000L);
    assertThat(Calm.microsUntilRead(2, BORN + 15_000)).isEqualTo(40_000);
  }

  private static MonitorState standing(boolean able, int loadPercent) {
    return new MonitorState(
        true,
        able,
        false,
        true,
        Load.of(loadPercent),
        Share.FULL,
        List.of(),
        MonitorState.Judging.NONE,
        List.of());
  }
}
