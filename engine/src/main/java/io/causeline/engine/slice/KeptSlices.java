package io.causeline.engine.slice;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Timing;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The slices that this monitor answers for, within its memory. Decoded records are the largest part
 * and the least missed, so they go first; then cells, which a takeover asks for again; then
 * indexes.
 */
final class KeptSlices {
  /** A takeover's replay, and checking that is behind, ask about this much of the past. */
  private static final long DECODED_MICROS = Timing.OVERLOADED;

  private static final long CELLS_MICROS = Timing.PROMISE;
  private static final long TIDY_EVERY_MICROS = Slices.MICROS;
  private static final long FEW_BYTES = 1 << 16;
  private static final int SPARE_RECORDS_MAX = 2;

  private final NavigableMap<Long, KeptSlice> slices = new TreeMap<>();
  private final ArrayDeque<Records> spare = new ArrayDeque<>();
  private final EngineConfig config;
  private long tidiedAt;
  private long decodedSinceTidied;

  KeptSlices(EngineConfig config) {
    this.config = config;
  }

  @Nullable KeptSlice get(long slice) {
    return slices.get(slice);
  }

  void put(KeptSlice slice) {
    slices.put(slice.number(), slice);
  }

  void remove(KeptSlice slice) {
    slices.remove(slice.number(), slice);
  }

  Records takeRecords(RecordTypes types) {
    spare.removeIf(records -> !records.types.equals(types));
    return spare.isEmpty() ? new Records(types) : spare.pop();
  }

  void giveBack(Records records) {
    if (spare.size() < SPARE_RECORDS_MAX && records.heapBytes() < config.sliceBytes / 16) {
      spare.push(records);
    }
  }

  void noteDecoded(long bytes) {
    decodedSinceTidied += bytes;
  }

  void tidy(long now) {
    // Tidying looks at every slice, which an idle monitor need not do often.
    long every = decodedSinceTidied < FEW_BYTES ? 3 * Timing.RETRY : TIDY_EVERY_MICROS;
    if (now - tidiedAt < every && decodedSinceTidied < config.sliceBytes / 8) {
      return;
    }
    tidiedAt = now;
    decodedSinceTidied = 0;
    long decodedRoom =
        config.sliceBytes * 3 / 8 - spare.stream().mapToLong(Records::heapBytes).sum();
    long cellRoom = config.sliceBytes / 4;
    long indexRoom = config.sliceBytes / 4;
    for (Iterator<KeptSlice> all = slices.descendingMap().values().iterator(); all.hasNext(); ) {
      KeptSlice slice = all.next();
      Records records = slice.records;
      decodedRoom -= records == null ? 0 : records.heapBytes();
      if (records != null && (decodedRoom < 0 || now - slice.linkedAt > DECODED_MICROS)) {
        slice.records = null;
        slice.keysOfUnreceived = Long2LongMaps.EMPTY_MAP;
        giveBack(records);
      }
      for (Records piece :
          slice.decodedPieces.isEmpty() ? List.<Records>of() : slice.decodedPieces.values()) {
        decodedRoom -= piece.heapBytes();
      }
      if (!slice.decodedPieces.isEmpty()
          && (decodedRoom < 0 || now - slice.usedAt > Timing.RETRY)) {
        slice.decodedPieces.clear();
      }
      cellRoom -= slice.cellBytes;
      // Cells that were just made may not have been asked for by all their owners yet.
      long age = now - slice.linkedAt;
      if (slice.outline != null
          && !slice.awaitsWitnesses
          && ((cellRoom < 0 && age > Timing.RETRY) || age > CELLS_MICROS)) {
        slice.dropCells();
      }
      indexRoom -= slice.index == null ? 0 : slice.index.heapBytes();
      boolean idle =
          now - Math.max(slice.usedAt, slice.linkedAt) > Timing.RETRY && !slice.beingLinked;
      // Searches can keep any number of slices in use, so past twice the room those go too.
      if (indexRoom < (idle ? 0 : -config.sliceBytes / 4) && age > Timing.RETRY) {
        slice.index = null;
      }
      if (idle
          && now - Math.max(slice.usedAt, Slices.lastMicro(slice.number()))
              > config.searchMicros + Timing.PROMISE) {
        all.remove();
      }
    }
  }
}
