package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElapsedTimeTest {
  private static final long HOUR = 3_600_000_000L;

  private long monotonic = HOUR;
  private long wall = 500_000 * HOUR;
  private long uptime = 3 * HOUR;
  private final ElapsedTime time = new ElapsedTime(() -> monotonic, () -> wall, () -> uptime);

  @Test
  void eachSuspendCountsOnce() {
    for (int suspends = 1; suspends <= 2; suspends++) {
      monotonic += 5;
      wall += HOUR + 5;
      uptime += HOUR + 5;

      assertThat(time.now()).isEqualTo(time.now()).isEqualTo(monotonic + suspends * HOUR);
    }
  }

  @Test
  void aStepOfTheWallClockDoesNot() {
    for (long step : new long[] {HOUR, -3 * HOUR, 2 * HOUR}) {
      wall += step;
      uptime += 10_000;

      assertThat(time.now()).isEqualTo(monotonic);
    }
  }
}
