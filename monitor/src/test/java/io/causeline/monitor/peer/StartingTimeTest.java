package io.causeline.monitor.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Outage;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StartingTimeTest {
  private static final long SECOND = 1_000_000;
  private static final long HOUR = 3_600 * SECOND;
  private static final long NOON = 1_800_000_000_000_000L;
  private static final long STOPPED = NOON - 600 * SECOND;

  private long monotonic;
  private final StartingTime time = new StartingTime(() -> monotonic);

  @Test
  void anAgentAndTwoClocksOutvoteThreeThatWereStepped() {
    for (long step : new long[] {HOUR, -HOUR, 20 * SECOND}) {
      time.agentSays(NOON - SECOND / 2);
      assertThat(choose(NOON + step, NOON)).hasValue(NOON);
    }
  }

  @Test
  void anAgentOutvotesFiveClocksThatWereSteppedBack() {
    assertThat(choose(NOON - HOUR, NOON - HOUR)).isEmpty();
    time.agentSays(NOON);
    monotonic += 700;
    assertThat(choose(NOON - HOUR, NOON - HOUR)).hasValue(NOON + 700);
  }

  @Test
  void anAgentThatWasFrozenDoesNotSetTheTimeBack() {
    time.agentSays(NOON - 300 * SECOND);
    assertThat(choose(NOON, NOON + HOUR)).hasValue(NOON);
    time.agentSays(NOON);
    time.agentSays(NOON - 300 * SECOND);
    assertThat(choose(NOON + HOUR, NOON)).hasValue(NOON);
  }

  @Test
  void itWaitsForAnAgentOnlyBrieflyAndOnlyInDoubt() {
    long whatAnEarlierReleaseSends = 5 * HOUR;
    time.agentSays(whatAnEarlierReleaseSends);
    assertThat(choose(NOON, NOON + SECOND)).hasValue(NOON);
    assertThat(time.choose(NOON, List.of(NOON, NOON + HOUR), STOPPED, false, true)).hasValue(NOON);

    assertThat(choose(NOON, NOON + HOUR)).isEmpty();
    monotonic += 3 * SECOND;
    assertThat(choose(NOON, NOON + HOUR)).hasValue(NOON);
  }

  @Test
  void clocksThatAreBehindDoNotHideTheOutage() {
    long behind = STOPPED - HOUR;
    assertThat(time.choose(behind, List.of(behind), STOPPED, false, true).orElseThrow())
        .isGreaterThan(STOPPED + Outage.STANDSTILL_MICROS);
    assertThat(time.choose(NOON, List.of(NOON), NOON, false, false)).hasValue(NOON);
  }

  private OptionalLong choose(long three, long two) {
    return time.choose(three, List.of(three, three, three, two, two), STOPPED, true, true);
  }

  /** The open find skew-3-length. */
  @Test
  @ExpectedToFail(value = "skew-3-length", withExceptions = AssertionError.class)
  void clocksThatAreBehindDoNotShortenTheOutage() {
    long behind = STOPPED - HOUR;
    assertThat(time.choose(behind, List.of(behind), STOPPED, false, true)).hasValue(NOON);
  }
}
