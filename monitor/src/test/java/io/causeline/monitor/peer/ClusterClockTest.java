package io.causeline.monitor.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long LEADER_AHEAD = 1_800_000_000_000_000L;

  private long monotonic = 5_000_000;
  private final ClusterClock clock = new ClusterClock(() -> monotonic);

  @Test
  void staysWithinItsErrorOfADriftingLeaderAndNeverFalls() {
    SplittableRandom random = new SplittableRandom(1);
    long before = 0;
    for (int round = 0; round < 2_000; round++) {
      long out = random.nextLong(50, 20_000);
      long back = random.nextLong(50, 20_000);
      monotonic += 100_000 + out;
      long reading = leaderTime();
      monotonic += back;
      clock.measure(reading, 0, monotonic - out - back);

      assertThat(Math.abs(clock.now() - leaderTime())).isLessThanOrEqualTo(clock.error() + 1);
      assertThat(clock.now()).isGreaterThanOrEqualTo(before);
      before = clock.now();
    }
    assertThat(clock.error()).isLessThan(2_000);
  }

  @Test
  void aSlowChoiceOfTheStartingTimeDoesNotLeaveTheClockBehind() {
    clock.startFrom(
        () -> LEADER_AHEAD + monotonic,
        reading -> {
          monotonic += 65_000;
          return OptionalLong.of(reading);
        });

    assertThat(clock.now()).isEqualTo(LEADER_AHEAD + monotonic);
  }

  @Test
  void aNewLeaderCarriesOnAndBecomesTheStandard() {
    clock.measure(LEADER_AHEAD, 0, monotonic - 1_000);
    long before = clock.now();

    clock.lead(true);
    monotonic += 2_000_000;

    assertThat(clock.now()).isEqualTo(before + 2_000_000);
    assertThat(clock.error()).isZero();
  }

  @Test
  void staysWithinItsErrorOnceItHasSeenAFastSlew() {
    for (int round = 0; round < 300; round++) {
      monotonic += 100_000;
      long leader = LEADER_AHEAD + monotonic + monotonic / 12;
      if (round >= 2) {
        assertThat(Math.abs(clock.now() - leader)).isLessThanOrEqualTo(clock.error());
      }
      clock.measure(leader, 0, monotonic - 100);
    }
  }

  @Test
  void aPauseBeforeAReadingIsTakenInIsNoSlew() {
    for (long pause : new long[] {0, 5_000, 0}) {
      long asked = monotonic;
      long reading = leaderTime();
      monotonic += 100 + pause;
      clock.measure(reading, 0, asked);
      monotonic += 100_000;
    }

    assertThat(clock.error()).isLessThan(100);
  }

  private long leaderTime() {
    return LEADER_AHEAD + monotonic - monotonic / 20_000;
  }
}
