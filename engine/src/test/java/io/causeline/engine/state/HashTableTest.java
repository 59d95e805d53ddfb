package io.causeline.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashTableTest {
  @ParameterizedTest
  @ValueSource(ints = {20, 3_000})
  void behavesAsAPlainMap(int keys) {
    var random = new Random(keys);
    var table = new HashTable();
    Map<Long, Long> expected = new HashMap<>();
    for (int step = 1; step <= 20_000; step++) {
      long key = random.nextInt(keys) - 5L;
      assertThat(table.get(key)).isEqualTo(expected.getOrDefault(key, 0L));
      if (random.nextBoolean()) {
        long value = random.nextLong() | 1;
        assertThat(table.put(key, value)).isEqualTo(expected.getOrDefault(key, 0L));
        expected.put(key, value);
      } else {
        table.remove(key);
        expected.remove(key);
      }
      if (step % 1_000 == 0) {
        table.trim();
        assertThat(table.size()).isEqualTo(expected.size());
        assertThat(table.values())
            .isEqualTo(
                LongStream.of(table.keys()).map(it -> expected.getOrDefault(it, 0L)).toArray());
      }
    }
  }
}
