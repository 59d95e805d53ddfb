package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.Keys;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class CheckpointScheduleTest {
  private static final long SECOND = 1_000_000;

  @Test
  void everyLargePartitionGetsItsTurnThoughTurnsAreTooFewForAll() {
    var schedule = new CheckpointSchedule();
    long[] takenAt = new long[Keys.PARTITIONS];
    for (int turn = 0; turn <= 600; turn++) {
      long now = turn * SECOND / 10;
      schedule.takeDue(
          now,
          CheckpointSchedule.Pace.of(false, false, false),
          partition -> true,
          partition -> {
            takenAt[partition] = now;
            return true;
          });
    }

    assertThat(Arrays.stream(takenAt).min().orElseThrow()).isGreaterThan(50 * SECOND);
  }
}
