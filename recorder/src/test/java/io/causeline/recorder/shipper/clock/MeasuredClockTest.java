package io.causeline.recorder.shipper.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.shipper.link.Pings;
import io.causeline.recorder.shipper.spool.Spool;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.batch.FinishedBatch;
import io.causeline.wire.protocol.AgentMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MeasuredClockTest {
  private long trueNanos = 1_800_000_000_000_000_000L;
  private long localNanos = -123_456_789;
  private final MeasuredClock clock = new MeasuredClock(() -> localNanos, 0);

  @ParameterizedTest
  @ValueSource(ints = {-490, 0, 490})
  void neverFallsAndStaysWithinItsBoundDespiteDriftAndLopsidedDelays(int driftPpm) {
    Random random = new Random(driftPpm);
    roundTrip(100_000, 100_000, driftPpm);
    clock.start(Segment.onHeap(Ring.RECORDS_MIN));
    long last = 0;
    for (int ping = 0; ping < 20_000; ping++) {
      pass(ping % 1000 == 999 ? 60_000_000_000L : 250_000_000, driftPpm);
      long worst = Math.abs(clock.now() - trueNanos / 1000);
      assertThat(clock.now()).isGreaterThanOrEqualTo(last);
      last = clock.now();
      roundTrip(50_000 + random.nextInt(20_000_000), 50_000 + random.nextInt(100_000), driftPpm);
      assertThat(clock.now()).isGreaterThanOrEqualTo(last);
      worst = Math.max(worst, Math.abs(clock.now() - trueNanos / 1000));
      assertThat((long) clock.takeError()).isGreaterThanOrEqualTo(worst);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-83_333, -2_000, 2_000, 83_333})
  void staysWithinItsBoundOnceItHasSeenAFastSlew(int slewPpm) {
    roundTrip(50_000, 50_000, 0);
    clock.start(Segment.onHeap(Ring.RECORDS_MIN));
    for (int ping = 0; ping < 50; ping++) {
      pass(100_000_000, slewPpm);
      long wrongBy = Math.abs(clock.now() - trueNanos / 1000);
      long stated = clock.takeError();
      roundTrip(50_000, 50_000, slewPpm);
      assertThat(ping < 2 || stated >= wrongBy).as("%d of %d", stated, wrongBy).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 83333", "2, -83333", "2, 2000", "3, 83333"})
  void aSlewIsAnErrorAsAWholeUnlessTheMonitorsVoteOnTheirPace(int monitors, int slewPpm) {
    clock.monitorsAre(monitors);
    roundTrip(50_000, 50_000, 0);
    clock.start(Segment.onHeap(Ring.RECORDS_MIN));
    for (int ping = 0; ping < 130; ping++) {
      pass(250_000_000, ping < 80 ? slewPpm : 0);
      roundTrip(50_000, 50_000, 0);
      int stated = clock.takeError();
      if (ping == 80) {
        assertThat(stated >= 20 * Math.abs(slewPpm)).isEqualTo(monitors < 3);
      }
    }
    assertThat(clock.takeError()).isLessThan(1_000);
  }

  @Test
  void oneSlowRoundTripDoesNotSpoilAGoodMeasurement() {
    roundTrip(50_000, 50_000, 0);
    clock.start(Segment.onHeap(Ring.RECORDS_MIN));
    roundTrip(400_000_000, 50_000, 0);
    assertThat(clock.takeError()).isLessThan(300);
  }

  @Test
  void ownsUpToASuspendedMachine() {
    roundTrip(50_000, 50_000, 0);
    clock.start(Segment.onHeap(Ring.RECORDS_MIN));
    trueNanos += 30_000_000_000L;
    roundTrip(50_000, 50_000, 0);
    assertThat(clock.takeError()).isGreaterThanOrEqualTo(30_000_000);
    assertThat(clock.takeError()).isLessThan(100);
    assertThat(Math.abs(clock.now() - trueNanos / 1000)).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {-490, -20, 0, 20, 490})
  void afterALongOutageEachBatchStatesItsDriftFromTheNearerEnd(int driftPpm) {
    roundTrip(50_000, 50_000, 0);
    clock.start(Segment.onHeap(Ring.RECORDS_MIN));
    Spool spool = new Spool(RecorderConfig.SPOOL_BYTES_MIN);
    List<Long> wrongBy = new ArrayList<>();
    Consumer<byte[]> store =
        batch -> {
          wrongBy.add(Math.abs(clock.now() - trueNanos / 1000));
          spool.add(FinishedBatch.withClockError(batch, clock.takeError()));
        };
    var node = new MemoryNode(1, CapturePlan.EMPTY, 1 << 12, () -> clock.now() * 1000, store);
    for (int second = 0; second < 1_500; second++) {
      pass(1_000_000_000, driftPpm);
      node.flushWholeSlices();
    }
    new Pings(spool).answered(new AgentMessage.Pong(localNanos, trueNanos / 1000, 0), clock, 0);

    assertThat(spool.next() - spool.oldest()).isGreaterThan(1_400);
    for (long number = spool.oldest(); number < spool.next(); number++) {
      assertThat((long) BatchHeader.read(spool.get(number)).clockErrorMicros())
          .isBetween(wrongBy.get((int) number), Math.abs(driftPpm) > 20 ? 760_000L : 400_000L);
    }
  }

  private void roundTrip(long outNanos, long backNanos, int driftPpm) {
    long sent = localNanos;
    pass(outNanos, driftPpm);
    long answer = trueNanos / 1000;
    pass(backNanos, driftPpm);
    clock.sample(sent, localNanos, answer, 0);
  }

  private void pass(long nanos, int driftPpm) {
    trueNanos += nanos;
    localNanos += nanos + nanos * driftPpm / 1_000_000;
  }
}
