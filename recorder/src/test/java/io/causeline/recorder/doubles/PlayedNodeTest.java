package io.causeline.recorder.doubles;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.recorder.ActorState;
import io.causeline.recorder.Await;
import io.causeline.recorder.Context;
import io.causeline.recorder.MockMonitor;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.shipper.Sender;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Notice;
import io.causeline.wire.Slices;
import io.causeline.wire.batch.FinishedBatch;
import io.causeline.wire.protocol.AgentMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PlayedNodeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final long RECORDED_AT = 1_000 * Notice.Ties.REPEAT_MICROS;

  private final MockMonitor.Cluster cluster = new MockMonitor.Cluster();
  private final List<MockMonitor> monitors =
      List.of(new MockMonitor(cluster), new MockMonitor(cluster));
  private final Sender sender = Sender.start();

  PlayedNodeTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    sender.close();
    for (MockMonitor monitor : monitors) {
      monitor.close();
    }
  }

  @Test
  void sendsTheBytesOfALiveNodeThoughItsMonitorDies() throws IOException {
    PlayedNode node = join();
    Await.until("it is at home", () -> !monitors.get(1).connectedNodes.isEmpty());
    long start = Slices.firstMicro(Slices.of(cluster.now()) + 8);
    node.startAt(start);
    Await.until("it plays", () -> cluster.now() > start + 2 * Slices.MICROS);
    monitors.get(1).close();
    node.awaitGoodbye(System.nanoTime() + PATIENCE.toNanos());

    List<byte[]> played = List.copyOf(cluster.batchesOf(1).values());
    long joined = BatchHeader.read(played.get(0)).watermark() + 1 - Slices.MICROS;
    List<byte[]> live = run(joined, start);
    assertThat(played).hasSameSizeAs(live);
    for (int at = 0; at < live.size(); at++) {
      int error = BatchHeader.read(played.get(at)).clockErrorMicros() + 1_000;
      assertThat(FinishedBatch.withClockError(played.get(at), error))
          .as("batch %d", at)
          .isEqualTo(FinishedBatch.withClockError(live.get(at), error));
    }
    BatchHeader last = BatchHeader.read(live.get(live.size() - 1));
    assertThat(cluster.goodbyes.get(1))
        .isEqualTo(new AgentMessage.Goodbye(last.number(), true, last.watermark()));
    assertThat(cluster.now()).isGreaterThan(last.watermark() - Slices.MICROS);
  }

  @Test
  void leavesCleanlyIfItIsGivenAnotherId() {
    cluster.lastNode.set(6);

    assertThatThrownBy(this::join).hasMessageContaining("a tape needs a new cluster");
    assertThat(cluster.goodbyes.get(7)).matches(AgentMessage.Goodbye::clean);
  }

  @Test
  void leavesCleanlyUnderOtherRules() {
    var other = new CapturePlan(2, List.of(), List.of(), List.of(), List.of(), List.of());
    cluster.plan = new AgentMessage.Plan(other.encode(), false, 0);

    assertThatThrownBy(this::join).hasMessageContaining("only the tape's rules");
    assertThat(cluster.goodbyes.get(1)).matches(AgentMessage.Goodbye::clean);
  }

  private PlayedNode join() throws IOException {
    List<PlayedNode.Recorded> batches =
        run(RECORDED_AT - 2 * Slices.MICROS, RECORDED_AT).stream()
            .skip(2)
            .map(
                it ->
                    new PlayedNode.Recorded(BatchHeader.read(it).watermark(), ByteBuffer.wrap(it)))
            .toList();
    var track = new PlayedNode.Track(1, CapturePlan.EMPTY, RECORDED_AT, batches);
    var node = PlayedNode.join(sender, RecorderConfig.of("n", cluster.members), track, PATIENCE);
    node.awaitClock(PATIENCE);
    return node;
  }

  /** The batches of a node that idles until {@code start}, takes steps for 0.8 s, and exits. */
  private static List<byte[]> run(long joined, long start) {
    List<byte[]> batches = new ArrayList<>();
    AtomicLong now = new AtomicLong(joined);
    var node = new MemoryNode(1, CapturePlan.EMPTY, 256, () -> now.get() * 1_000, batches::add);
    Context context = new Context();
    ActorState actor = new ActorState("Dock", "D-1", null, () -> "");
    while (now.addAndGet(25_000) < start + 8 * Slices.MICROS) {
      node.setClock();
      node.flushWholeSlices();
      if (now.get() >= start) {
        context.push();
        node.recorder().step(context, actor, "Release", 0, 0);
        context.pop();
      }
    }
    node.recorder().peerGone(9);
    node.recorder().close();
    return batches;
  }
}
