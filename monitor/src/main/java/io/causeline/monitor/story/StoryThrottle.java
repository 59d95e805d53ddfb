package io.causeline.monitor.story;

import io.causeline.engine.host.SpareTime;
import io.causeline.engine.host.Timing;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Holds a story's work back while checking is late, and ends it once it is not wanted. */
record StoryThrottle(BooleanSupplier checkingIsLate, BooleanSupplier isWanted)
    implements SpareTime {
  private static final long POLL_NANOS = 10_000_000;

  /**
   * The lag of all monitors is read from the ledger. With few findings that is written only once a
   * second, so it trails even a healthy cluster, and gets a wider limit.
   */
  static boolean isLate(long ownLagMicros, long lagOfAllMicros) {
    return ownLagMicros > Timing.WELL_IN_TIME || lagOfAllMicros > Timing.AGENT_RESENDS;
  }

  @Override
  public void awaitTurn() {
    requireWanted();
    while (checkingIsLate.getAsBoolean()) {
      pause();
    }
  }

  /** A thread that takes this long, as with a disk that hangs, leaves the answer to others. */
  @Override
  public <T> @Nullable T await(CompletableFuture<@Nullable T> result) {
    try {
      return result.get(Timing.PROMISE, TimeUnit.MICROSECONDS);
    } catch (InterruptedException | TimeoutException givenUp) {
      throw new CancellationException();
    } catch (ExecutionException bug) {
      throw new IllegalStateException(bug);
    }
  }

  void pause() {
    LockSupport.parkNanos(POLL_NANOS);
    requireWanted();
  }

  void requireWanted() {
    if (!isWanted.getAsBoolean()) {
      throw new CancellationException();
    }
  }
}
