package io.causeline.agent.trace.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdentityBagTest {
  @Test
  void itCountsEachOfManyEqualObjectsWhileItGrowsAndShrinks() {
    Random random = new Random(1);
    Object[] values = Stream.generate(ArrayList::new).limit(5_000).toArray();
    int[] counts = new int[values.length];
    IdentityBag bag = new IdentityBag();
    for (int round = 0; round < 100_000; round++) {
      // The first is there more often than a leaf has room for.
      int at = random.nextInt(20) == 0 ? 0 : random.nextInt(values.length);
      if (random.nextInt(10) < (round < 50_000 ? 3 : 7)) {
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
    assertThat(bag.isSmall()).isFalse();
    for (int at = 0; at < values.length; at++) {
      while (bag.remove(values[at])) {
        counts[at]--;
      }
    }
    assertThat(counts).containsOnly(0);
    assertThat(bag.isSmall()).isTrue();
  }
}
