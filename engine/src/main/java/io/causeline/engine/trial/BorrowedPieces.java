package io.causeline.engine.trial;

import io.causeline.engine.Engine;
import io.causeline.engine.host.PastSlice;
import io.causeline.engine.past.PastRecords;
import io.causeline.engine.past.Stretch;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.protocol.Span;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The pieces that a trial's engine has been given. The latest keep their bytes on the heap, and
 * earlier ones in a ring. A search that needs another's has them fetched again. Any thread may use
 * it.
 */
final class BorrowedPieces {
  private final PastRecords records;
  private final long bytesMost;
  private final BatchRing ring;
  private final UnaryOperator<BatchHeader> asTried;
  private final NavigableMap<Long, PastSlice> runs = new ConcurrentSkipListMap<>();
  private final Set<Long> lostSince = ConcurrentHashMap.newKeySet();

  /** By slice, the longest unused first. */
  private final Map<Long, Held> held = new LinkedHashMap<>(16, 0.75f, true);

  private long bytes;

  private record Held(Long2ObjectMap<byte[]> byKey, long bytes) {}

  private final class Borrowed implements Piece {
    private final BatchHeader header;
    private final boolean hasOtherNotices;
    private final long place;
    private final int length;

    Borrowed(BatchHeader whole, byte[] batch) {
      place = ring.add(batch);
      length = batch.length;
      header = whole.withLossesOnly();
      hasOtherNotices = header.notices().size() < whole.notices().size();
    }

    @Override
    public BatchHeader header() {
      return header;
    }

    @Override
    public @Nullable BatchHeader wholeHeader() {
      if (!hasOtherNotices) {
        return header;
      }
      byte[] batch = bytes();
      return batch == null ? null : asTried.apply(BatchHeader.read(batch));
    }

    @Override
    public byte @Nullable [] bytes() {
      Held slice = onHeap(header.slice());
      byte[] spilled = slice == null ? ring.get(place, length) : null;
      if (spilled != null) {
        return spilled;
      }
      slice = slice != null ? slice : fetch(header.slice());
      byte[] batch = slice.byKey.get(Stamp.record(header.node(), header.number()));
      if (batch == null) {
        lostSince.add(header.slice());
      }
      return batch;
    }
  }

  /** {@code asTried} says what a header means for these rules. */
  BorrowedPieces(
      PastRecords records, long bytesMost, BatchRing ring, UnaryOperator<BatchHeader> asTried) {
    this.ring = ring;
    this.records = records;
    this.bytesMost = bytesMost;
    this.asTried = asTried;
  }

  void lend(Stretch stretch, Engine engine) {
    runs.putAll(stretch.runs());
    stretch
        .pieces()
        .forEach(
            (slice, batches) -> {
              hold(slice, batches);
              for (Stretch.Batch batch : batches) {
                BatchHeader whole = asTried.apply(batch.header());
                engine.ingest(new Borrowed(whole, batch.bytes()), whole);
              }
            });
  }

  PastSlice describe(long slice) {
    Map.Entry<Long, PastSlice> run = runs.floorEntry(slice);
    return run == null || run.getValue().lastSlice() < slice || lostSince.contains(slice)
        ? PastSlice.NOT_KEPT
        : run.getValue();
  }

  void forgetBefore(long slice) {
    runs.headMap(slice).values().removeIf(run -> run.lastSlice() < slice);
    lostSince.removeIf(lost -> lost < slice);
  }

  private synchronized @Nullable Held onHeap(long slice) {
    return held.get(slice);
  }

  private Held fetch(long slice) {
    return hold(
        slice, records.read(new Span(slice, slice)).pieces().getOrDefault(slice, List.of()));
  }

  private synchronized Held hold(long slice, List<Stretch.Batch> batches) {
    Long2ObjectMap<byte[]> byKey = new Long2ObjectOpenHashMap<>(batches.size());
    batches.forEach(batch -> byKey.put(batch.key(), batch.bytes()));
    var fresh = new Held(byKey, batches.stream().mapToLong(it -> it.bytes().length + 64).sum());
    Held before = held.put(slice, fresh);
    bytes += fresh.bytes - (before == null ? 0 : before.bytes);
    for (Iterator<Held> oldest = held.values().iterator(); bytes > bytesMost && held.size() > 1; ) {
      bytes -= oldest.next().bytes;
      oldest.remove();
    }
    return fresh;
  }
}
