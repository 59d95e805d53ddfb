package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.BatchHeader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverloadTest {
  private static final long SECOND = 1_000_000;
  private static final long TICK = 50_000;

  private final Overload overload = new Overload();
  private final List<Long> skips = new ArrayList<>();
  private long now = 1_000 * SECOND;
  private long position = now;
  private long worstLag;

  @Test
  void anOutageThatWouldTakeTooLongToWorkOffIsSkipped() {
    position -= 60 * SECOND;

    run(10, 1.5, true);

    assertThat(skips).hasSize(1);
  }

  @Test
  void anOutageIsCheckedLateIfThatIsSoonDone() {
    position -= 25 * SECOND;

    run(1, 0.1, true);
    run(20, 3.0, true);

    assertThat(skips).isEmpty();
    assertThat(overload.lightened()).isFalse();
  }

  @Test
  void mildOverloadShedsBeforeItSkipsAndThenRecovers() {
    run(26, 0.8, true);
    assertThat(skips).isEmpty();
    assertThat(overload.lightened()).isTrue();
    assertThat(overload.shedShare()).isPositive();

    run(9, 3.0, true);
    assertThat(overload.lightened()).isFalse();
    assertThat(overload.shedShare()).isZero();
  }

  @Test
  void heavyOverloadSkipsWholeEpochsInTimeAndShedsNothing() {
    run(30, 0.2, true);

    assertThat(skips).isNotEmpty().allMatch(time -> time % BatchHeader.EPOCH_MICROS == 0);
    assertThat(worstLag).isLessThan(7 * SECOND);
    assertThat(overload.shedShare()).isZero();
  }

  @Test
  void aMonitorThatOthersCoverForGivesNothingUp() {
    run(30, 0.2, false);

    assertThat(skips).isEmpty();
    assertThat(overload.lightened()).isFalse();
  }

  private void run(int seconds, double pace, boolean needed) {
    for (long end = now + seconds * SECOND; now < end; now += TICK) {
      position = Math.min(now, position + (long) (TICK * pace));
      worstLag = Math.max(worstLag, now - position);
      long skipTo = overload.review(now, position, needed, 0);
      if (skipTo > 0) {
        skips.add(skipTo);
        position = skipTo;
      }
    }
  }
}
