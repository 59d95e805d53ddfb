package io.causeline.recorder.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.link.Pings;
import io.causeline.recorder.shipper.spool.Spool;
import io.causeline.wire.Slices;
import io.causeline.wire.batch.BatchWriter;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessage.Busyness;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** When batches may leave. Slices 10 and 11 are one round. */
class RoundsTest {
  private static final long MILLI = 1_000_000;

  private final Spool spool = new Spool(RecorderConfig.SPOOL_BYTES_MIN);
  private final Pings pings = new Pings(spool);
  private final BatchWriter writer = new BatchWriter(1);
  private boolean longRounds;
  private long now = 900 * MILLI;
  private final MeasuredClock clock = new MeasuredClock(() -> now, now / 1000);

  RoundsTest() {
    pings.connected(now);
    while (!Pings.isSettled(clock)) {
      mayLeaveAfter(1);
    }
  }

  @Test
  void theBatchesOfARoundLeaveTogether() {
    make(Slices.lastMicro(9));
    assertThat(mayLeaveAfter(100)).isEqualTo(1);
    make(Slices.lastMicro(10));
    assertThat(mayLeaveAfter(100)).isEqualTo(1);
    make(Slices.lastMicro(11));
    assertThat(mayLeaveAfter(100)).isEqualTo(3);
  }

  @Test
  void fourLeaveTogetherForAsLongAsTheMonitorAllowsIt() {
    longRounds = true;
    assertThat(leaveAfterEach(9, 19)).containsExactly(1L, 1L, 3L, 3L, 3L, 3L, 7L, 7L, 7L, 7L, 11L);
    longRounds = false;
    assertThat(leaveAfterEach(20, 25)).containsExactly(11L, 11L, 11L, 15L, 15L, 17L);
  }

  private long[] leaveAfterEach(int firstSlice, int lastSlice) {
    return LongStream.rangeClosed(firstSlice, lastSlice)
        .map(
            slice -> {
              make(Slices.lastMicro(slice));
              return mayLeaveAfter(100);
            })
        .toArray();
  }

  @Test
  void aBatchLeavesAloneIfTheNextIsHeldUp() {
    make(Slices.lastMicro(9));
    mayLeaveAfter(100);
    make(Slices.lastMicro(10));
    assertThat(mayLeaveAfter(250)).isEqualTo(2);
  }

  @Test
  void neitherAFirstBatchNorAFullOneWaits() {
    make(Slices.lastMicro(10));
    assertThat(mayLeaveAfter(200)).isEqualTo(1);
    make(Slices.lastMicro(11) + 500);
    assertThat(mayLeaveAfter(101)).isEqualTo(2);
  }

  private void make(long watermark) {
    spool.add(writer.finish(watermark, 0, 0, false));
  }

  /** Lets time pass, answers a ping if one is due, and counts the batches that may leave. */
  private long mayLeaveAfter(int millis) {
    now += millis * MILLI;
    AgentMessage.Ping ping = pings.due(clock, now);
    if (ping != null) {
      pings.answered(
          new AgentMessage.Pong(
              ping.nonce(), now / 1000, 0, 0, longRounds ? Busyness.CALM : Busyness.USUAL),
          clock,
          now);
    }
    return pings.confirmed();
  }
}
