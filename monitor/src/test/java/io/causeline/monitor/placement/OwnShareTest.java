package io.causeline.monitor.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.ChainTip;
import io.causeline.monitor.peer.Load;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.Share;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OwnShareTest {
  private static final long TICK = 100_000;

  private final OwnShare share = new OwnShare();
  private List<MonitorState> others = others(50);
  private boolean isLate = true;
  private long now;

  @BeforeEach
  void settle() {
    after(31, 1, 50);
  }

  @Test
  void afterATakeoverItIsSlowOnlyBesideIdleMonitors() {
    others = others.subList(0, 2);
    assertThat(after(29, 3, 70)).isEqualTo(Share.PARTS);
    others = others(5).subList(0, 3);
    assertThat(after(2, 3, 70)).isLessThan(Share.PARTS / 2);
  }

  @Test
  void busyMonitorsThatOnlyWaitForItAfterATakeoverAreNotIdle() {
    isLate = false;
    after(1, 1, 50);
    isLate = true;
    others = others(5).subList(0, 2);
    assertThat(after(20, 3, 70)).isEqualTo(Share.PARTS);
  }

  @Test
  void besideIdleMonitorsItKeepsNoSmallRest() {
    others = others(5);
    assertThat(after(2, 6, 70)).isZero();
  }

  @Test
  void besideBusyMonitorsAStandstillOnlyHalvesIt() {
    assertThat(after(3, 100, 70)).isEqualTo(Share.PARTS / 2);
  }

  @Test
  void othersThatCannotKeepPaceEitherGetItsPartitionsOnlyIfItStaysSlower() {
    others = Collections.nCopies(4, standing(new Load(50, 400), Share.FULL));
    assertThat(after(5, 10, 70)).isEqualTo(Share.PARTS);
    assertThat(after(5, 10, 70)).isLessThan(Share.PARTS);
  }

  @Test
  void atHalfSpeedItTakesHalfAndStaysThere() {
    assertThat(after(3, 2, 70)).isEqualTo(6);
    isLate = false;
    assertThat(partsInEachSecond(120, 2, 70)).containsOnly(6);
  }

  @Test
  void itTakesAllAgainOnceItIsAsFastAsTheOthers() {
    after(3, 2, 70);
    isLate = false;
    assertThat(partsInEachSecond(13, 1, 50)).containsSubsequence(6, 8, 10, Share.PARTS);
  }

  @Test
  void soItDoesWhileCheckingIsLateButInStepsOfSixSeconds() {
    after(3, 2, 70);
    assertThat(partsInEachSecond(19, 1, 50)).containsSubsequence(6, 8, 10, Share.PARTS);
  }

  @Test
  void besideMonitorsWithLittleToDoThatTakesUnderTenSeconds() {
    after(3, 2, 70);
    isLate = false;
    others = others(25);
    assertThat(after(10, 1, 25)).isEqualTo(Share.PARTS);
  }

  @Test
  void anOverloadOfAllMovesNothing() {
    others = others(80);
    assertThat(partsInEachSecond(60, 1.3, 200)).containsOnly(Share.PARTS);
  }

  @Test
  void aBusyMomentMovesNothing() {
    for (int moment = 0; moment < 10; moment++) {
      assertThat(after(1, 5, 50)).isEqualTo(Share.PARTS);
      after(2, 1, 50);
    }
  }

  @Test
  void aSlowMonitorThatKeepsUpKeepsItsShare() {
    assertThat(after(60, 4, 20)).isEqualTo(Share.PARTS);
  }

  @Test
  void aBusyMonitorThatHoldsNobodyUpKeepsItsShare() {
    isLate = false;
    assertThat(after(60, 3, 70)).isEqualTo(Share.PARTS);
  }

  @Test
  void aHopelessMonitorTriesMoreAndMoreRarely() {
    others = others(10);
    assertThat(after(3, 100, 70)).isZero();
    List<Long> tries = new ArrayList<>();
    for (int tick = 0; tick < 6_000; tick++) {
      int before = share.get().parts();
      tick(100, 70);
      if (share.get().parts() > before) {
        tries.add(now);
      }
    }
    assertThat(tries).hasSizeBetween(5, 12);
    assertThat(tries.get(tries.size() - 1) - tries.get(tries.size() - 2))
        .isGreaterThan(100_000_000);
  }

  @Test
  void ifAllSharesAreLoweredItsOwnIsFullAgainAtOnce() {
    assertThat(after(3, 2, 70)).isLessThan(Share.PARTS);
    others = Collections.nCopies(4, standing(50, Share.of(4)));
    tick(2, 70);
    assertThat(share.get().parts()).isEqualTo(Share.PARTS);
  }

  @Test
  void theLastOneWithAShareKeepsIt() {
    others = Collections.nCopies(4, standing(0, Share.of(0)));
    assertThat(after(10, 100, 70)).isEqualTo(Share.PARTS);
  }

  @Test
  void itJoinsBusyMonitorsWithASmallShareAndIdleOnesWithAFullOne() {
    share.standBy(others(5), false, now);
    assertThat(share.get()).isEqualTo(Share.FULL);
    share.standBy(others, false, now);
    assertThat(after(10, 3, 70)).isEqualTo(4);
    assertThat(after(10, 1, 50)).isEqualTo(Share.PARTS);
  }

  @Test
  void itJoinsWithAFullShareIfAllHaveJustStarted() {
    share.allAreStarting(now);
    now += 5_000_000;
    share.standBy(others, false, now);
    assertThat(share.get()).isEqualTo(Share.FULL);
  }

  private List<Integer> partsInEachSecond(int seconds, double slowness, int evenPercent) {
    List<Integer> parts = new ArrayList<>();
    while (parts.size() < seconds) {
      parts.add(after(1, slowness, evenPercent));
    }
    return parts;
  }

  /** An even share would keep a monitor of the usual speed {@code evenPercent} busy. */
  private int after(int seconds, double slowness, int evenPercent) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      tick(slowness, evenPercent);
    }
    return share.get().parts();
  }

  private void tick(double slowness, int evenPercent) {
    now += TICK;
    int need = (int) (evenPercent * slowness * share.get().parts() / Share.PARTS);
    var own = new Load(Math.min(100, need), need);
    share.follow(own, others, isLate, now / TICK, now);
  }

  private static List<MonitorState> others(int percent) {
    return Collections.nCopies(4, standing(percent, Share.FULL));
  }

  private static MonitorState standing(int percent, Share share) {
    return standing(Load.of(percent), share);
  }

  private static MonitorState standing(Load load, Share share) {
    return new MonitorState(
        true,
        true,
        false,
        true,
        load,
        share,
        List.of(),
        MonitorState.Judging.NONE,
        ChainTip.NONE_OF_ANY);
  }
}
