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

  @Test
  void onceMemoryHasRunOutAnArenaThatIsHalfFreeIsDueToBeMovedTogether() {
    Arena arena = new Arena(chunksOf(200_000));
    int[] blocks = IntStream.generate(() -> arena.allocate(0)).limit(20_000).toArray();
    IntStream.of(blocks).limit(10_000).forEach(block -> arena.free(block, 0));
    assertThat(arena.isMostlyFree()).isFalse();

    fill(new Arena(arena.memory()));

    assertThat(arena.isMostlyFree()).isTrue();
  }

  @Test
  void anArenaOfSpareMemoryLeavesRoomForTheOthers() {
    Chunks memory = chunksOf(200_000);
    Arena first = new Arena(memory);
    fill(first);
    first.clear();
    first.trim();
    Arena late = new Arena(memory);
    late.takesOnlySpareMemory = true;

    assertThat(fill(late)).isGreaterThan(15_000);
    assertThat(fill(first)).isGreaterThan(1_000);
  }

  private static Chunks chunksOf(long words) {
    AtomicLong left = new AtomicLong(words);
    return new Chunks(longs -> left.addAndGet(-longs) < 0 ? null : LongBuffer.allocate(longs));
  }

  private static long fill(Arena arena) {
    return IntStream.generate(() -> arena.allocate(0)).takeWhile(at -> at != Arena.NONE).count();
  }
}
