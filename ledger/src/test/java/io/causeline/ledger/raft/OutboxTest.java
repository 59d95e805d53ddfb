package io.causeline.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Codec;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.store.Head;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OutboxTest implements Outbox.Courier {
  private long now = 1;
  private final List<Runnable> timers = new ArrayList<>();
  private final Outbox outbox =
      new Outbox(this, (nanos, task) -> timers.add(task), () -> now, () -> now / 1_000);
  private final List<Integer> batchSizes = new ArrayList<>();

  @Test
  void writesWaitForTheRoundThatAnEntryBegan() {
    outbox.onApplied(Map.of());
    add(false);
    add(false);
    outbox.onApplied(Map.of());
    assertThat(batchSizes).isEmpty();

    now += Outbox.HOLD_NANOS;
    timers.remove(0).run();

    assertThat(batchSizes).containsExactly(2);
  }

  @Test
  void aLongRoundEndsByClusterTimeWhateverEntriesCome() {
    outbox.useLongRounds(true);
    now = 1_250_000_000;
    add(false);
    now = 1_639_000_000;
    outbox.onApplied(Map.of());
    add(false);
    assertThat(batchSizes).isEmpty();

    now = 1_640_000_000;
    timers.remove(0).run();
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
  void theLeadersGapOvertakesAFloodOfReports() {
    outbox.onApplied(Map.of());
    byte[] large = Codec.write(new Command.Assign(List.of("x".repeat(Outbox.BATCH_BYTES))));
    for (int write = 0; write < 3; write++) {
      outbox.add(new Outbox.Write(large, Urgency.SOON, new CompletableFuture<>()));
    }
    var flagged = new CompletableFuture<Long>();
    outbox.add(
        new Outbox.Write(Codec.write(new Command.Flag(List.of(), 1)), Urgency.FIRST, flagged));
    outbox.onApplied(Map.of(outbox.session, new Head.Receipt(1, Map.of())));

    assertThat(flagged).isCompleted();
  }

  @Test
  void aSlowLeaderGetsCopiesEverLessOften() {
    long start = now;
    add(true);
    while (batchSizes.size() < 3) {
      now += 20_000_000;
      outbox.pump();
    }

    assertThat(Duration.ofNanos(now - start)).isGreaterThan(Duration.ofSeconds(3));
  }

  @Override
  public Voter leader() {
    return new Voter("leader", "life", "");
  }

  @Override
  public CompletableFuture<byte[]> send(Voter leader, byte[] batch, Urgency urgency) {
    batchSizes.add(Codec.read(batch, Command.Batch.class).commands().size());
    return new CompletableFuture<>();
  }

  private void add(boolean urgent) {
    outbox.add(
        new Outbox.Write(
            Outbox.BARRIER, urgent ? Urgency.NOW : Urgency.SOON, new CompletableFuture<>()));
  }
}
