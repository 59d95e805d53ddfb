package io.causeline.agent.trace.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityBagTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000, 50_000})
  void itCountsEachOfManyEqualObjectsWhileItGrowsAndShrinks(int distinct) {
    Random random = new Random(1);
    Object[] values = Stream.generate(ArrayList::new).limit(distinct).toArray();
    int[] counts = new int[values.length];
    IdentityBag bag = new IdentityBag();
    for (int round = 0; round < 240_000; round++) {
      if (round == 40_000) {
        assertThat(bag.isSmall()).isFalse();
      }
      // The first is there more often than a leaf has room for.
      int at = random.nextInt(20) == 0 ? 0 : random.nextInt(values.length);
      if (random.nextInt(10) < (round / 40_000 % 2 == 0 ? 3 : 7)) {
        assertThat(bag.remove(values[at])).isEqualTo(counts[at] > 0);
        counts[at] = Math.max(0, counts[at] - 1);
        continue;
      } else if (random.nextBoolean()) {
        bag.add(values[at]);
      } else {
        bag.addWeakly(values[at]);
      }
      counts[at]++;
    }
    for (int at = 0; at < values.length; at++) {
      while (bag.remove(values[at])) {
        counts[at]--;
      }
    }
    assertThat(counts).containsOnly(0);
    assertThat(bag.isSmall()).isTrue();
  }
}
