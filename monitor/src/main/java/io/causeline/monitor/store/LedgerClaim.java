package io.causeline.monitor.store;

import io.causeline.engine.host.Timing;
import java.util.function.LongSupplier;

/**
 * The room that the ledger needs for a copy of its database. Another program may fill the disk for
 * only a moment, so the archive owes none until the want has lasted.
 */
public final class LedgerClaim {
  static final long LASTING_MICROS = 3 * Timing.PROMISE;

  /** The ledger may want nothing between two tries, and that is still the same want. */
  private static final long BETWEEN_TRIES_MICROS = Timing.PROMISE;

  private final LongSupplier wanted;
  private final LongSupplier monotonic;
  private boolean lacks;
  private long lacksSince;
  private boolean pauses;
  private long pausesSince;

  /** {@code wanted} gives how many bytes should be free, or 0 while no copy is due. */
  public LedgerClaim(LongSupplier wanted, LongSupplier monotonic) {
    this.wanted = wanted;
    this.monotonic = monotonic;
  }

  long wantedBytes() {
    return wanted.getAsLong();
  }

  /** Call it often. Free bytes and the want both fall during a copy, so read the bytes first. */
  synchronized long owedBytes(long freeBytes) {
    long want = wanted.getAsLong();
    long now = monotonic.getAsLong();
    pausesSince = pauses ? pausesSince : now;
    pauses = want == 0;
    if (want <= freeBytes) {
      // Only a pause that was seen ends the want. On starved cores, calls may be far apart.
      lacks &= pauses && now - pausesSince <= BETWEEN_TRIES_MICROS;
      return 0;
    }
    lacksSince = lacks ? lacksSince : now;
    lacks = true;
    return now - lacksSince >= LASTING_MICROS ? want - freeBytes : 0;
  }
}
