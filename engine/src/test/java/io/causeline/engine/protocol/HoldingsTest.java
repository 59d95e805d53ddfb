package io.causeline.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import org.junit.jupiter.api.Test;

class HoldingsTest {
  private static final int DAY = 864_000;

  @Test
  void anAnswerDoesNotGrowWithTheSilencesOutsideItsTime() {
    Holdings archive = new Holdings();
    for (int minute = 0; minute < 1_000; minute++) {
      archive.add(IntList.of(minute), minute * 600L, minute * 600L + 69);
      archive.add(IntList.of(), minute * 600L + 70, minute * 600L + 599);
    }
    Holdings searched = new Holdings();
    searched.addAll(archive, 6_000, 6_500);

    byte[] sent = bytesOf(searched);

    assertThat(sent.length).isLessThan(150);
    Holdings read = new Holdings().read(new ByteReader(sent));
    assertThat(read.cover(6_000, 6_500, node -> node != 10)).isTrue();
    assertThat(read.cover(6_000, 6_500, node -> true)).isFalse();
  }

  @Test
  void aDayIsSentInAboutAKilobyte() {
    Holdings archive = new Holdings();
    for (int slice = 0; slice < DAY; slice += 5) {
      archive.add(IntList.of(), slice, slice + 1);
    }

    byte[] sent = bytesOf(archive);

    assertThat(sent.length).isLessThan(1_024);
    Holdings read = new Holdings().read(new ByteReader(sent));
    assertThat(read.cover(DAY - 5, DAY - 4, node -> true)).isTrue();
    assertThat(read.hasAny(DAY - 3, DAY)).isFalse();
  }

  private static byte[] bytesOf(Holdings holdings) {
    ByteWriter out = new ByteWriter();
    holdings.write(out);
    return out.toArray();
  }
}
