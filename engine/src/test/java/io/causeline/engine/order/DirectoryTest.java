package io.causeline.engine.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.protocol.Extent;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryTest {
  private final Directory directory = new Directory();

  /** A slice with node 1's records from {@code first} on. */
  private void add(
      long slice, boolean whole, long first, int count, long latest, long latestEarlier) {
    long[] runs = {Stamp.record(1, first), count};
    directory.add(
        new Extent(slice, slice, whole ? IntList.of() : IntList.of(1), latest, latestEarlier, runs),
        "m" + slice);
  }

  private void add(long slice, long first, int count) {
    add(slice, true, first, count, Slices.lastMicro(slice), Slices.firstMicro(slice) - 1);
  }

  private void addEmpty(long first, long last, boolean whole) {
    directory.add(
        new Extent(first, last, whole ? IntList.of() : IntList.of(1), 0, 0, new long[0]), "m");
  }

  private long sliceOf(long seq) {
    return directory.sliceOf(Stamp.record(1, seq));
  }

  @Test
  void itFindsEachRecordsSliceInWhateverOrderTheSlicesCame() {
    add(12, 20, 5);
    add(10, 5, 5);
    add(11, 10, 5);
    add(10, 5, 5);

    assertThat(LongStream.of(4, 5, 9, 10, 14, 15, 19, 20, 24, 25).map(this::sliceOf).toArray())
        .containsExactly(0, 10, 10, 11, 11, 0, 0, 12, 12, 0);
    assertThat(directory.sliceOf(Stamp.record(2, 5))).isZero();
    assertThat(directory.linkerOf(11)).isEqualTo("m11");
  }

  @Test
  void aCoverTellsSlicesWithRecordsFromEmptyAndUnknownOnes() {
    add(10, 0, 5);
    addEmpty(11, 20, true);
    add(23, 5, 5);

    Directory.Cover cover = directory.cover(10, 23, 0, any -> true);

    assertThat(cover.slices().toLongArray()).containsExactly(10, 23);
    assertThat(cover.unknown().toLongArray()).containsExactly(21, 22);
    assertThat(cover.whole()).isTrue();
    assertThat(directory.cover(10, 23, Slices.firstMicro(11), any -> true).slices().toLongArray())
        .containsExactly(23);
  }

  @Test
  void aSliceThatLackedPiecesIsMendedAndNeverSpoiledAgain() {
    addEmpty(10, 10, false);
    assertThat(directory.cover(10, 10, 0, any -> true).whole()).isFalse();

    add(10, 0, 5);
    addEmpty(10, 10, false);

    assertThat(directory.cover(10, 10, 0, any -> true).whole()).isTrue();
    assertThat(directory.cover(10, 10, 0, any -> true).slices().toLongArray()).containsExactly(10);
  }

  @Test
  void aRecordThatIsLaterThanItsSliceIsStillReached() {
    long late = Slices.firstMicro(12) + 5;
    add(10, true, 0, 5, late, 0);
    add(11, true, 5, 5, Slices.lastMicro(11), late);
    add(12, true, 10, 5, Slices.lastMicro(12), late);

    assertThat(directory.firstReaching(late, 0)).isEqualTo(10);
    assertThat(directory.firstReaching(late + 1, 0)).isEqualTo(12);
  }

  @Test
  void aRecordThatHasBeenDroppedIsKnownToBeOldButOneInAHoleIsNot() {
    add(10, 0, 5);
    add(100, 5, 5);
    add(102, 15, 5);
    directory.dropBefore(90);

    assertThat(sliceOf(0)).isZero();
    assertThat(directory.knows(10)).isFalse();
    assertThat(directory.latestOfUnknown(Stamp.record(1, 0))).isLessThan(Slices.firstMicro(100));
    assertThat(directory.latestOfUnknown(Stamp.record(1, 12))).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aRunThatIsReadAgainIsWholeThoughALackingRunReachesPastIt() {
    addEmpty(10, 19, false);
    addEmpty(20, 40, false);
    addEmpty(10, 30, true);

    assertThat(directory.cover(10, 30, 0, any -> true).whole()).isTrue();
    assertThat(directory.cover(31, 40, 0, any -> true).whole()).isFalse();
    assertThat(directory.knows(40)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsWholeThoughLackingRunsBeginAtEachOfItsSlices(boolean theyComeLast) {
    if (theyComeLast) {
      addEmpty(50, 52, true);
    }
    LongStream.rangeClosed(49, 54).forEach(first -> addEmpty(first, 54, false));
    if (!theyComeLast) {
      addEmpty(50, 52, true);
    }

    assertThat(directory.cover(50, 52, 0, any -> true).whole()).isTrue();
    assertThat(directory.cover(53, 54, 0, any -> true).whole()).isFalse();
  }
}
