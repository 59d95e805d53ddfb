package io.causeline.engine.owner;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.Slices;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the monitors' late passes in step while slices are large. A slice's owner can then keep few
 * cells, and would link the slice again for each monitor that came later.
 */
final class LateStep {
  /** The part of {@link EngineConfig#sliceBytes} that the cells between two passes may take. */
  private static final int PART_OF_MEMORY = 16;

  /** With room for so many slices' cells, the passes need not know of each other. */
  private static final long SLICES_AMPLE = 3 * Timing.PROMISE / Slices.MICROS;

  /** So many of a partition's keys may be fetching chains, which takes far longer than the rest. */
  private static final int LONG_SEARCHES = 8;

  /** A pass that has come no further for {@link Timing#NODE_SILENT} is not waited for. */
  private record Reached(long slice, long at) {}

  private final long roomBytes;
  private final Letters toKeys;
  private final Map<String, Reached> byMonitor = new HashMap<>();
  private Reached told = new Reached(Long.MAX_VALUE, 0);
  private long sliceBytes = 1;

  LateStep(EngineConfig config, Letters toKeys) {
    roomBytes = config.sliceBytes / PART_OF_MEMORY;
    this.toKeys = toKeys;
  }

  /** Notes the size of this monitor's cells of a slice that a late pass takes. */
  void takes(int bytes) {
    sliceBytes = Math.max(1, bytes);
  }

  /** {@code slice} is the earliest that its late passes need, or {@link Long#MAX_VALUE}. */
  void tell(long slice, List<String> monitors, long now) {
    boolean matters = slicesKept() < SLICES_AMPLE;
    long news = matters ? slice : Long.MAX_VALUE;
    if (news != told.slice && now - told.at >= Slices.MICROS) {
      told = new Reached(news, now);
      monitors.forEach(monitor -> toKeys.begin(monitor, Messages.Part.LATE_AT).int64(news));
    }
  }

  void told(String monitor, long slice, long now) {
    byMonitor.put(monitor, new Reached(slice, now));
  }

  boolean mayTake(long slice, long now) {
    byMonitor.values().removeIf(other -> now - other.at > Timing.NODE_SILENT);
    return byMonitor.values().stream().allMatch(other -> slice - other.slice <= slicesKept());
  }

  /** Whether it has few searches open in slices whose records may no longer be kept decoded. */
  boolean isNearItsSearches(Pass late) {
    return late.keysWaitingBefore(Slices.firstMicro(late.nextSlice - slicesKept()))
        <= LONG_SEARCHES;
  }

  private long slicesKept() {
    return Math.max(2, roomBytes / sliceBytes);
  }
}
