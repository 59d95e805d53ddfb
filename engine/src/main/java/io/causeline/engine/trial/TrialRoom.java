package io.causeline.engine.trial;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.StateMemory;
import io.causeline.engine.host.Timing;
import io.causeline.report.Report;
import io.causeline.wire.Slices;
import java.nio.LongBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * What one trial may use.
 *
 * @param spill for the open matches and earlier events that the heap has no room for
 * @param indexes for the indexes of earlier slices, which a search would otherwise link again
 * @param batches for those slices' batches, which it would otherwise fetch again
 * @param executor it must start each task at once
 * @param groupOf the id that the ledger would give a report's group
 */
public record TrialRoom(
    long heapBytes,
    StateMemory spill,
    StateMemory indexes,
    StateMemory batches,
    int threads,
    Executor executor,
    Function<Report, String> groupOf) {

  /** A piece's header, and its entries in the engine's index. */
  private static final long PIECE_BYTES = 160;

  private static final long SEARCH_MICROS_LEAST = 10_000_000;

  EngineConfig engineConfig(long liveNodes) {
    var config = new EngineConfig(part(0.2));
    config.archiveBytes = part(0.05);
    config.chainBytesMax = part(0.08);
    config.sliceCellBytesMax = part(0.05);
    // One monitor holds the whole cluster's keys, and only their rows can go to a file.
    config.keysMax = part(0.36) / EngineConfig.KEY_BYTES;
    var stateLeft = new AtomicLong(part(0.05));
    config.stateMemory =
        longs ->
            stateLeft.addAndGet(-(long) longs * Long.BYTES) < 0
                ? spill.allocate(longs)
                : LongBuffer.allocate(longs);
    config.indexMemory = indexes;
    config.threads = threads;
    // An engine indexes the pieces of twice the time that it searches, and a minute.
    long indexed = part(0.12) / PIECE_BYTES / Math.max(1, liveNodes) * Slices.MICROS;
    long fitting = (indexed - 6 * Timing.PROMISE) / 2;
    config.searchMicros = Math.max(SEARCH_MICROS_LEAST, Math.min(config.searchMicros, fitting));
    return config;
  }

  long batchBytes() {
    return part(0.04);
  }

  long findingsBytes() {
    return part(0.05);
  }

  private long part(double share) {
    return (long) (share * (double) heapBytes);
  }
}
