package io.causeline.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.LongBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArenaTest {
  @Test
  void eachLengthGetsTheSmallestSizeThatHoldsIt() {
    for (int words = 1; words <= Arena.WORDS_MAX; words += 1 + words / 1_000) {
      int size = Arena.sizeFor(words);
      assertThat(Arena.words(size)).isGreaterThanOrEqualTo(words);
      assertThat(size == 0 || Arena.words(size - 1) < words).isTrue();
    }
  }

  @Test
  void aFullArenaSplitsAFreeBlockAndThenRefuses() {
    AtomicLong chunks = new AtomicLong();
    Arena arena =
        new Arena(
            new Chunks(longs -> chunks.getAndIncrement() == 0 ? LongBuffer.allocate(longs) : null));
    int large = arena.allocate(Arena.sizeFor(64));
    while (arena.allocate(0) != Arena.NONE) {
      assertThat(arena.bytesHeld()).isLessThan(1 << 20);
    }
    arena.free(large, Arena.sizeFor(64));

    int[] small = IntStream.generate(() -> arena.allocate(0)).limit(8).toArray();

    assertThat(small)
        .containsExactlyInAnyOrder(IntStream.range(0, 8).map(at -> large + 8 * at).toArray());
    assertThat(arena.allocate(0)).isEqualTo(Arena.NONE);
  }
}
