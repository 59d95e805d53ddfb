package io.causeline.recorder.shipper.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.spool.Spool;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Notice.Standstill;
import io.causeline.wire.batch.BatchWriter;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessage.Busyness;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node's pings and batches, beside a monitor that answers within a millisecond while it runs. */
class PingsTest {
  private record OnItsWay(int arrivesAt, AgentMessage.Ping ping) {}

  private record Answer(int arrivesAt, AgentMessage.Pong pong) {}

  private final Spool spool = new Spool(RecorderConfig.SPOOL_BYTES_MIN);
  private final Pings pings = new Pings(spool);
  private final BatchWriter writer = new BatchWriter(1);
  private final Queue<OnItsWay> unanswered = new ArrayDeque<>();
  private final List<Standstill> told = new ArrayList<>();
  private long localNanos;
  private long clusterMicros = 1_800_000_000_000_000L;
  private final MeasuredClock clock = new MeasuredClock(() -> localNanos, clusterMicros);
  private final Queue<Answer> answers = new ArrayDeque<>();
  private final List<Long> wrongBy = new ArrayList<>();
  private int millis;
  private int delayMillis;
  private int pingDelayMillis;
  private int heldMillis;
  private Busyness busyness = Busyness.USUAL;
  private int answersFrom;
  private boolean staleAndTold;
  private int worstError;
  private long staleMicros;
  private int misdated;
  private int lastError;
  private long sent;
  private long firstToldAt;

  PingsTest() {
    pings.connected(localNanos);
    run(10);
    clock.start(Segment.onHeap(Ring.RECORDS_MIN));
    run(990);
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

  /**
   * The answers come together, one by one, so that the first seems to have been quick, or as late
   * as the freeze was long. Some stay slow for longer than batches wait.
   */
  @ParameterizedTest
  @CsvSource({"700, 0", "1000, 600", "500, 0", "500, 425", "5000, 600", "5000, 425", "40000, 600"})
  void slowAnswersDoNotVouchForAFrozenNode(int slowFor, int delay) {
    freezeBehindSlowAnswers(400, slowFor, delay);
  }

  @Test
  @ExpectedToFail(value = "freeze-behind-a-slow-link", withExceptions = AssertionError.class)
  void norDoTheyForALongerFreeze() {
    freezeBehindSlowAnswers(600, 5_000, 600);
  }

  @Test
  @ExpectedToFail(value = "brief-freeze", withExceptions = AssertionError.class)
  void norForOneThatIsAsBriefAsAPingsJitter() {
    freezeBehindSlowAnswers(40, 500, 45);
  }

  private void freezeBehindSlowAnswers(int frozenFor, int slowFor, int delay) {
    for (int phase = 0; phase < 200; phase += 20) {
      run(3_000 + phase);
      clusterMicros += frozenFor * 1_000L;
      delayMillis = delay;
      answersFrom = delay == 0 ? millis + slowFor : 0;
      run(slowFor);
      delayMillis = 0;
    }
    run(3_000);

    assertThat(misdated).isZero();
    assertThat(told).isEmpty();
  }

  @Test
  void aMonitorsPauseCostsOnlyTime() {
    pause(1_000);
    run(500);

    assertThat(worstError).isLessThan(10_000);
    assertThat(spool.next() - sent).isLessThan(3);
  }

  @Test
  void anOutageDoesNotUseUpTheWait() {
    pingDelayMillis = 700;
    run(1_000);
    pingDelayMillis = Integer.MAX_VALUE / 2;
    unanswered.clear();
    run(40_000);
    unanswered.clear();
    pings.connected(localNanos);
    pause(700);
    run(500);

    assertThat(worstError).isLessThan(30_000);
    assertThat(spool.next() - sent).isLessThan(3);
  }

  @ParameterizedTest
  @CsvSource({"200, 3000", "700, 5000", "2000, 60000"})
  void aLinkThatStaysSlowCostsOneWaitAndNoRecords(int delay, int duration) {
    pingDelayMillis = delay;
    run(duration);

    assertThat(misdated).isZero();
    assertThat(lastError).isGreaterThanOrEqualTo(Math.min(delay, 450) * 990);
    assertThat(worstError).isLessThan(500_000);
    assertThat(spool.next() - sent).isLessThan(4 + delay / 100);
  }

  @ParameterizedTest
  @CsvSource({"200, 0, 30000", "700, 0, 30000", "100, 300000, 410000"})
  void anOverloadedMonitorsDelayIsNoErrorOfTheNode(int delay, long frozenMicros, int errorMax) {
    busyness = Busyness.OVERLOADED;
    pingDelayMillis = delay;
    run(10_000);
    clusterMicros += frozenMicros;
    run(10_000);
    pingDelayMillis = 0;
    run(2_000);

    assertThat(misdated).isZero();
    assertThat(worstError).isLessThan(errorMax);
    assertThat(spool.next() - sent).isLessThan(3);
  }

  @Test
  void aSlowLinkIsStatedOnceTheMonitorsHaveTimeAndStaysSoInTheirNextOverload() {
    busyness = Busyness.OVERLOADED;
    pingDelayMillis = 200;
    run(5_000);
    busyness = Busyness.USUAL;
    run(2_000);
    assertThat(spool.next() - sent).isLessThan(6);

    busyness = Busyness.OVERLOADED;
    run(5_000);
    assertThat(spool.next() - sent).isLessThan(6);
    assertThat(misdated).isZero();
  }

  @Test
  void aMonitorsWaitForItsPeersCostsNoAccuracy() {
    heldMillis = 40;
    run(100_000);

    assertThat(misdated).isZero();
    assertThat(worstError).isLessThan(2_000);
  }

  @Test
  void slowAnswersAloneCostNoAccuracyAndOnlyOneWait() {
    delayMillis = 600;
    run(5_000);

    assertThat(spool.next() - sent).isLessThan(10);
    assertThat(lastError).isLessThan(10_000);
  }

  @Test
  void oneMonitorsStepBackIsInDoubtUntilItsPeersMustHaveBeenHeard() {
    staleMicros = 300_000;
    run(1_200);
    staleMicros = 0;
    run(500);

    assertThat(misdated).isZero();
    assertThat(lastError).isLessThan(10_000);
  }

  /** The monitor's peers have shown that it may be behind, and it says so. */
  @ParameterizedTest
  @CsvSource({"300000", "0"})
  void soIsItsTimeAfterAFreezeThatTheNodeMayHaveShared(long sharedMicros) {
    clusterMicros += sharedMicros;
    staleAndTold = true;
    oneMonitorsStepBackIsInDoubtUntilItsPeersMustHaveBeenHeard();

    assertThat(told).isEmpty();
    assertThat((long) worstError).isLessThan(sharedMicros + 10_000);
  }

  /** The node has no answer for 20 s, and 0.8 s of them are lost. */
  @Test
  void oneIsToldThoughTheNodeWasCutOff() {
    localNanos += 20_000_000_000L;
    clusterMicros += 19_200_000;
    run(2_000);

    assertThat(told).singleElement().matches(it -> it.micros() >= 800_000);
  }

  @Test
  void driftInThatTimeIsNoStandstill() {
    localNanos += 2_000_000_000_000L;
    clusterMicros += 1_999_100_000;
    run(2_000);

    assertThat(told).isEmpty();
  }

  /** The monitor reads nothing for so long, and then all at once. */
  private void pause(int duration) {
    for (pingDelayMillis = duration; pingDelayMillis > 0; pingDelayMillis--) {
      run(1);
    }
  }

  private void run(int duration) {
    pass(duration, 1_000_000, 1_000);
  }

  /** In each true millisecond, the two clocks move by so much. */
  private void pass(int duration, long nanosHere, long microsThere) {
    for (int left = duration; left > 0; left--) {
      localNanos += nanosHere;
      clusterMicros += microsThere;
      while (microsThere > 0 && !unanswered.isEmpty() && unanswered.element().arrivesAt <= millis) {
        long error = staleAndTold ? staleMicros / 2 : 0;
        long time = clusterMicros - staleMicros + error;
        var pong =
            new AgentMessage.Pong(
                unanswered.remove().ping.nonce(), time, error, heldMillis * 1000L, busyness);
        answers.add(new Answer(Math.max(answersFrom, millis + delayMillis), pong));
      }
      while (!answers.isEmpty() && answers.element().arrivesAt() <= millis) {
        pings.answered(answers.remove().pong(), clock, localNanos);
      }
      if (++millis % 100 == 0) {
        wrongBy.add(Math.abs(clock.now() - clusterMicros));
        spool.add(writer.finish(clock.now(), clock.takeError(), 0, false));
      }
      AgentMessage.Ping ping = pings.due(clock, localNanos);
      if (ping != null) {
        unanswered.add(new OnItsWay(millis + pingDelayMillis + heldMillis, ping));
      }
      for (; sent < pings.confirmed(); sent++) {
        BatchHeader header = BatchHeader.read(spool.get(sent));
        lastError = header.clockErrorMicros();
        worstError = Math.max(worstError, lastError);
        misdated += wrongBy.get((int) sent) > lastError + 2_000 ? 1 : 0;
        firstToldAt = told.isEmpty() ? header.since() : firstToldAt;
        header.notices().forEach(notice -> told.add((Standstill) notice));
      }
    }
  }
}
