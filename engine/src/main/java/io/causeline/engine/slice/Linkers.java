package io.causeline.engine.slice;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.slice.answer.KeptSlice;
import io.causeline.engine.slice.link.Linker;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Hands out linkers while the heap has room. All slices that are linked at once share the room for
 * one slice's cells. Each gets what the last ones suggest, since a slice's size is known only
 * afterwards. One that outgrows its share is linked again, alone.
 */
final class Linkers {
  /** Roughly what a record takes while it is linked: decoded, indexed, and as cells twice. */
  private static final int BYTES_PER_RECORD = 180;

  /** Linking a slice takes about so many times the heap that its cells do. */
  private static final int BYTES_PER_CELL_BYTE = 5;

  private static final double MARGIN = 1.5;

  /** One light slice among heavy ones lowers what is expected only to this part. */
  private static final double FADING = 0.8;

  private final EngineConfig config;
  private final ArrayDeque<Linker> idle = new ArrayDeque<>();
  private final HeapPool.Share heap;
  private final IdentityHashMap<Linker, Long> reserved = new IdentityHashMap<>();
  private int busy;
  private long granted;

  /** With many rules, or with collections, a record's cells take far more than is usual. */
  private double cellBytesPerRecord;

  /** Smaller slices must not keep the room from one that waits for it. */
  private boolean oneWaits;

  Linkers(EngineConfig config) {
    this.config = config;
    heap = config.heap.share(HeapPool.Use.LINKING, Long.MAX_VALUE);
  }

  int busy() {
    return busy;
  }

  void beginTurn() {
    oneWaits = false;
  }

  void dropIdle() {
    idle.clear();
  }

  /** Null if the slice must wait. */
  @Nullable Linker take(KeptSlice slice, boolean withCells, RecordTypes types) {
    long most =
        Math.max(1, config.sliceBytes / 2 / ((long) slice.table.size() * BYTES_PER_RECORD + 1));
    long room = config.sliceCellBytesMax;
    long expected =
        slice.needsAllRoom ? room : (long) (MARGIN * cellBytesPerRecord * slice.table.size());
    long share =
        withCells ? Math.min(room, Math.max(expected, room / Math.min(most, config.threads))) : 0;
    if (busy >= most || oneWaits || share > room - granted) {
      oneWaits |= share > room - granted;
      return null;
    }
    long bytes =
        Math.max(
            (long) slice.table.size() * BYTES_PER_RECORD,
            Math.min(share, config.sliceBytes) * BYTES_PER_CELL_BYTE);
    if (!heap.reserve(bytes)) {
      oneWaits = true;
      return null;
    }
    Linker linker = idle.isEmpty() ? new Linker(types, config.searchMicros) : idle.pop();
    linker.cellBytesMax = share;
    linker.archiving = config.archiving;
    linker.keptBytesMax = room / 2;
    reserved.put(linker, bytes);
    granted += share;
    busy++;
    // An idle linker keeps the arrays of the largest slice that it has read.
    while (busy + idle.size() > most
        || idle.stream().mapToLong(Linker::largestCellBytes).sum() > room - granted) {
      idle.removeLast();
    }
    return linker;
  }

  /** Returns false if the slice has lost events for which all of the room might have sufficed. */
  boolean giveBack(Linker linker, KeptSlice slice, boolean isReusable) {
    busy--;
    reserved.remove(linker);
    heap.hold(reserved.values().stream().mapToLong(Long::longValue).sum());
    granted -= linker.cellBytesMax;
    if (isReusable) {
      idle.push(linker);
    }
    if (linker.cellBytesMax > 0 && slice.table.size() > 0) {
      cellBytesPerRecord =
          Math.max(FADING * cellBytesPerRecord, (double) linker.cellBytes() / slice.table.size());
    }
    boolean outgrew = linker.hasLackedBytes() && linker.cellBytesMax < config.sliceCellBytesMax;
    slice.needsAllRoom |= outgrew;
    return !outgrew;
  }
}
