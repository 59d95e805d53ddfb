package io.causeline.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlicesTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 18_000_000_000L})
  void slicesMeetWithNoTimeBetweenThem(long slice) {
    long first = Slices.firstMicro(slice);
    long last = Slices.lastMicro(slice);

    assertThat(last - first + 1).isEqualTo(100_000);
    assertThat(LongStream.of(first - 1, first, last, last + 1).map(Slices::of).toArray())
        .containsExactly(slice - 1, slice, slice, slice + 1);
    assertThat(LongStream.of(first, last - 1, last, last + 1).map(Slices::endedBy).toArray())
        .containsExactly(slice - 1, slice - 1, slice, slice);
  }
}
