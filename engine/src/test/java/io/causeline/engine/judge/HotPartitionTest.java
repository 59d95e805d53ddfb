package io.causeline.engine.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.causeline.engine.judge.budget.HotPartition;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HotPartitionTest {
  private static final long SECOND = 1_000_000;

  private final HotPartition hot = new HotPartition();
  private long now;

  @Test
  void evenWorkHasNone() {
    assertThat(afterASecond(100, 0)).isZero();
  }

  @Test
  void oneThatTakesMostOfTheTimeStaysWhileItsReportsAreInTime() {
    afterASecond(800, 0);

    assertThat(afterASecond(800, 6)).isCloseTo(0.8, within(0.01));
  }

  @Test
  void itMayMoveOnceItHasFallenFarBehindHere() {
    afterASecond(800, 0);

    assertThat(afterASecond(800, 9)).isZero();
  }

  @Test
  void butNotIfItCameLate() {
    afterASecond(800, 0);
    hot.review(now, Map.of(1, 0L, 2, 0L));

    assertThat(afterASecond(800, 9)).isGreaterThan(0.5);
  }

  /** The other two partitions take 100 ms each, and are in time. */
  private double afterASecond(long millis, long lagSeconds) {
    hot.spend(7, 1_000 * millis);
    hot.spend(1, 100_000);
    hot.spend(2, 100_000);
    now += SECOND;
    return hot.review(now, Map.of(7, lagSeconds * SECOND, 1, 0L, 2, 0L));
  }
}
