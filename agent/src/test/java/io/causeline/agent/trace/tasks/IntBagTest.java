package io.causeline.agent.trace.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IntBagTest {
  private final IntBag bag = new IntBag();

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000, 50_000})
  void itAgreesWithCountsAsItGrowsAndShrinks(int distinct) {
    Random random = new Random(distinct);
    int[] counts = new int[distinct];
    for (int step = 0; step < 240_000; step++) {
      int value = random.nextInt(distinct);
      boolean growing = step / 40_000 % 2 == 0;
      if (random.nextInt(10) < (growing ? 7 : 2)) {
        bag.add(value);
        counts[value]++;
      } else {
        assertThat(bag.contains(value)).isEqualTo(counts[value] > 0);
        assertThat(bag.remove(value)).isEqualTo(counts[value] > 0);
        counts[value] = Math.max(0, counts[value] - 1);
      }
    }
  }

  @Test
  void aTrimForgetsOnlyTheOldest() {
    IntStream.range(0, 100_000).forEach(bag::add);
    bag.trimTo(50_000);
    assertThat(IntStream.range(0, 40_000).filter(bag::remove)).isEmpty();
    assertThat(IntStream.range(50_000, 100_000).filter(bag::remove).count()).isEqualTo(50_000);
  }
}
