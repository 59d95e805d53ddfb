package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OutboxTest implements Outbox.Courier {
  private final BlockingQueue<Runnable> timers = new LinkedBlockingQueue<>();
  private final Outbox outbox =
      new Outbox(
          this,
          (nanos, task) ->
              CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, timers::add)
                  .execute(task));
  private final List<Integer> batchSizes = new ArrayList<>();

  @Test
  void writesWaitForTheRoundThatAnEntryBegan() throws Exception {
    outbox.onApplied(Map.of());
    add(false);
    add(false);
    outbox.onApplied(Map.of());
    assertThat(batchSizes).isEmpty();

    timers.take().run();

    assertThat(batchSizes).containsExactly(2);
  }

  @Test
  void anUrgentWriteTakesTheWaitingOnesWithItAtOnce() {
    outbox.onApplied(Map.of());
    add(false);
    add(true);

    assertThat(batchSizes).containsExactly(2);
  }

  @Test
  void aSlowLeaderGetsCopiesEverLessOften() throws Exception {
    long start = System.nanoTime();
    add(true);
    while (batchSizes.size() < 3) {
      Thread.sleep(20);
      outbox.pump();
    }

    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofSeconds(3));
  }

  @Override
  public Voter leader() {
    return new Voter("leader", "life", "");
  }

  @Override
  public CompletableFuture<?> send(Voter leader, byte[] batch, Urgency urgency) {
    batchSizes.add(Codec.read(batch, Command.Batch.class).commands().size());
    return new CompletableFuture<>();
  }

  private void add(boolean urgent) {
    outbox.add(
        Codec.write(new Command.Barrier()),
        urgent ? Urgency.NOW : Urgency.SOON,
        new CompletableFuture<>());
  }
}
