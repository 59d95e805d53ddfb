package io.causeline.engine.state;

import static io.causeline.wire.RecordKind.START;
import static io.causeline.wire.RecordKind.STOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResidencesTest {
  private static final long ENTITY = 7;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final long SKEW = 10_000;
  private static final long FIRST_SLICE = Slices.of(1_800_000_000_000_000L);

  private final LongArrayList edges = new LongArrayList();
  private Residences residences = new Residences();
  private long slice = FIRST_SLICE;
  private long records;
  private long eastEndedAt = Long.MAX_VALUE;

  private static long at(long millis) {
    return Slices.firstMicro(FIRST_SLICE) + 1_000 * millis;
  }

  private void record(int node, RecordKind kind, long millis) {
    edges.add(ENTITY);
    edges.add(Stamp.record(node, records++));
    edges.add(Stamp.tick(at(millis), kind.ordinal()));
  }

  private void endSlice() {
    residences.add(
        edges.toLongArray(),
        edges.size(),
        Slices.lastMicro(slice++),
        SKEW,
        (node, other) -> SKEW,
        node -> node == EAST ? eastEndedAt : Long.MAX_VALUE);
    edges.clear();
  }

  @Test
  void aRestartWhoseClockIsBelowItsStopStillLives() {
    record(EAST, START, 10);
    record(EAST, STOP, 55);
    record(EAST, START, 50);
    endSlice();
    assertThat(residences.hasLivedSince(ENTITY, Stamp.record(EAST, 2))).isTrue();
    assertThat(residences.hasLivedSince(ENTITY, Stamp.record(EAST, 1))).isFalse();

    record(WEST, START, 150);
    endSlice();
    assertThat(residences.hasOverlapped(ENTITY)).isTrue();
  }

  @Test
  void aShortRestartDoesNotHideAStopThatWasPushedAhead() {
    record(EAST, START, 10);
    record(EAST, STOP, 108);
    endSlice();
    record(EAST, START, 101);
    record(EAST, STOP, 102);
    record(WEST, START, 105);
    endSlice();

    assertThat(residences.hasOverlapped(ENTITY)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"50, 59, true", "50, 61, false", "95, 104, true", "95, 106, false"})
  void aMoveWithinTheClocksErrorMayBeAnOverlap(long stop, long start, boolean overlaps) {
    record(EAST, START, 10);
    record(EAST, STOP, stop);
    if (start >= 100) {
      endSlice();
      ByteWriter checkpoint = new ByteWriter();
      residences.write(checkpoint, true, true);
      residences = new Residences();
      residences.read(new ByteReader(checkpoint.toArray()));
    }
    record(WEST, START, start);
    endSlice();

    assertThat(residences.hasOverlapped(ENTITY)).isEqualTo(overlaps);
  }

  @ParameterizedTest
  @CsvSource({"59, true", "61, false"})
  void soMayAStartJustAfterItsNodesEnd(long start, boolean overlaps) {
    eastEndedAt = at(50);
    record(EAST, START, 10);
    record(WEST, START, start);
    endSlice();

    assertThat(residences.hasOverlapped(ENTITY)).isEqualTo(overlaps);
  }
}
