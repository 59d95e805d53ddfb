package io.causeline.ledger.raft;

import io.causeline.ledger.Codec;
import io.causeline.ledger.DelayedTasks;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.Series;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.store.Entries;
import io.causeline.ledger.store.Head.Outcome;
import io.causeline.ledger.store.Head.Receipt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets this process's writes into the log, in order and once each. One batch is out at a time, and
 * is sent again until its receipt shows in the local store. Confined to one thread.
 *
 * <p>Writes that are not urgent go in rounds. Every monitor holds them for the same time after it
 * has applied an entry, so all send at about the same moment, and the leader need not wait long to
 * put them in one entry. Long rounds go by cluster time instead, as the agents' batches do.
 */
public final class Outbox {
  public static final byte[] BARRIER = Codec.write(new Command.Barrier());
  public static final int BATCH_BYTES = 1 << 20;
  public static final int COMMAND_BYTES_MAX = 3 << 20;
  static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(165);
  private static final long RESEND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RESEND_NANOS_MAX = TimeUnit.SECONDS.toNanos(8);

  /** The way to the leader. */
  public interface Courier {
    @Nullable Voter leader();

    CompletableFuture<byte[]> send(Voter leader, byte[] batch, Urgency urgency);
  }

  /** {@code series} is null for a write that depends on no other. */
  public record Write(
      byte[] json,
      Urgency urgency,
      CompletableFuture<Long> result,
      @Nullable Series series,
      long goodThrough) {

    public Write(byte[] json, Urgency urgency, CompletableFuture<Long> result) {
      this(json, urgency, result, null, Long.MAX_VALUE);
    }

    boolean failIfRefused() {
      boolean refused = series != null && series.isRefused();
      if (refused) {
        result.completeExceptionally(new RefusedException("gaps were too long on their way"));
      }
      return refused;
    }
  }

  public final long session = ThreadLocalRandom.current().nextLong();
  private final Courier courier;
  private final DelayedTasks timers;
  private final LongSupplier nanos;
  private final LongSupplier clusterTime;
  private final Deque<Write> queued = new ArrayDeque<>();
  private final List<Write> out = new ArrayList<>();
  private long number;
  private @Nullable Voter sentTo;
  private long sentAtNanos;
  private long resendNanos;
  private Urgency sentWith = Urgency.ROUTINE;
  private boolean full;
  private long heldSinceNanos;
  private long longRoundEndsAtNanos;
  private volatile boolean longRounds;
  private boolean waitingForHold;
  private CompletableFuture<byte[]> delivery = CompletableFuture.completedFuture(PeerCalls.NOTHING);
  private volatile long outSinceNanos;

  public Outbox(
      Courier courier, DelayedTasks timers, LongSupplier nanos, LongSupplier clusterTime) {
    this.clusterTime = clusterTime;
    this.nanos = nanos;
    heldSinceNanos = nanos.getAsLong() - HOLD_NANOS;
    this.courier = courier;
    this.timers = timers;
  }

  /** A write whose result is completed by someone else before it is sent is dropped. */
  public void add(Write write) {
    if (queued.isEmpty()) {
      long left = longRounds ? Ledger.microsUntilLongRoundIsSent(clusterTime.getAsLong()) : 0;
      longRoundEndsAtNanos = nanos.getAsLong() + left * 1_000;
    }
    Urgency urgency = write.urgency();
    if (urgency == Urgency.FIRST) {
      queued.addFirst(write);
    } else {
      queued.addLast(write);
    }
    if (out.isEmpty() || urgency.compareTo(sentWith) > 0) {
      pump();
    }
  }

  /** Whether a store with these sessions has reached past the start of this process. */
  public boolean isKnownTo(Map<Long, Receipt> sessions) {
    return sessions.containsKey(session);
  }

  public void onApplied(Map<Long, Receipt> sessions) {
    if (nanos.getAsLong() - heldSinceNanos >= HOLD_NANOS) {
      heldSinceNanos = nanos.getAsLong();
    }
    Receipt receipt = sessions.get(session);
    if (out.isEmpty() || receipt == null || receipt.number() != number) {
      // The entry may be a new leader's first.
      pump();
      return;
    }
    List<Write> done = List.copyOf(out);
    out.clear();
    outSinceNanos = 0;
    pump();
    for (int i = 0; i < done.size(); i++) {
      Outcome outcome = receipt.outcomes().getOrDefault(i, new Outcome(0, null));
      if (outcome.refusal() == null) {
        done.get(i).result().complete(outcome.value());
      } else {
        done.get(i).result().completeExceptionally(new RefusedException(outcome.refusal()));
      }
    }
  }

  /** For any thread. */
  public void useLongRounds(boolean longRounds) {
    this.longRounds = longRounds;
  }

  /** Sends what is due. */
  public void pump() {
    Voter leader = courier.leader();
    if (leader == null) {
      sentTo = null;
      queued.removeIf(write -> write.result().isDone());
      return;
    }
    if (!out.isEmpty() && isTooLate()) {
      withdrawLateGaps();
    }
    if (out.isEmpty() && !queued.isEmpty()) {
      if (holdLeftNanos() <= 0 || full || urgencyOf(queued).compareTo(Urgency.NOW) >= 0) {
        fill();
      } else if (!waitingForHold) {
        waitingForHold = true;
        timers.after(holdLeftNanos(), this::endHold);
      }
    }
    // A batch that holds up a more urgent write is sent again, to be logged sooner.
    Urgency urgency = full ? Urgency.NOW : urgencyOf(queued).or(urgencyOf(out));
    boolean due =
        !leader.equals(sentTo)
            || urgency.compareTo(sentWith) > 0
            || delivery.isCompletedExceptionally()
            || nanos.getAsLong() - sentAtNanos
                > resendNanos + (sentWith == Urgency.ROUTINE ? Leadership.ROUTINE_NANOS : 0);
    if (due && !out.isEmpty()) {
      long goodThrough = out.stream().mapToLong(Write::goodThrough).min().orElseThrow();
      byte[] batch =
          Entries.batch(session, number, goodThrough, out.stream().map(Write::json).toList());
      // A leader that took the batch is most likely slow, and each copy makes it slower.
      boolean taken = leader.equals(sentTo) && !delivery.isCompletedExceptionally();
      resendNanos = taken ? Math.min(2 * resendNanos, RESEND_NANOS_MAX) : RESEND_NANOS;
      sentTo = leader;
      sentAtNanos = nanos.getAsLong();
      sentWith = urgency;
      delivery = courier.send(leader, batch, urgency);
    }
  }

  /** Whether a batch that failed to reach the leader needs {@link #pump} to be called again. */
  public boolean isRetrying() {
    return !out.isEmpty() && delivery.isCompletedExceptionally();
  }

  /** How long the batch that is out has gone unanswered. For any thread. */
  public long stalledMillis() {
    long since = outSinceNanos;
    return since == 0 ? 0 : TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong() - since);
  }

  public void failAll(RuntimeException cause) {
    out.forEach(write -> write.result().completeExceptionally(cause));
    queued.forEach(write -> write.result().completeExceptionally(cause));
  }

  private boolean isTooLate() {
    return !delivery.isCompletedExceptionally()
        && Arrays.equals(delivery.getNow(PeerCalls.NOTHING), Leadership.TOO_LATE);
  }

  /** An earlier copy of the batch may yet be stored, so it keeps its number and its places. */
  private void withdrawLateGaps() {
    for (Write write : out) {
      if (write.series() != null && write.goodThrough() != Long.MAX_VALUE) {
        write.series().refuse();
      }
    }
    out.replaceAll(
        write ->
            write.failIfRefused() ? new Write(BARRIER, write.urgency(), write.result()) : write);
    sentTo = null;
  }

  private long holdLeftNanos() {
    return (longRounds ? longRoundEndsAtNanos : heldSinceNanos + HOLD_NANOS) - nanos.getAsLong();
  }

  private void endHold() {
    waitingForHold = false;
    pump();
  }

  private static Urgency urgencyOf(Collection<Write> writes) {
    Urgency most = Urgency.ROUTINE;
    for (Write write : writes) {
      most = most.or(write.urgency());
    }
    return most;
  }

  private void fill() {
    for (int bytes = 0; bytes < BATCH_BYTES && !queued.isEmpty(); ) {
      Write write = queued.remove();
      if (!write.failIfRefused() && !write.result().isDone()) {
        out.add(write);
        bytes += write.json().length;
      }
    }
    if (!out.isEmpty()) {
      number++;
      full = !queued.isEmpty();
      sentTo = null;
      outSinceNanos = nanos.getAsLong();
    }
  }
}
