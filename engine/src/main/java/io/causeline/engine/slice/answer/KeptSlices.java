package io.causeline.engine.slice.answer;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Timing;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.slice.link.ClockFalls;
import io.causeline.engine.slice.link.RecordFinder;
import io.causeline.engine.slice.link.Records;
import io.causeline.engine.slice.link.UnreceivedEvents;
import io.causeline.wire.Slices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The slices that this monitor answers for, within its memory. Decoded records are the largest part
 * and the least missed, so they go first; then cells, which a takeover asks for again; then
 * indexes, but only if there is no room for them off the heap either.
 */
public final class KeptSlices {
  /** A takeover's replay, and checking that is behind, ask about this much of the past. */
  private static final long DECODED_MICROS = Timing.OVERLOADED;

  /** A takeover replays from a checkpoint, which overload can put off for twice the promise. */
  private static final long CELLS_MICROS = 3 * Timing.PROMISE;

  /** Under load, the rounds of one search can be this far apart. */
  private static final long PIECES_MICROS = 2 * Timing.RETRY;

  private static final long TIDY_EVERY_MICROS = Slices.MICROS;
  private static final long FEW_BYTES = 1 << 16;
  private static final int SPARE_RECORDS_MAX = 2;
  private static final double MOST_PER_ROOM = 1.25;

  private final NavigableMap<Long, KeptSlice> slices = new TreeMap<>();
  private final ArrayDeque<Records> spare = new ArrayDeque<>();
  private final EngineConfig config;
  private final Map<IndexPages.Paged, KeptSlice> offHeap = new LinkedHashMap<>();
  public final IndexPages pages;
  private final HeapPool.Share share;

  /** What the parts are measured by. At their worst they add up to {@link #MOST_PER_ROOM} of it. */
  private long room;

  private long heldBytes;
  private long heapIndexBytes;
  private long cellBytes;
  private long tidiedAt;
  private long decodedSinceTidied;

  public KeptSlices(EngineConfig config) {
    this.config = config;
    room = config.sliceBytes;
    share = config.heap.share(HeapPool.Use.KEPT_SLICES, (long) (MOST_PER_ROOM * (double) room));
    pages = new IndexPages(config.indexMemory);
  }

  public @Nullable KeptSlice get(long slice) {
    return slices.get(slice);
  }

  public void put(KeptSlice slice) {
    slices.put(slice.number(), slice);
  }

  public void remove(KeptSlice slice) {
    slices.remove(slice.number(), slice);
  }

  public Records takeRecords(RecordTypes types) {
    spare.removeIf(records -> !records.types.equals(types));
    return spare.isEmpty() ? new Records(types) : spare.pop();
  }

  public void giveBack(Records records) {
    if (spare.size() < SPARE_RECORDS_MAX && records.heapBytes() < room / 8) {
      spare.push(records);
    }
  }

  /** The rest of the indexes' room is for the slices that are being linked. */
  public boolean hasHeapForIndex() {
    return heapIndexBytes < room / 6;
  }

  public void setIndex(KeptSlice slice, RecordFinder index) {
    slice.index = index;
    heapIndexBytes += index.heapBytes();
    if (index instanceof IndexPages.Paged paged) {
      offHeap.put(paged, slice);
    }
  }

  private boolean releaseIfUnused(IndexPages.Paged index, KeptSlice slice) {
    boolean unused = !index.equals(slice.index) || !slice.equals(slices.get(slice.number()));
    if (unused) {
      pages.release(index);
    }
    return unused;
  }

  public void noteDecoded(long bytes) {
    decodedSinceTidied += bytes;
  }

  public void noteCells(KeptSlice slice) {
    cellBytes += slice.cellBytes;
    decodedSinceTidied += slice.cellBytes;
  }

  /**
   * New cells are kept beyond their room until all owners have had time to ask. A replay could link
   * more than the heap holds in that time.
   */
  public boolean hasRoomForCells() {
    return cellBytes <= Math.max(room * 3 / 8, config.sliceCellBytesMax);
  }

  public void tidyIfTooLarge(long now) {
    long held = heldBytes + decodedSinceTidied;
    if (held > share.roomWith(held) && now > tidiedAt) {
      tidyNow(now);
    }
  }

  public void tidy(long now) {
    // Tidying looks at every slice, which an idle monitor need not do often.
    long every =
        decodedSinceTidied < FEW_BYTES && hasRoomForCells() ? 3 * Timing.RETRY : TIDY_EVERY_MICROS;
    if (now - tidiedAt < every && decodedSinceTidied < room / 8) {
      tidyIfTooLarge(now);
    } else {
      tidyNow(now);
    }
  }

  private void tidyNow(long now) {
    room = (long) ((double) share.roomWith(heldBytes + decodedSinceTidied) / MOST_PER_ROOM);
    tidiedAt = now;
    decodedSinceTidied = 0;
    long decodedRoom = room * 3 / 8 - spare.stream().mapToLong(Records::heapBytes).sum();
    decodedRoom -= tidyPieces(now);
    heldBytes = room * 3 / 8 - decodedRoom;
    long cellRoom = room / 4;
    heapIndexBytes = 0;
    cellBytes = 0;
    long indexRoom = room / 4;
    long fallsLeft = ClockFalls.SLICES_BACK;
    long fallsBytes = 0;
    // Late checking links old slices, and all key owners should still find them.
    List<KeptSlice> lastLinkedFirst = new ArrayList<>(slices.descendingMap().values());
    lastLinkedFirst.sort(Comparator.comparingLong(slice -> -slice.linkedAt));
    long newest = lastLinkedFirst.isEmpty() ? 0 : lastLinkedFirst.get(0).number();
    for (KeptSlice slice : lastLinkedFirst) {
      // In a backlog its questions come long after it was linked, but only a few slices later.
      long passed =
          Math.min(now - slice.linkedAt, Math.abs(newest - slice.number()) * Slices.MICROS);
      Records records = slice.records;
      decodedRoom -= records == null ? 0 : records.heapBytes();
      if (records != null && (decodedRoom < 0 || passed > DECODED_MICROS)) {
        slice.records = null;
        slice.unreceived = UnreceivedEvents.NONE;
        giveBack(records);
      } else if (records != null) {
        heldBytes += records.heapBytes();
      }
      cellRoom -= slice.cellBytes;
      // Cells that were just made may not have been asked for by all their owners yet.
      long age = now - slice.linkedAt;
      if (slice.outline != null
          && !slice.awaitsWitnesses
          && ((cellRoom < 0 && (age > Timing.RETRY || slice.wasSentInFull()))
              || age > CELLS_MICROS)) {
        slice.dropCells();
      }
      // The next slices may be linked long after this one, and will ask it whether a clock fell.
      if (slice.outline == null && slice.falls != null) {
        long bytes = slice.falls.heapBytes();
        boolean stays = age <= Timing.RETRY || (fallsLeft-- > 0 && fallsBytes + bytes < room / 16);
        fallsBytes += stays ? bytes : 0;
        slice.falls = stays ? slice.falls : null;
      }
      cellBytes += slice.cellBytes;
      long indexBytes = slice.index == null ? 0 : slice.index.heapBytes();
      indexRoom -= indexBytes;
      boolean idle =
          now - Math.max(slice.usedAt, slice.linkedAt) > Timing.RETRY && !slice.beingLinked;
      // Searches can keep any number of slices in use, so past twice the room those go too.
      if (indexRoom < (idle ? 0 : -room / 4) && age > Timing.RETRY && indexBytes > 0) {
        slice.index = null;
      } else {
        heapIndexBytes += indexBytes;
      }
      if (idle
          && now - Math.max(slice.usedAt, Slices.lastMicro(slice.number()))
              > config.searchMicros + Timing.PROMISE) {
        remove(slice);
      }
    }
    heldBytes += cellBytes + fallsBytes + heapIndexBytes;
    share.hold(heldBytes);
    offHeap.entrySet().removeIf(entry -> releaseIfUnused(entry.getKey(), entry.getValue()));
  }

  /**
   * Keeps the single pieces that were read last, and returns their bytes. Checking that is behind
   * asks about the same few slices again and again, and each search reaches most of their pieces.
   * They take half of the room at most, since the newest slices must stay whole for the witnesses.
   */
  private long tidyPieces(long now) {
    List<KeptSlice> lastReadFirst = new ArrayList<>();
    for (KeptSlice slice : slices.values()) {
      slice.piecesReadAt = slice.piecesWereRead ? now : slice.piecesReadAt;
      slice.piecesWereRead = false;
      if (!slice.decodedPieces.isEmpty()) {
        lastReadFirst.add(slice);
      }
    }
    lastReadFirst.sort(Comparator.comparingLong(slice -> -slice.piecesReadAt));
    long kept = 0;
    for (KeptSlice slice : lastReadFirst) {
      long bytes = slice.decodedPieces.values().stream().mapToLong(Records::heapBytes).sum();
      if (kept + bytes > room * 3 / 16 || now - slice.piecesReadAt > PIECES_MICROS) {
        slice.decodedPieces.clear();
      } else {
        kept += bytes;
      }
    }
    return kept;
  }
}
