package io.causeline.ledger.raft;

import io.causeline.ledger.DelayedTasks;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.group.Membership;
import io.causeline.ledger.raft.PeerCalls.Call;
import io.causeline.ledger.store.Entries;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's duty of logging every monitor's writes, in as few entries as their urgency allows.
 */
public final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

  /** Monitors send their findings at about the same moment, and the first waits for the rest. */
  private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** An entry costs about the same whatever it holds, so a straggler waits for the next round. */
  private static final long ROUND_NANOS =
      Outbox.HOLD_NANOS + GATHER_NANOS + TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * After an entry, an urgent one waits this many times as long as that took to commit, and at most
   * 50 ms. So readers share entries, and the busier the monitors are, the more.
   */
  private static final int REST_PER_COMMIT = 5;

  private static final long REST_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int ENTRY_BYTES = 1 << 20;
  private static final int WAITING_MAX = 4 * Membership.MEMBERS_MAX;
  static final long ROUTINE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The answer to a batch that is not taken, since its gaps have been too long on their way. */
  static final byte[] TOO_LATE = {1};

  public final LateGaps lateGaps = new LateGaps();
  private final Supplier<@Nullable RaftInstance> instance;
  private final LongSupplier clock;
  private final LongSupplier listeningSince;
  private final DelayedTasks timers;
  private final Queue<byte[]> waiting = new ArrayDeque<>();
  private boolean routineDue;
  private long waitingSinceNanos;
  private boolean gathering;
  private boolean resting;
  private long gatheredAtNanos = System.nanoTime();
  private long loggedAtNanos = System.nanoTime();
  private volatile long restNanos;

  public Leadership(
      Supplier<@Nullable RaftInstance> instance, LedgerConfig config, DelayedTasks timers) {
    this.instance = instance;
    clock = config.clock();
    listeningSince = config.listeningSince();
    this.timers = timers;
  }

  public Map<Call, PeerCalls.Handler> handlers() {
    return Map.of(
        Call.WRITE, batch -> write(batch, Urgency.NOW),
        Call.GATHER, batch -> write(batch, Urgency.SOON),
        Call.PROGRESS, batch -> write(batch, Urgency.ROUTINE));
  }

  /** Takes a batch. Its sender learns of success by applying it, and otherwise sends it again. */
  public synchronized byte[] write(byte[] batch, Urgency urgency) throws IOException {
    boolean urgent = urgency.compareTo(Urgency.NOW) >= 0;
    RaftInstance current = instance.get();
    if (current == null || !current.leading() || waiting.size() >= WAITING_MAX) {
      throw new IOException("not the leader, or too busy");
    } else if (lateGaps.areLate(Entries.goodThrough(batch), clock.getAsLong())) {
      return TOO_LATE;
    }
    waitingSinceNanos = waiting.isEmpty() ? System.nanoTime() : waitingSinceNanos;
    waiting.add(batch);
    long restLeft = loggedAtNanos + restNanos - System.nanoTime();
    if (urgent && (restLeft <= 0 || batch.length >= Outbox.BATCH_BYTES)) {
      flush();
    } else if (urgent && !resting) {
      resting = true;
      timers.after(restLeft, this::endRest);
    } else if (urgency == Urgency.ROUTINE && !routineDue) {
      routineDue = true;
      timers.after(ROUTINE_NANOS, this::endRoutineWait);
    } else if (urgency == Urgency.SOON && !gathering) {
      gathering = true;
      long roundLeft = gatheredAtNanos + ROUND_NANOS - System.nanoTime();
      timers.after(Math.max(GATHER_NANOS, roundLeft), this::endGathering);
    }
    return PeerCalls.NOTHING;
  }

  private synchronized void endRoutineWait() {
    long left = waitingSinceNanos + ROUTINE_NANOS - System.nanoTime();
    routineDue = !waiting.isEmpty() && left > 0;
    if (routineDue) {
      timers.after(left, this::endRoutineWait);
    } else {
      flush();
    }
  }

  private synchronized void endRest() {
    resting = false;
    flush();
  }

  private synchronized void endGathering() {
    gathering = false;
    gatheredAtNanos = System.nanoTime();
    flush();
  }

  /** Logs all that waits, in one entry or more. */
  private void flush() {
    while (!waiting.isEmpty()) {
      List<byte[]> batches = new ArrayList<>();
      for (int bytes = 0; bytes < ENTRY_BYTES && !waiting.isEmpty(); ) {
        byte[] batch = waiting.remove();
        batches.add(batch);
        bytes += batch.length;
      }
      append(batches);
    }
  }

  private void append(List<byte[]> batches) {
    RaftInstance current = instance.get();
    try {
      if (current != null && current.leading()) {
        long began = System.nanoTime();
        loggedAtNanos = began;
        var unused =
            current
                .append(Entries.entry(clock.getAsLong(), listeningSince.getAsLong(), batches))
                .thenRun(() -> committed(System.nanoTime() - began));
      }
    } catch (IOException e) {
      LOG.debug("an entry was not logged; its senders will try again", e);
    }
  }

  private void committed(long tookNanos) {
    restNanos = Math.min(REST_NANOS_MAX, REST_PER_COMMIT * tookNanos);
  }
}
