package io.causeline.recorder;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Stops threads in a JVM that is about to halt. With no agent it would have halted already, so the
 * agent's wait for its last records must not let the application do what nobody records.
 */
public final class ExitBarrier {
  /** Far longer than an exit takes. It only frees a lock that the halt turns out to need. */
  private static final Duration LIMIT = Duration.ofSeconds(10);

  private volatile @Nullable Thread exiting;
  private volatile long until;

  /** From now on, {@link #hold} stops every thread but the caller's. */
  public void begin() {
    until = System.nanoTime() + LIMIT.toNanos();
    exiting = Thread.currentThread();
  }

  public boolean hasBegun() {
    return exiting != null;
  }

  /** Returns at once unless the standstill has begun. */
  public void hold() {
    Thread spared = exiting;
    if (spared == null || spared.equals(Thread.currentThread())) {
      return;
    }
    boolean interrupted = false;
    while (until - System.nanoTime() > 0) {
      interrupted |= Thread.interrupted();
      LockSupport.parkNanos(until - System.nanoTime());
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
