package io.causeline.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.Slices;
import org.junit.jupiter.api.Test;

class SurgesTest {
  private final Surges surges = new Surges();
  private long slice = 1_000_050;
  private boolean hasBacklog;
  private boolean standsStill;

  @Test
  void aBurstExplainsLatenessUntilItsBacklogIsGone() {
    assertThat(secondsExplained(40, 5_000)).isZero();
    hasBacklog = true;
    assertThat(secondsExplained(30, 50_000)).isEqualTo(30);
    assertThat(secondsExplained(60, 5_000)).isEqualTo(60);
    hasBacklog = false;
    assertThat(secondsExplained(1, 5_000)).isZero();
    hasBacklog = true;
    assertThat(secondsExplained(10, 5_000)).isZero();
  }

  @Test
  void aBacklogThatNeverEndsIsExplainedForThreeMinutes() {
    surges.tookOver(Slices.firstMicro(slice));
    hasBacklog = true;
    assertThat(secondsExplained(300, 5_000)).isBetween(179, 180);
  }

  @Test
  void aStandstillIsNotExplained() {
    secondsExplained(40, 5_000);
    secondsExplained(2, 50_000);
    hasBacklog = true;
    standsStill = true;
    assertThat(secondsExplained(20, 50_000)).isEqualTo(7);
  }

  @Test
  void neitherTheStartOfALoadNorARiseFromNextToNothingIsABurst() {
    assertThat(secondsExplained(40, 500)).isZero();
    assertThat(secondsExplained(60, 50_000)).isZero();
  }

  private int secondsExplained(int seconds, int bytes) {
    int explained = 0;
    for (int at = 1; at <= 10 * seconds; at++) {
      long now = Slices.firstMicro(++slice);
      surges.takes(slice, bytes, now);
      explained +=
          surges.explainsLateness(hasBacklog, standsStill ? 0 : now, now) && at % 10 == 0 ? 1 : 0;
    }
    return explained;
  }
}
