package io.causeline.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagePoolTest {
  @ParameterizedTest
  @ValueSource(longs = {20 << 20, 40 << 20, 75 << 20})
  void aFullPoolHoldsLittleMoreThanItsBudget(long budget) {
    PagePool pool = new StepLog(budget, 0).pool;
    while (pool.bytesInUse() <= budget) {
      pool.take();
    }
    assertThat(pool.slabBytes()).isBetween(budget, budget + budget / 10);
  }
}
