package io.causeline.recorder.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.ActorState;
import io.causeline.recorder.Await;
import io.causeline.recorder.Context;
import io.causeline.recorder.MockMonitor;
import io.causeline.recorder.MockMonitor.Fault;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Notice;
import io.causeline.wire.Stamp;
import io.causeline.wire.protocol.AgentMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SenderTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final MockMonitor.Cluster cluster = new MockMonitor.Cluster();
  private final List<MockMonitor> monitors =
      List.of(new MockMonitor(cluster), new MockMonitor(cluster), new MockMonitor(cluster));
  private final Sender sender = Sender.start();
  private final Context context = new Context();
  private final ActorState actor = new ActorState("Dock", "D-1", null, () -> "");

  SenderTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    sender.close();
    for (MockMonitor monitor : monitors) {
      monitor.close();
    }
  }

  @Test
  void aNormalRunHasNoLossAndEndsWithAGoodbye() throws IOException {
    Recorder recorder = started(config());
    steps(recorder, 1000);
    sender.close(PATIENCE);

    assertComplete(1, 1000);
    List<BatchHeader> headers = cluster.transcriptOf(1).headers();
    BatchHeader last = headers.get(headers.size() - 1);
    assertThat(last.last()).isTrue();
    assertThat(cluster.goodbyes.get(1))
        .isEqualTo(new AgentMessage.Goodbye(last.number(), true, last.watermark()));
  }

  @Test
  void nodesSpreadEvenlyFromOneAddress() throws IOException {
    for (int node = 0; node < 12; node++) {
      sender.open(RecorderConfig.of("n", cluster.members.subList(0, 1)).withSizes(64, 1 << 18));
    }
    Await.until(
        "each monitor has four",
        () -> monitors.stream().allMatch(monitor -> monitor.connectedNodes.size() == 4));
  }

  @Test
  void followsAChangeOfMembersThoughEveryMonitorThatItKnewGoes() throws IOException {
    Recorder recorder = started(config());
    Await.until("it is at home", () -> !monitors.get(1).connectedNodes.isEmpty());
    cluster.members.clear();
    try (MockMonitor successor = new MockMonitor(cluster)) {
      monitors.forEach(it -> it.sendToAll(new AgentMessage.Members(cluster.members)));
      Await.until("it has moved", () -> !successor.connectedNodes.isEmpty());
      for (MockMonitor monitor : monitors) {
        monitor.close();
      }
      steps(recorder, 100);
      awaitSteps(1, 100);
    }
  }

  @Test
  void losesNothingWhenTwoMonitorsDie() throws IOException {
    Recorder recorder = started(config());
    for (int death = 0; death < 2; death++) {
      steps(recorder, 500);
      intake().close();
      steps(recorder, 500);
      awaitSteps(1, 1000 * (death + 1));
    }
    assertComplete(1, 2000);
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSED", "ISOLATED"})
  void leavesAMonitorThatStalls(Fault fault) throws IOException {
    Recorder recorder = started(config());
    MockMonitor home = monitors.get(1);
    Await.until("it is at home", () -> !home.connectedNodes.isEmpty());
    home.fault = fault;
    steps(recorder, 1000);
    awaitSteps(1, 1000);
    assertComplete(1, 1000);
  }

  /** An outage's gap ends 3 s after it, which is less than an agent has learnt to wait by then. */
  @Test
  void joinsAfterAnOutageWithoutWaitingOutAMonitorThatIsStillMute() throws IOException {
    monitors.forEach(monitor -> monitor.fault = Fault.STARTING);
    MockMonitor mute = monitors.get(0);
    Recorder recorder = sender.open(config());
    Await.until("its patience has grown", () -> mute.hellos.get() >= 4);
    mute.fault = Fault.PAUSED;
    int calls = mute.calls();
    Await.until("it calls the mute one", () -> mute.calls() > calls);

    monitors.get(1).fault = Fault.NONE;

    assertThat(recorder.awaitPlan(Duration.ofSeconds(3))).isTrue();
    steps(recorder, 100);
    awaitSteps(1, 100);
  }

  @Test
  void sendsAgainWhatAMonitorAsksFor() throws IOException {
    Recorder recorder = started(config());
    steps(recorder, 100);
    awaitSteps(1, 100);
    Await.until("it is at home", () -> !monitors.get(1).connectedNodes.isEmpty());
    cluster.batchesOf(1).remove(0L);
    monitors.get(1).sendToAll(new AgentMessage.Resend(0));
    Await.until("it is back", () -> cluster.batchesOf(1).containsKey(0L));
    assertComplete(1, 100);
  }

  @Test
  void aFullSpoolDropsItsOldestBatchesAndSaysHowFarTheyWent() throws IOException {
    Recorder recorder = started(config().withSizes(1 << 19, 1 << 18));
    Await.until("the first batch", () -> !cluster.batchesOf(1).isEmpty());
    monitors.forEach(monitor -> monitor.fault = Fault.ISOLATED);
    long before = recorder.now();
    recorder.unmonitoredPeer("old:2552", true);
    recorder.unmonitoredPeer("old:2552", false);
    Await.until("that is in a batch", () -> recorder.now() > before + 200_000);
    // A batch has at least a byte for each record.
    steps(recorder, 300_000);
    long after = recorder.now();
    Await.until("the ring is drained", () -> recorder.now() > after + 500_000);
    monitors.forEach(monitor -> monitor.fault = Fault.NONE);
    monitors.get(1).close();
    Await.until("the last step", () -> lastStep(1) == 300_000);

    List<BatchHeader> headers = cluster.transcriptOf(1).headers();
    BatchHeader resumed =
        headers.stream().filter(it -> it.number() != headers.indexOf(it)).findFirst().orElseThrow();
    assertThat(resumed.firstSeq()).isPositive();
    assertThat(resumed.latestEarlier()).isGreaterThanOrEqualTo(before);
    Await.until(
        "the dropped notice is said again",
        () -> cluster.transcriptOf(1).notices().toString().contains("old:2552"));
  }

  @ParameterizedTest(name = "and both its clocks then stood still for {0} s")
  @ValueSource(ints = {0, 30})
  void ownsUpToWhatHappenedBeforeItReachedAMonitor(int paused) throws IOException {
    monitors.forEach(monitor -> monitor.fault = Fault.PAUSED);
    Recorder recorder = sender.open(config());
    steps(recorder, 7);
    long missedAt = cluster.now();
    cluster.aheadMicros = paused * 1_000_000L;
    monitors.forEach(monitor -> monitor.fault = Fault.NONE);
    Await.until("it joins", () -> !cluster.batchesOf(1).isEmpty());
    steps(recorder, 1);
    awaitSteps(1, 1);

    Transcript transcript = cluster.transcriptOf(1);
    Notice.Loss loss = (Notice.Loss) transcript.headers().get(0).notices().get(0);
    long error = transcript.headers().get(0).clockErrorMicros();
    assertThat(missedAt).isBetween(loss.from() - error, loss.to() + error);
    assertThat(transcript.entries().get(0).step()).isEqualTo(8);
    assertThat(transcript.entries().get(0).previous()).isEqualTo(Stamp.UNKNOWN);
  }

  @Test
  void doesNotWaitForMonitorsThatAreAllDown() throws IOException {
    for (MockMonitor monitor : monitors) {
      monitor.close();
    }
    Recorder recorder = sender.open(config());
    assertThat(recorder.awaitPlan(Duration.ofDays(1))).isFalse();
    steps(recorder, 10);
    sender.close(Duration.ofDays(1));
  }

  @Test
  void joinsAfreshWhenTheClusterIsAnother() throws IOException {
    Recorder recorder = started(config());
    steps(recorder, 3);
    long oldId = context.stampId();
    long oldBits = context.stampBits();
    awaitSteps(1, 3);
    long confirmed = cluster.now();
    Await.until("later batches", () -> cluster.batchesOf(1).size() > 30);
    cluster.id = 78;
    intake().close();
    // Its first acknowledgement may just have sent the node home, with a welcome from before.
    for (MockMonitor monitor : monitors) {
      monitor.hangUp();
    }
    Await.until("it is a new node", () -> !cluster.batchesOf(2).isEmpty());
    recorder.step(context, actor, "late", oldId, oldBits);
    awaitSteps(2, 1);

    Entry step = cluster.transcriptOf(2).entries().get(0);
    assertThat(step.step()).isEqualTo(4);
    assertThat(step.previous()).isEqualTo(Stamp.UNKNOWN);
    assertThat(step.cause()).matches(Stamp::isUnknown);
    assertThat(cluster.transcriptOf(2).notices())
        .as("a loss, but not of what was confirmed")
        .isNotEmpty()
        .allMatch(notice -> notice instanceof Notice.Loss loss && loss.from() > confirmed);
  }

  @Test
  void followsANewPlan() throws IOException {
    started(config());
    CapturePlan next = new CapturePlan(5, List.of(), List.of(), List.of(), List.of(), List.of());
    cluster.plan = new AgentMessage.Plan(next.encode(), false, 0);
    intake().sendToAll(cluster.plan);
    Await.until(
        "batches carry its version",
        () -> cluster.transcriptOf(1).headers().stream().anyMatch(it -> it.planVersion() == 5));
  }

  @Test
  void aClockThatIsAnHourOffIsMeasuredAway() throws IOException {
    cluster.aheadMicros = 86_400_000_000L; // So that no time from the wall clock would pass.
    Recorder recorder = started(config().withClockSkew(-3_600_000_000L));
    long before = cluster.now();
    steps(recorder, 1);
    long after = cluster.now();
    awaitSteps(1, 1);

    Transcript transcript = cluster.transcriptOf(1);
    BatchHeader header =
        transcript.headers().stream().filter(it -> it.records() > 0).findFirst().orElseThrow();
    long error = header.clockErrorMicros();
    assertThat(error).isLessThan(5_000_000);
    assertThat(transcript.entries().get(0).clock()).isBetween(before - error, after + error);
  }

  @Test
  void everyTimeFromAClockThatStoodStillIsWithinItsBatchsError() throws IOException {
    Recorder recorder = started(config());
    List<Long> earliest = new ArrayList<>();
    for (int freeze = 0; freeze < 4; freeze++) {
      cluster.aheadMicros = 5_000_000L * (freeze + 1);
      earliest.add(cluster.now());
      steps(recorder, 1);
      awaitSteps(1, freeze + 1);
    }

    Transcript transcript = cluster.transcriptOf(1);
    for (BatchHeader header : transcript.headers()) {
      if (header.records() > 0) {
        int step = (int) header.firstSeq();
        assertThat(transcript.entries().get(step).clock() + header.clockErrorMicros())
            .isGreaterThanOrEqualTo(earliest.get(step));
      }
    }
  }

  @Test
  void keepsAWorkingLinkWhileTheMonitorsOwnNamesCannotBeReached() throws IOException {
    List<String> balancer = List.of(cluster.members.remove(0));
    List<MockMonitor> behindNat = monitors.subList(1, 3);
    behindNat.forEach(monitor -> monitor.fault = Fault.PAUSED);
    Recorder recorder = started(RecorderConfig.of("n", balancer));
    Await.until("it tries its own monitor", () -> behindNat.get(1).calls() > 0);
    steps(recorder, 10);
    awaitSteps(1, 10);
    assertThat(monitors.get(0).hellos).hasValue(1);

    monitors.get(0).hangUp();
    steps(recorder, 10);
    awaitSteps(1, 20);
    assertThat(behindNat.get(0).calls() + behindNat.get(1).calls())
        .as("that try, and one more")
        .isEqualTo(2);
    assertComplete(1, 20);
  }

  private RecorderConfig config() {
    return RecorderConfig.of("dispatch-1", cluster.members);
  }

  private Recorder started(RecorderConfig config) throws IOException {
    Recorder recorder = sender.open(config);
    assertThat(recorder.awaitPlan(PATIENCE)).isTrue();
    return recorder;
  }

  private MockMonitor intake() {
    List<MockMonitor> found = new ArrayList<>();
    Await.until(
        "it is connected",
        () -> found.addAll(monitors.stream().filter(it -> !it.connectedNodes.isEmpty()).toList()));
    return found.get(0);
  }

  private void steps(Recorder recorder, int count) {
    for (int step = 0; step < count; step++) {
      recorder.step(context, actor, "tick", context.stampId(), context.stampBits());
      recorder.send(context, "tick");
    }
  }

  private void awaitSteps(int node, int count) {
    Await.until(count + " steps", () -> cluster.transcriptOf(node).entries().size() >= count);
  }

  private long lastStep(int node) {
    List<Entry> entries = cluster.transcriptOf(node).entries();
    return entries.isEmpty() ? 0 : entries.get(entries.size() - 1).step();
  }

  private void assertComplete(int node, int steps) {
    Transcript transcript = cluster.transcriptOf(node);
    assertThat(transcript.notices()).isEmpty();
    assertThat(transcript.entries().stream().map(Entry::step))
        .isEqualTo(LongStream.rangeClosed(1, steps).boxed().toList());
  }
}
