package io.causeline.engine.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.MAP;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows are held against a plain map. */
class RowsTest {
  private final Row row = new Row();
  private final Map<Long, long[]> expected = new HashMap<>();
  private final Random random = new Random(1);

  private boolean store(Rows rows, long key, int length, long dueAt) {
    long[] words = random.longs(length).toArray();
    rows.load(key, row);
    row.words = Arrays.copyOf(words, length + 256);
    row.length = length;
    boolean stored = rows.store(row, true, dueAt);
    if (stored && length > 0) {
      expected.put(key, words);
    } else {
      expected.remove(key);
    }
    return stored;
  }

  private void changeAtRandom(Rows rows) {
    for (int change = 0; change < 300; change++) {
      store(rows, random.nextInt(200), Math.max(0, random.nextInt(160) - 40), Rows.NEVER);
    }
  }

  private void assertHoldsWhatWasStored(Rows rows) {
    assertThat(LongStream.of(rows.keys()).boxed())
        .containsExactlyInAnyOrderElementsOf(expected.keySet());
    expected.forEach(
        (key, words) -> {
          rows.load(key, row);
          assertThat(Arrays.copyOf(row.words, row.length)).isEqualTo(words);
        });
  }

  @Test
  void aWholeCheckpointAndItsChangesRestoreEveryRow() {
    Rows rows = new Rows(new Arena(new Chunks(LongBuffer::allocate)));
    Rows restored = new Rows(new Arena(new Chunks(LongBuffer::allocate)));
    for (int checkpoint = 0; checkpoint < 20; checkpoint++) {
      changeAtRandom(rows);
      // A copy for late checking must take no change away from the next checkpoint.
      rows.write(new ByteWriter(), true, false, written -> {});
      ByteWriter out = new ByteWriter();
      rows.write(out, checkpoint == 0, true, written -> {});

      var lost = new Long2ObjectOpenHashMap<long[]>();
      restored.read(new ByteReader(out.toArray()), row, unchanged -> {}, lost);
      assertThat(lost.keySet().toLongArray()).isEmpty();
      assertHoldsWhatWasStored(restored);
    }
  }

  @Test
  void compactingDropsTheTimersOfRowsThatAreGone() {
    Rows rows = new Rows(new Arena(new Chunks(LongBuffer::allocate)));
    LongStream.range(0, 50_000).forEach(key -> store(rows, key, 1, 3_600_000_000L));
    LongStream.range(1, 50_000).forEach(key -> store(rows, key, 0, Rows.NEVER));
    rows.compact(row);

    assertThat(rows).extracting("due.keysByTick", MAP).values().containsExactly(LongList.of(0));
    rows.moveTo(36_000);
    assertThat((Object) rows.pollDue(row)).isEqualTo(LongList.of(0));
  }

  @Test
  void aRowWithNoRoomIsDroppedWholeAndCompactingKeepsTheRest() {
    AtomicLong used = new AtomicLong();
    Rows rows =
        new Rows(
            new Arena(
                new Chunks(
                    longs -> used.addAndGet(longs) > 5_000 ? null : LongBuffer.allocate(longs))));
    for (int round = 0; round < 20; round++) {
      changeAtRandom(rows);
      rows.compact(row);
      assertHoldsWhatWasStored(rows);
    }
    LongStream.range(200, 1_000).forEach(key -> store(rows, key, 1, Rows.NEVER));
    List.copyOf(expected.keySet()).forEach(key -> store(rows, key, 0, Rows.NEVER));
    assertThat(store(rows, 1, 500, Rows.NEVER)).isFalse();

    rows.compact(row);

    assertThat(store(rows, 1, 500, Rows.NEVER)).isTrue();
  }

  @Test
  void aNearTimerIsKeptOnlyIfThatIsAskedFor() {
    Rows rows = new Rows(new Arena(new Chunks(LongBuffer::allocate)));
    rows.moveTo(1);
    LongStream.of(1, 2, 3).forEach(key -> store(rows, key, 1, Slices.firstMicro(5)));
    store(rows, 1, 1, Rows.NEVER);
    store(rows, 2, 1, Rows.AS_BEFORE);
    store(rows, 3, 1, Slices.firstMicro(9));

    rows.moveTo(5);
    assertThat((Object) rows.pollDue(row)).isEqualTo(LongArrayList.of(2));
    rows.moveTo(9);
    assertThat((Object) rows.pollDue(row)).isEqualTo(LongArrayList.of(3));
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 11, 1_000, 1_007})
  void aRowThatExpiresGoesWithNoVisitAndNeverEarly(long slice) {
    Rows rows = new Rows(new Arena(new Chunks(LongBuffer::allocate)));
    rows.moveTo(1);
    for (long key = 1; key <= 2; key++) {
      store(rows, key, 3, Slices.firstMicro(slice / 2));
      rows.load(key, row);
      rows.storeUntil(row, Slices.firstMicro(slice));
    }
    store(rows, 2, 3, Rows.AS_BEFORE);

    LongArrayList visited = new LongArrayList();
    for (long now = 2; now < slice + 16; now++) {
      rows.moveTo(now);
      for (LongArrayList due = rows.pollDue(row); due != null; due = rows.pollDue(row)) {
        visited.addAll(due);
      }
      assertThat(now >= slice || rows.size() == 2).isTrue();
    }
    assertThat(rows.keys()).containsExactly(2);
    assertThat(visited.toLongArray()).containsExactly(2);
  }

  @ParameterizedTest(name = "from slice {0}")
  @ValueSource(longs = {1, (1L << 31) - 100, (1L << 34) - 100})
  void noTimerGoesOffLate(long first) {
    Rows rows = new Rows(new Arena(new Chunks(LongBuffer::allocate)));
    rows.moveTo(first);
    Set<Long> woken = new HashSet<>();
    for (long key = 1; key <= 300; key++) {
      store(rows, key, 1, Slices.firstMicro(first + 1_000));
      store(rows, key, 20, Slices.firstMicro(first + key));
    }
    for (long ahead = 1; ahead <= 300; ahead++) {
      rows.moveTo(first + ahead);
      for (LongArrayList due = rows.pollDue(row); due != null; due = rows.pollDue(row)) {
        for (long key : due.longStream().filter(rows::isDue).toArray()) {
          // A timer that is far off may go off early, and is then set again.
          store(rows, key, 20, key > ahead ? Slices.firstMicro(first + key) : Rows.NEVER);
          woken.add(key > ahead ? 0 : key);
        }
      }
      // The lowest bits of one slice stand for no timer, so its keys wake in the next.
      assertThat(woken).contains((int) (first + ahead) == 0 ? ahead - 1 : ahead);
    }
  }
}
