package io.causeline.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.Timing;
import io.causeline.wire.Slices;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A monitor skips only when it is late and will not catch up. */
class LatenessTest {
  private static final long START = 1_000_000_000;
  private static final long TURN = 100_000;

  /** A skip keeps a third of the lag that is allowed, and goes on from a multiple of 2 s. */
  private static final long KEPT_MAX = Timing.OVERLOADED / 3 + 2 * Timing.RETRY;

  private final Lateness lateness = new Lateness();
  private long present = START;
  private long frontier = START;
  private long wentOnFrom;

  /**
   * Checks at some share of the run's pace for a minute. Returns the lag at its first skip, or 0.
   */
  private long lagAtSkip(double pace) {
    for (int turn = 0; turn < 600; turn++) {
      present += TURN;
      frontier = Math.min(present, frontier + (long) (pace * TURN));
      long slice = lateness.review(present, frontier, frontier);
      if (slice != 0) {
        assertThat(Slices.firstMicro(slice)).isBetween(present - KEPT_MAX, present);
        wentOnFrom = Slices.firstMicro(slice);
        return present - frontier;
      }
    }
    return 0;
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 0.8})
  void oneThatFallsBehindSkipsBeforeThePromiseIsBroken(double pace) {
    assertThat(lagAtSkip(1)).isZero();
    assertThat(lagAtSkip(pace)).isBetween(Timing.OVERLOADED, Timing.OVERDUE);
    assertThat(wentOnFrom).isGreaterThanOrEqualTo(present - 2 * Timing.RETRY);
  }

  @ParameterizedTest
  @CsvSource({"5, 1, true", "3, 1, false", "20, 9, false"})
  void itFollowsARecentSkipIfItIsLateToo(int lag, int age, boolean follows) {
    long slice = Slices.of(present - age * Timing.RETRY);

    assertThat(lateness.follow(present, present - lag * Timing.RETRY, slice))
        .isEqualTo(follows ? slice : 0);
  }

  @Test
  void oneThatIsSteadilyALittleLateDoesNotSkip() {
    frontier -= Timing.NODE_SILENT;

    assertThat(lagAtSkip(1)).isZero();
  }

  @Test
  void aLongOutageThatIsNotCaughtUpIsSoonPutAsideUpToItsEnd() {
    assertThat(lagAtSkip(1)).isZero();
    present += 3 * Timing.PROMISE;
    long end = present + TURN;

    long slice = 0;
    while (slice == 0) {
      present += TURN;
      frontier += TURN * 11 / 10;
      slice = lateness.review(present, frontier, frontier);
    }

    assertThat(slice).isBetween(Slices.of(present - KEPT_MAX), Slices.of(end));
    assertThat(present - end).isLessThan(Timing.NODE_SILENT);
  }

  @ParameterizedTest
  @CsvSource({"30, 5, false", "10, 1.1, true"})
  void afterAnOutageItSkipsOnlyIfItGainsTooSlowly(int seconds, double pace, boolean skips) {
    assertThat(lagAtSkip(1)).isZero();
    present += seconds * 1_000_000L;

    assertThat(lagAtSkip(pace) != 0).isEqualTo(skips);
  }

  @ParameterizedTest
  @CsvSource({"2.1, false", "1.5, true"})
  void aTakeoversReplayHasTheSameDeadline(double pace, boolean skips) {
    frontier -= 2 * Timing.OVERLOADED;
    long deadline = present + TURN + Timing.OVERLOADED;

    assertThat(lagAtSkip(pace) != 0).isEqualTo(skips);
    assertThat(!skips || present <= deadline).isTrue();
  }
}
