package io.causeline.monitor.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadingRoundsTest {
  private static final long MILLI = 1_000_000;

  /** The local time at which a slice begins. */
  private static final long START = -777 * MILLI;

  private final ReadingRounds rounds = new ReadingRounds();

  ReadingRoundsTest() {
    rounds.allow(true, 1_800_000_000_000_000L, START);
  }

  @Test
  void peersAreWrittenToJustBeforeTheyReadAndNobodySleepsThroughHeartbeats() {
    assertThat(rounds.nanosToNextTick(100 * MILLI, START)).isEqualTo(50 * MILLI);
    assertThat(millisAwake(true))
        .containsExactly(0L, 7L, 27L, 47L, 48L, 49L, 50L, 51L, 52L, 53L, 67L, 87L);
    assertThat(millisAwake(false))
        .containsExactly(0L, 10L, 30L, 47L, 48L, 49L, 50L, 51L, 52L, 53L, 70L, 90L);
  }

  @Test
  void sleepsAreShortWhileASocketIsTooSmallForARound() {
    rounds.moreFollows(START + 10 * MILLI);

    assertThat(rounds.sleepNanos(true, START + 19 * MILLI)).isEqualTo(2 * MILLI);
    assertThat(rounds.sleepNanos(true, START + 20 * MILLI)).isEqualTo(7 * MILLI);
  }

  @Test
  void aReadersSleepsAreShortOnlyWhileTheRestOfAFrameIsOnItsWay() {
    rounds.readEnded("one", true, START + 10 * MILLI);
    rounds.readEnded("other", false, START + 10 * MILLI);
    assertThat(rounds.sleepNanos(false, START + 19 * MILLI)).isEqualTo(2 * MILLI);
    assertThat(rounds.sleepNanos(false, START + 20 * MILLI)).isEqualTo(10 * MILLI);

    rounds.readEnded("one", false, START + 12 * MILLI);
    assertThat(rounds.sleepNanos(false, START + 12 * MILLI)).isEqualTo(18 * MILLI);
  }

  @Test
  void nobodySleepsUnlessThatIsAllowed() throws Exception {
    rounds.allow(false, 0, START);

    assertThat(millisAwake(false)).hasSize(100);
    assertThat(rounds.forAgents().calculateStrategy(() -> 0, false))
        .isEqualTo(SelectStrategy.SELECT);
  }

  @Test
  void aTickThatRanJustTooEarlyIsNotRepeated() {
    assertThat(rounds.nanosToNextTick(100 * MILLI, START + 49 * MILLI)).isEqualTo(101 * MILLI);
  }

  @Test
  void theAgentsThreadStopsPollingOnceASleepHasBroughtNothing() throws Exception {
    SelectStrategy strategy = rounds.forAgents();

    assertThat(strategy.calculateStrategy(() -> 2, false)).isEqualTo(2);
    assertThat(strategy.calculateStrategy(() -> 0, false)).isZero();
    assertThat(strategy.calculateStrategy(() -> 0, false)).isEqualTo(SelectStrategy.SELECT);
  }

  private List<Long> millisAwake(boolean writes) {
    List<Long> awake = new ArrayList<>();
    for (long at = 0;
        at < 100 * MILLI;
        at += Math.max(MILLI, rounds.sleepNanos(writes, START + at))) {
      awake.add(at / MILLI);
    }
    return awake;
  }
}
