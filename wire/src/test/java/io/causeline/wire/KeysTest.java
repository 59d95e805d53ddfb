package io.causeline.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stored gaps name partitions, so these numbers are those of release 0.1.0. */
class KeysTest {
  @Test
  void codesAndPartitionsNeverChange() {
    assertThat(
            Stream.of(0L, -1L, 4711L, "", "T-9", "Zürich", true, new BigDecimal("1.5"))
                .map(Keys::code)
                .map(Long::toHexString))
        .containsExactly(
            "e220a8397b1dcdaf",
            "e4d971771b652c20",
            "85c7b09031f6eddb",
            "5692161d100b05e5",
            "a8fa0d5fa3060685",
            "a21d63a6791f0507",
            "d250eadddfae8bc4",
            "b4a0cce1e608258f");
    assertThat(
            List.of(
                Keys.partition("paid", List.of()),
                Keys.partition("paid", List.of(4711L)),
                Keys.partition("paid", List.of(4711L, "T-9"))))
        .containsExactly(21, 21, 23);
  }

  @Test
  void numbersInSequenceFillThePartitionsEvenly() {
    int[] counts = new int[Keys.PARTITIONS];
    LongStream.range(0, 1_000L * Keys.PARTITIONS)
        .forEach(id -> counts[Keys.partition("paid", List.of(id))]++);

    assertThat(IntStream.of(counts).boxed()).allMatch(count -> count > 850 && count < 1_150);
  }
}
