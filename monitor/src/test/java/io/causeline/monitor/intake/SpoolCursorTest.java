package io.causeline.monitor.intake;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.intake.SpoolCursor.Prospect;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Slices;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpoolCursorTest {
  private static final long NOW = 60_000_000;

  private final SpoolCursor cursor =
      new SpoolCursor(new NodeMarks.Mark(1, 50, Slices.lastMicro(49), false, 0));

  @Test
  void aSliceIsAskedForOnceAndIsLostOnlyIfTheAgentHasPassedItAgain() {
    assertThat(cursor.prospect(50, NOW)).isEqualTo(Prospect.COMING);
    assertThat(cursor.prospect(20, NOW)).isEqualTo(Prospect.ASK_AGAIN);

    cursor.asked(20, 19, NOW);
    receive(50);
    assertThat(cursor.prospect(20, NOW)).as("what was on its way").isEqualTo(Prospect.COMING);
    receive(19);
    assertThat(cursor.prospect(20, NOW)).isEqualTo(Prospect.COMING);
    receive(20);
    assertThat(cursor.prospect(20, NOW)).isEqualTo(Prospect.LOST);
    assertThat(cursor.prospect(10, NOW)).isEqualTo(Prospect.ASK_AGAIN);
  }

  @Test
  void anAgentThatSkipsBatchesHasNothingEarlier() {
    receive(60);

    assertThat(cursor.prospect(55, NOW)).isEqualTo(Prospect.LOST);
    assertThat(cursor.prospect(20, NOW)).isEqualTo(Prospect.LOST);
  }

  /** Each batch has the number of its slice. */
  private void receive(long slice) {
    long since = Slices.firstMicro(slice);
    long watermark = Slices.lastMicro(slice);
    cursor.received(
        new BatchHeader(
            1, slice, true, false, false, 0, 0, since, watermark, 0, 0, 0, 0, List.of()));
  }
}
