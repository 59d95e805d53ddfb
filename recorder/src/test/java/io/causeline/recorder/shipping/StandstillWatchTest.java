package io.causeline.recorder.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.BatchWriter;
import io.causeline.wire.Notice.Standstill;
import io.causeline.wire.protocol.AgentMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node's pings and batches, beside a monitor that answers within a millisecond while it runs. */
class StandstillWatchTest {
  private final Spool spool = new Spool(Spool.BYTES_MIN);
  private final Pings pings = new Pings(spool);
  private final BatchWriter writer = new BatchWriter(1);
  private final Queue<AgentMessage.Ping> unanswered = new ArrayDeque<>();
  private final List<Standstill> told = new ArrayList<>();
  private long localNanos;
  private long clusterMicros = 1_800_000_000_000_000L;
  private final MeasuredClock clock = new MeasuredClock(() -> localNanos, clusterMicros);
  private int millis;
  private long sent;
  private long firstToldAt;

  StandstillWatchTest() {
    pings.connected(localNanos);
    run(1_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 800", "1, 60000", "30, 60"})
  void allOfItIsTold(int freezes, int each) {
    long began = clusterMicros;
    for (int freeze = 0; freeze < freezes; freeze++) {
      pass(each, 1_000_000, 0);
      run(207);
    }
    run(1_000);

    long micros = 1_000L * freezes * each;
    assertThat(told.stream().mapToLong(Standstill::micros).sum())
        .isBetween(micros, micros + 50_000);
    assertThat(told.get(0).from()).isBetween(began - 250_000, began);
    assertThat(firstToldAt).isLessThan(began + 250_000);
    assertThat(spool.next() - sent).isLessThan(3);
  }

  @Test
  void aMonitorThatCatchesUpHasLostNoTime() {
    pass(800, 1_000_000, 0);
    run(100);
    clusterMicros += 800_000;
    run(2_000);

    assertThat(told).isEmpty();
  }

  @Test
  void neitherASlewNorAFreezeOfTheNodePassesForOne() {
    pass(30_000, 1_083_333, 1_000);
    clusterMicros += 3_000_000;
    run(2_000);

    assertThat(told).isEmpty();
  }

  /** The open find thaw-3-unseen. The node has no answer for 20 s, and 0.8 s of them are lost. */
  @Test
  @EnabledIfSystemProperty(named = "open", matches = "true")
  void oneIsToldThoughTheNodeWasCutOff() {
    localNanos += 20_000_000_000L;
    clusterMicros += 19_200_000;
    run(2_000);

    assertThat(told).isNotEmpty();
  }

  private void run(int duration) {
    pass(duration, 1_000_000, 1_000);
  }

  /** In each true millisecond, the two clocks move by so much. */
  private void pass(int duration, long nanosHere, long microsThere) {
    for (int left = duration; left > 0; left--) {
      localNanos += nanosHere;
      clusterMicros += microsThere;
      while (microsThere > 0 && !unanswered.isEmpty()) {
        var pong = new AgentMessage.Pong(unanswered.remove().nonce(), clusterMicros, 0);
        pings.answered(pong, clock, localNanos);
      }
      if (++millis % 100 == 0) {
        spool.add(writer.finish(clock.now(), 0, 0, false));
      }
      AgentMessage.Ping ping = pings.due(clock, localNanos);
      if (ping != null) {
        unanswered.add(ping);
      }
      for (; sent < pings.confirmed(); sent++) {
        BatchHeader header = BatchHeader.read(spool.get(sent));
        firstToldAt = told.isEmpty() ? header.since() : firstToldAt;
        header.notices().forEach(notice -> told.add((Standstill) notice));
      }
    }
  }
}
