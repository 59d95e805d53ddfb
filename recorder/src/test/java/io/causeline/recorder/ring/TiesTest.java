package io.causeline.recorder.ring;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.base.Memory;
import io.causeline.wire.Notice;
import org.junit.jupiter.api.Test;

class TiesTest {
  @Test
  void aPeerThatOutlivesThousandsOfOthersStaysInTouch() {
    Ties ties = new Ties(Memory.onHeap(Segment.RING));
    ties.watch();
    ties.associate(1);
    for (int replaced = 2; replaced < 2_500; replaced++) {
      ties.associate(replaced);
      ties.part(replaced, 1, true);
    }

    Notice.Ties summary = (Notice.Ties) ties.take(Notice.Ties.REPEAT_MICROS, false).get(0);
    assertThat(summary.inTouch().ids()).containsExactly(1);
    assertThat(summary.removed().contains(2_499)).isTrue();
  }
}
