package io.causeline.ledger;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The {@link Basis} for a request that names none: the latest change that this monitor knew before
 * the request can have reached it. The request may have lain in a socket while the process stood
 * still, and on waking the monitor reads it and catches up at once. So a change counts as known
 * only when the process has run for a while since. One thread updates.
 */
final class SettledChanges {
  /** Several short waits, of which a pause can use up only one. */
  private static final int STEPS = 5;

  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(35);

  /** After a pause this long, a process has so much to do that it gets more time. */
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long WAKING_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Timers timers;
  private final LongSupplier nanos;
  private long latest = -1;
  private boolean everReady;
  private boolean wasReady;
  private volatile long settled = -1;
  private volatile long tickedAtNanos;
  private volatile long awakeAtNanos;

  SettledChanges(Timers timers, LongSupplier nanos) {
    this.timers = timers;
    this.nanos = nanos;
    tickedAtNanos = nanos.getAsLong();
    awakeAtNanos = tickedAtNanos;
  }

  long number() {
    return settled;
  }

  /** Whether a request that is read now may have waited out a pause. */
  boolean waking() {
    long now = nanos.getAsLong();
    return now - tickedAtNanos > PAUSE_NANOS || awakeAtNanos - now > 0;
  }

  /** Call it at least twice a second. */
  void tick(boolean ready) {
    long now = nanos.getAsLong();
    if (now - tickedAtNanos > PAUSE_NANOS) {
      awakeAtNanos = now + WAKING_NANOS;
    }
    tickedAtNanos = now;
    // A client that has waited for this monitor to be ready sends its change at once.
    if (ready && !wasReady && (!everReady || !waking())) {
      settled = latest;
    }
    everReady |= ready;
    wasReady = ready;
  }

  void onStored(long lastChange) {
    if (lastChange > latest) {
      latest = lastChange;
      settle(lastChange, STEPS);
    }
  }

  /** Completes when a change that was just stored may be acknowledged. Any thread may call it. */
  CompletableFuture<Void> acknowledgement(long change) {
    CompletableFuture<Void> due = new CompletableFuture<>();
    timers.after(
        TimeUnit.MILLISECONDS.toNanos(RecentChanges.UNACKNOWLEDGED_MILLIS),
        () -> completeOnceSettled(change, due));
    // A ledger that closes drops its timers.
    return due.completeOnTimeout(null, 2 * WAKING_NANOS, TimeUnit.NANOSECONDS);
  }

  private void completeOnceSettled(long change, CompletableFuture<Void> due) {
    if (settled >= change) {
      due.complete(null);
    } else if (!due.isDone()) {
      timers.after(STEP_NANOS, () -> completeOnceSettled(change, due));
    }
  }

  private void settle(long change, int stepsLeft) {
    if (stepsLeft > 0 || waking()) {
      timers.after(STEP_NANOS, () -> settle(change, stepsLeft - 1));
    } else {
      settled = Math.max(settled, change);
    }
  }
}
