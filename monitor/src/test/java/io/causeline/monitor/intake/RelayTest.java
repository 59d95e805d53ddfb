package io.causeline.monitor.intake;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.HeapPool;
import io.causeline.monitor.peer.FiveMonitors;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayTest {
  /** Its holders are a, b and e, and then come c and d. */
  private static final long SLICE = 100;

  private final FiveMonitors cluster = new FiveMonitors();
  private final NodeMarks marks = new NodeMarks();
  private final Relay relay =
      new Relay(
          cluster.surroundings(),
          cluster::assignment,
          marks,
          (header, batch) -> true,
          HeapPool.unlimited().share(HeapPool.Use.RELAYED_BATCHES, 1 << 20));

  RelayTest() {
    add(1);
    add(2);
    add(3);
    cluster.takeReceivers();
  }

  @Test
  void aLinkThatIsSlowOrBackedUpGetsNothingTwice() {
    cluster.backedUp.add("e");
    for (int node = 1; node <= 3; node++) {
      assertThat(after(500_000)).isEmpty();
      confirm("b", node);
    }
    assertThat(after(5_000_000)).isEmpty();
    assertThat(marks.of(1).nextBatch()).as("with two copies").isZero();

    confirm("e", 1);
    after(0);
    assertThat(marks.of(1).nextBatch()).isEqualTo(2);
  }

  @Test
  void aCopyThatALaterOneHasOvertakenIsSentAgainOnce() {
    confirm("b", 2);
    assertThat(after(0)).containsExactly("b");

    confirm("b", 1);
    assertThat(after(0)).as("the third is not overtaken by the repeat").isEmpty();
  }

  @Test
  void aBatchIsNotConfirmedBeforeTheLedgerHasItsNews() {
    var stored = new CompletableFuture<Void>();
    add(4, stored);
    add(5, CompletableFuture.failedFuture(new IllegalStateException()));
    for (int node = 4; node <= 5; node++) {
      confirm("b", node);
      confirm("e", node);
    }
    after(0);
    assertThat(marks.of(4).nextBatch()).isZero();

    stored.complete(null);
    after(0);
    assertThat(marks.of(4).nextBatch()).isEqualTo(2);
    assertThat(marks.of(5).nextBatch()).isZero();
  }

  @Test
  void aHolderThatHasStoppedIsPassedOver() {
    IntStream.rangeClosed(1, 3).forEach(node -> confirm("b", node));

    assertThat(after(700_000)).hasSize(3).doesNotContain("e", "b");
  }

  @Test
  void agentsArePausedOnlyWhenMoreLinksBackUpThanTwoDeathsExplain() {
    cluster.backedUp.addAll(List.of("b", "c"));
    after(0);
    assertThat(relay.isFull()).isFalse();

    cluster.backedUp.add("d");
    after(0);
    assertThat(relay.isFull()).isTrue();
  }

  private List<String> after(long micros) {
    cluster.pass(micros);
    relay.tick();
    return cluster.takeReceivers();
  }

  private void add(int node) {
    add(node, CompletableFuture.completedFuture(null));
  }

  private void add(int node, CompletableFuture<?> noted) {
    long since = Slices.firstMicro(SLICE);
    long end = Slices.lastMicro(SLICE);
    relay.add(
        new BatchHeader(node, 1, true, false, false, 0, 0, since, end, 0, 0, 0, 0, List.of()),
        new byte[1],
        noted);
  }

  private void confirm(String peer, int node) {
    relay.confirmed(peer, new ByteWriter().varint(Stamp.record(node, 1)).toArray());
  }
}
