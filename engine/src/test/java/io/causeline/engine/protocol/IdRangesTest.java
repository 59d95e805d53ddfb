package io.causeline.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdRangesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 63, 64, 65, 5_000})
  void holdsAllItsIdsInLittleRoom(int count) {
    var ids = LongArrayList.toList(new Random(count).longs(count, 1, 100_000));
    IdRanges ranges = IdRanges.of(ids);
    var out = new ByteWriter();
    ranges.write(out);

    assertThat(ids.longStream()).allMatch(ranges::mayHave);
    assertThat(out.size()).isLessThan(1_100);
  }

  @Test
  void leavesOutWhatLiesBetweenARunAndAStray() {
    var ids = LongArrayList.toList(new Random(1).longs(5_000, 100, 9_000));
    ids.add(20_000);
    IdRanges ranges = IdRanges.of(ids);

    assertThat(LongArrayList.of(99, 9_000, 19_999, 20_001).longStream()).noneMatch(ranges::mayHave);
  }
}
