package io.causeline.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.HeapPool.Share;
import io.causeline.engine.host.HeapPool.Use;
import org.junit.jupiter.api.Test;

class HeapPoolTest {
  private final HeapPool pool = new HeapPool(1_000);
  private final Share keys = pool.share(Use.KEYS, 600);
  private final Share searches = pool.share(Use.SEARCHES_AND_CHAINS, 400);
  private final Share snapshots = pool.share(Use.SNAPSHOTS, 200);
  private final Share linking = pool.share(Use.LINKING, Long.MAX_VALUE);
  private final Share restoring = pool.share(Use.CHECKPOINTS_TO_RESTORE, 60);
  private final Share cache = pool.share(Use.KEPT_SLICES, 440);

  @Test
  void eachUseHasItsOwnLimitWhileTheOthersHoldLittle() {
    keys.hold(100);
    cache.hold(440);

    assertThat(searches.roomWith(0)).isEqualTo(400);
    assertThat(snapshots.roomWith(0)).isEqualTo(200);
    assertThat(cache.roomWith(440)).isEqualTo(440);
  }

  @Test
  void whatOneHoldsIsNotOfferedToAnotherAndNoneIsLeftWithNothing() {
    keys.hold(300);
    searches.hold(220);
    assertThat(snapshots.roomWith(0)).isEqualTo(104);

    keys.hold(600);
    assertThat(snapshots.roomWith(0)).isEqualTo(8);
    assertThat(searches.roomWith(220)).isEqualTo(16);
  }

  @Test
  void theCacheGivesBackWhatUrgentWorkReserves() {
    keys.hold(300);
    cache.hold(440);

    assertThat(linking.reserve(300)).isTrue();
    assertThat(cache.roomWith(440)).isEqualTo(250);
  }

  @Test
  void urgentWorkWaitsOnlyForOtherUrgentWork() {
    keys.hold(600);

    assertThat(linking.reserve(400)).isTrue();
    assertThat(linking.reserve(10)).isFalse();
    assertThat(restoring.reserve(10)).isFalse();
    linking.hold(0);
    assertThat(restoring.reserve(10)).isTrue();
  }
}
