package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointScheduleTest {
  private static final long SECOND = 1_000_000;

  private static final CheckpointSchedule.Pace USUAL = CheckpointSchedule.Pace.of(false, 26);

  /** A takeover must replay all that came since, so no burst may put them off (noted-56). */
  @ParameterizedTest
  @ValueSource(ints = {26, 50, 100})
  void largeOnesGatherIntoGroupsAndNoneWaitsOverThreeSeconds(int load) {
    var pace = CheckpointSchedule.Pace.of(false, load);
    var schedule = new CheckpointSchedule();
    IntPredicate own = partition -> partition % 5 == 0;
    long[] takenAt = new long[Keys.PARTITIONS];
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      schedule.setDue(partition, partition * SECOND / 20);
    }
    List<Integer> sizes = new ArrayList<>();
    for (long now = 0; now < 30 * SECOND; now += SECOND / 20) {
      List<Integer> due = schedule.takeDue(now, pace, 8, own, own);
      for (int partition : due) {
        assertThat(now - takenAt[partition]).isLessThanOrEqualTo(3 * SECOND);
        takenAt[partition] = now;
      }
      if (now >= 24 * SECOND && !due.isEmpty()) {
        sizes.add(due.size());
      }
    }
    assertThat(sizes).containsExactly(6, 6, 6, 6);
  }

  @Test
  void aLargeOneWaitsFiveSecondsOnlyWhileTheLoadIsLight() {
    var schedule = new CheckpointSchedule();
    var light = CheckpointSchedule.Pace.of(false, 25);
    IntPredicate own = partition -> partition == 0;

    assertThat(schedule.takeDue(10 * SECOND, light, 1, own, own)).containsExactly(0);
    assertThat(schedule.takeDue(15 * SECOND - 1, light, 1, own, own)).isEmpty();
    assertThat(schedule.takeDue(15 * SECOND, light, 1, own, own)).containsExactly(0);
    assertThat(schedule.takeDue(18 * SECOND, USUAL, 1, own, own)).containsExactly(0);
  }

  @Test
  void everyLargePartitionGetsItsTurnThoughTurnsAreTooFewForAll() {
    var schedule = new CheckpointSchedule();
    long[] takenAt = new long[Keys.PARTITIONS];
    for (int turn = 0; turn <= 600; turn++) {
      long now = turn * SECOND / 10;
      schedule.takeDue(now, USUAL, 1, any -> true, any -> true).forEach(it -> takenAt[it] = now);
    }

    assertThat(Arrays.stream(takenAt).min().orElseThrow()).isGreaterThan(50 * SECOND);
  }
}
