package io.causeline.ledger.membership;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Notices that the process has stood still, and may have missed anything. One thread ticks. */
public final class Pauses {
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long WAKING_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LongSupplier nanos;
  private volatile long tickedAtNanos;
  private volatile long awakeAtNanos;

  public Pauses(LongSupplier nanos) {
    this.nanos = nanos;
    tickedAtNanos = nanos.getAsLong();
    awakeAtNanos = tickedAtNanos;
  }

  /** Whether a request that is read now may have waited out a pause. */
  public boolean waking() {
    long now = nanos.getAsLong();
    return now - tickedAtNanos > PAUSE_NANOS || awakeAtNanos - now > 0;
  }

  /** Call it at least twice a second. */
  public void tick() {
    long now = nanos.getAsLong();
    if (now - tickedAtNanos > PAUSE_NANOS) {
      awakeAtNanos = now + WAKING_NANOS;
    }
    tickedAtNanos = now;
  }
}
