package io.causeline.monitor.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @ParameterizedTest
  @CsvSource({"5, 12", "5, -12", "4, 12", "3, -12", "3, 2000"})
  void keepsThePaceOfMostClocksWhileEachIsSlewedInTurn(int monitors, int divisor) {
    SplittableRandom random = new SplittableRandom(1);
    long[] clocks = random.longs(monitors, 0, 1_000_000_000).toArray();
    monotonic = clocks[0];
    clock.startAt(LEADER_AHEAD);
    clock.lead(true);
    for (int slewed = monitors - 1; slewed >= 0; slewed--) {
      long began = clock.now();
      for (long passed = 24_000; passed < 36_000_000; passed += 24_000) {
        for (int each = 0; each < monitors; each++) {
          clocks[each] += 24_000 + (each == slewed ? 24_000 / divisor : 0);
        }
        monotonic = clocks[0];
        int peer = 1 + (int) (passed / 24_000 % (monitors - 1));
        long reading = clocks[peer] - random.nextLong(2_000);
        clock.comparePace("m" + peer, reading, monotonic - random.nextLong(2_500, 20_000));

        long limit = slewed == monitors - 1 ? 1 : Math.abs(divisor) == 12 ? 100_000 : 12_000;
        assertThat(Math.abs(clock.now() - began - passed)).isLessThan(limit);
        assertThat(clock.error()).isLessThan(limit);
      }
    }
  }

  @Test
  void peersThatWereFrozenTogetherDoNotSetTheTimeBack() {
    clock.startAt(LEADER_AHEAD + monotonic);
    clock.lead(true);
    for (long behind : new long[] {0, 0, 1_400_000, 1_400_000}) {
      monotonic += 1_500_000;
      clock.comparePace("b", monotonic - behind, monotonic - 100);
      clock.comparePace("c", monotonic - behind, monotonic - 100);
    }

    assertThat(clock.now()).isEqualTo(LEADER_AHEAD + monotonic);
  }

  @Test
  void aNewLeaderSoonDropsTheDoubtThatASlewHasLeft() {
    for (int round = 0; round < 5; round++) {
      monotonic += 100_000;
      clock.measure(LEADER_AHEAD + monotonic + monotonic / 200, 0, monotonic - 100);
    }
    monotonic += 7_000_000;
    clock.lead(true);
    assertThat(clock.error()).isGreaterThan(1_000_000);

    for (int tick = 0; tick < 20; tick++) {
      monotonic += 100_000;
      clock.lead(true);
    }

    assertThat(clock.error()).isLessThan(2);
  }

  private long leaderTime() {
    return LEADER_AHEAD + monotonic - monotonic / 20_000;
  }

  /** The open find skew-1-two. */
  @Test
  @ExpectedToFail(value = "skew-1-two", withExceptions = AssertionError.class)
  void keepsItsPaceWithOnlyTwoClocks() {
    keepsThePaceOfMostClocksWhileEachIsSlewedInTurn(2, 12);
  }
}
