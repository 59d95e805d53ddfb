package io.causeline.monitor.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PeersTest {
  private static final long NOON = 1_800_000_000_000_000L;
  private static final long HOUR = 3_600_000_000L;

  private long monotonic;
  private final Peers peers = new Peers("a", List.of("a", "b", "c", "d", "e"), () -> monotonic);

  @Test
  void twoWrongWallClocksOfFiveAreOutvoted() {
    for (long step : new long[] {HOUR, -HOUR}) {
      hear("b", NOON + step);
      List.of("c", "d", "e").forEach(name -> hear(name, NOON));
      assertThat(peers.medianWallClock(NOON + step)).isEqualTo(NOON);
    }
  }

  @Test
  void aReadingAgesWithTheMonotonicClock() {
    hear("b", NOON);
    hear("c", NOON);
    monotonic += 700;
    assertThat(peers.medianWallClock(NOON + HOUR)).isEqualTo(NOON + 700);
  }

  @Test
  void heartbeatsThatWereSlowDoNotSetTheTimeBack() {
    List.of("b", "c", "d", "e").forEach(name -> hear(name, NOON - 80_000));
    assertThat(peers.medianWallClock(NOON)).isEqualTo(NOON);
  }

  @Test
  void aMonitorThatIsNoMemberHasNoSay() {
    hear("removed", NOON - HOUR);
    assertThat(peers.medianWallClock(NOON)).isEqualTo(NOON);
  }

  @Test
  void monitorsThatDoNotVoteMakeNoMajority() {
    peers.setMembers(List.of("a", "b", "c", "d", "e", "f"), List.of("d", "e", "f"));
    List.of("b", "c", "d").forEach(name -> hear(name, NOON));
    peers.tick();
    assertThat(peers.inTouchFor(0)).isFalse();

    hear("e", NOON);
    peers.tick();
    assertThat(peers.inTouchFor(0)).isTrue();
  }

  @Test
  void aPeerWhoseClockRunsFastIsLive() {
    monotonic = 96_500;
    var times = new Heartbeat.Times(0, 104_000, 104_000, 0, 0, NOON);
    peers.heard(
        "b",
        new Heartbeat(
            times,
            0,
            0,
            0,
            LogState.NONE,
            Listening.NEVER,
            MonitorState.STARTING,
            List.of(),
            null));

    assertThat(peers.live("b")).isNotNull();
    assertThat(times.sentSince(monotonic)).isLessThanOrEqualTo(96_000);
  }

  @Test
  void aPeerThatRefusesAConnectionIsDownAtOnceAndUntilItEchoesAgain() {
    hear("b", NOON);
    peers.refused("b");
    assertThat(peers.live("b")).isNull();
    assertThat(peers.hasStopped("b")).isTrue();

    hear("b", NOON);
    assertThat(peers.live("b")).isNotNull();
  }

  private void hear(String name, long wallClock) {
    var times = new Heartbeat.Times(0, monotonic, 0, 0, 0, wallClock);
    peers.heard(
        name,
        new Heartbeat(
            times,
            0,
            0,
            0,
            LogState.NONE,
            Listening.NEVER,
            MonitorState.STARTING,
            List.of(),
            null));
  }
}
