package io.causeline.monitor.intake;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Whether a leader may blame a node of which its own log has nothing recent. */
class SilenceTest {
  private static final long SECOND = 1_000_000;
  private static final long NOW = 1_000 * SECOND;

  @Test
  void aLeaderThatStillFetchesItsLogBlamesNobodyWhileOthersCatchUp() {
    var nothingYet = new Silence.Advance(NOW - 80 * SECOND, NOW - 10 * SECOND);
    var nearlyThere = new Silence.Advance(NOW - 6 * SECOND, NOW - SECOND);

    for (long checked = NOW - 20 * SECOND; checked < NOW; checked += SECOND / 2) {
      assertThat(Silence.isExcused(true, nothingYet, checked, NOW)).isTrue();
      assertThat(Silence.isExcused(true, nearlyThere, checked, NOW)).isTrue();
    }
  }

  @Test
  void aNodeThatHoldsCheckingUpIsBlamedEvenIfAPeerHasALittleMore() {
    var stopped = new Silence.Advance(NOW - 8 * SECOND, NOW - 8 * SECOND);

    assertThat(Silence.isExcused(true, stopped, stopped.watermark() - 1, NOW)).isFalse();
  }
}
