package io.causeline.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class JournalAgeTest {
  private static final long NOON = 1_800_000_000_000L;

  @ParameterizedTest
  @ValueSource(longs = {0, 4_000, 90_000, 600_000, -600_000})
  void aWriteLiesWithinItsBoundsWhetherOrNotItsWriterHadTheReadersWrongClock(long step) {
    for (long writersStep : new long[] {0, step}) {
      for (long written : new long[] {NOON - 8_000, NOON - 86_400_000}) {
        long age = JournalAge.of(written + writersStep, NOON + step, NOON);

        assertThat(JournalAge.writtenSince(NOON * 1_000, age) / 1_000).isLessThan(written);
        assertThat(JournalAge.writtenBy(NOON * 1_000, age) / 1_000)
            .isBetween(written, written + 60_000 + Math.abs(step));
      }
    }
  }

  /** The open find skew-5-writer. */
  @Test
  @ExpectedToFail(value = "skew-5-writer", withExceptions = AssertionError.class)
  void aWriteLiesWithinItsBoundsThoughItsWritersClockWasSlow() {
    long age = JournalAge.of(NOON - 600_000, NOON, NOON);
    assertThat(JournalAge.writtenBy(NOON * 1_000, age) / 1_000).isGreaterThanOrEqualTo(NOON);
  }
}
