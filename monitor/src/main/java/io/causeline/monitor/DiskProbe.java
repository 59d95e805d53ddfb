package io.causeline.monitor;

import io.causeline.engine.host.Timing;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Finds out whether this monitor's disk stalls, once the ledger stands still. It counts the
 * exchange's ticks, so that a pause of this process does not count.
 */
final class DiskProbe {
  private static final long PROBED_AFTER_MICROS = 2 * Timing.QUICK_RETRY;
  private static final long TICKS_OF_A_STALL = Timing.MONITOR_SILENT / Exchange.TICK_MICROS;

  private final Supplier<CompletableFuture<?>> sync;
  private CompletableFuture<?> synced = CompletableFuture.completedFuture(null);
  private long ticks;

  DiskProbe(Supplier<CompletableFuture<?>> sync) {
    this.sync = sync;
  }

  void tick(long ledgerStillMicros) {
    ticks = synced.isDone() ? 0 : ticks + 1;
    if (ticks == 0
        && ledgerStillMicros > PROBED_AFTER_MICROS
        && ledgerStillMicros < Timing.PROMISE) {
      synced = sync.get();
    }
  }

  boolean stalls() {
    return ticks >= TICKS_OF_A_STALL;
  }
}
