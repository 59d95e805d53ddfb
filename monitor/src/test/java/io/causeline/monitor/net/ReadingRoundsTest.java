package io.causeline.monitor.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadingRoundsTest {
  private static final long MILLI = 1_000_000;

  private final ReadingRounds rounds = new ReadingRounds(0);

  @Test
  void threadsSleepOnlyWhenAllowedAndNotJustAfterAConnection() {
    assertThat(millisAsleep(0, 2_000)).isZero();
    rounds.allow(true);
    assertThat(millisAsleep(0, 2_000)).isEqualTo(1_500);
    rounds.connected(2_000 * MILLI);
    assertThat(millisAsleep(2_000, 2_500)).isZero();
  }

  @ParameterizedTest(name = "of pings {0} ms apart, one in each {1} ms")
  @CsvSource({"100, 400", "250, 1250"})
  void somePingsAreAnsweredAtOnceWhateverTheirPhase(int every, int waitMax) {
    rounds.allow(true);
    for (int phase = 0; phase < every; phase++) {
      long promptAt = phase;
      for (long at = phase; at < 10_000; at += every) {
        assertThat(at - promptAt).isLessThanOrEqualTo(waitMax);
        promptAt = rounds.sleepNanos(at * MILLI) == 0 ? at : promptAt;
      }
    }
  }

  private long millisAsleep(long from, long to) {
    return LongStream.range(from, to).filter(at -> rounds.sleepNanos(at * MILLI) > 0).count();
  }
}
