package io.causeline.agent.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityTableTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 20, 1000})
  void itHasEachOfManyEqualKeysLatestValue(int distinct) {
    Random random = new Random(1);
    Object[] keys = Stream.generate(ArrayList::new).limit(distinct).toArray();
    IdentityTable<Integer> table = new IdentityTable<>();
    IdentityHashMap<Object, Integer> expected = new IdentityHashMap<>();
    for (int round = 0; round < 30_000; round++) {
      Object key = keys[random.nextInt(distinct)];
      if (random.nextBoolean()) {
        assertThat(table.get(key)).isEqualTo(expected.get(key));
        continue;
      }
      boolean removes = random.nextInt(3) == 0;
      assertThat(table.update(key, old -> removes ? null : old == null ? 1 : old + 1))
          .isEqualTo(
              expected.compute(key, (same, old) -> removes ? null : old == null ? 1 : old + 1));
      assertThat(table.isEmpty()).isEqualTo(expected.isEmpty());
    }
  }
}
