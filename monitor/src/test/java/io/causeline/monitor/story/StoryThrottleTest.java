package io.causeline.monitor.story;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StoryThrottleTest {
  @Test
  void aLedgerThatIsSeldomWrittenHoldsNoStoryBack() {
    assertThat(StoryThrottle.isLate(500_000, 2_000_000)).isFalse();
  }

  @Test
  void aStoryPausesWhileThisOrAnotherMonitorIsBehind() {
    assertThat(StoryThrottle.isLate(1_600_000, 1_600_000)).isTrue();
    assertThat(StoryThrottle.isLate(500_000, 3_100_000)).isTrue();
  }
}
