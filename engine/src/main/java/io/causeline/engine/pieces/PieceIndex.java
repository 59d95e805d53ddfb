package io.causeline.engine.pieces;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pieces that one monitor holds: those of its own slices, and every piece that {@link
 * BatchHeader#spansSlices spans slices}. They may come in any order and more than once. Any thread
 * may call it.
 */
public final class PieceIndex {

  private final NavigableMap<Long, SlicePieces> bySlice = new TreeMap<>();

  /** By node, and then by the first slice that each covers. */
  private final Int2ObjectMap<NavigableMap<Long, Piece>> spans = new Int2ObjectOpenHashMap<>();

  private final Int2ObjectMap<BatchHeader> newest = new Int2ObjectOpenHashMap<>();
  private long spansAdded;

  public synchronized boolean has(BatchHeader header) {
    SlicePieces pieces = bySlice.get(header.slice());
    return pieces != null && pieces.has(header);
  }

  /** Adds a piece, in place of any other copy of it. */
  public synchronized void add(Piece piece) {
    BatchHeader header = piece.header();
    bySlice.computeIfAbsent(header.slice(), unused -> new SlicePieces()).put(piece);
    if (header.spansSlices()) {
      spans
          .computeIfAbsent(header.node(), unused -> new TreeMap<>())
          .put(header.firstSliceCovered(), piece);
      spansAdded++;
    }
    BatchHeader known = newest.get(header.node());
    if (known == null || known.number() < header.number()) {
      newest.put(header.node(), header);
    }
  }

  /** Forgets a piece whose bytes are gone, so that it is fetched again. */
  public synchronized void forget(BatchHeader header) {
    SlicePieces pieces = bySlice.get(header.slice());
    if (pieces != null) {
      pieces.remove(header);
      if (pieces.size() == 0 && header.slice() != firstSlice()) {
        bySlice.remove(header.slice());
      }
    }
  }

  /** The pieces that belong to a slice, by node and number. */
  public synchronized List<Piece> of(long slice) {
    SlicePieces held = bySlice.get(slice);
    return held == null ? List.of() : held.copy();
  }

  /** The earliest slice that has a piece here; {@code Long.MAX_VALUE} if none has. */
  public synchronized long firstSlice() {
    return bySlice.isEmpty() ? Long.MAX_VALUE : bySlice.firstKey();
  }

  /** The latest such slice up to this one, or 0. */
  public synchronized long latestUpTo(long slice) {
    return Objects.requireNonNullElse(bySlice.floorKey(slice), 0L);
  }

  /** The largest error of a clock that the slice's pieces have stated, of those that count. */
  public synchronized int clockError(long slice) {
    SlicePieces pieces = bySlice.get(slice);
    return pieces == null ? 0 : pieces.clockError;
  }

  /** A number that changes whenever more may be known of a slice. */
  public synchronized long changes(long slice) {
    SlicePieces pieces = bySlice.get(slice);
    return spansAdded + (pieces == null ? 0 : pieces.size());
  }

  /** A piece of another slice which shows that the node has none in this one. */
  public synchronized @Nullable Piece spanning(int node, long slice) {
    NavigableMap<Long, Piece> own = spans.get(node);
    Map.Entry<Long, Piece> entry = own == null ? null : own.floorEntry(slice);
    if (entry == null) {
      return null;
    }
    BatchHeader header = entry.getValue().header();
    boolean covers = header.slice() > slice || header.lastSliceCovered() >= slice;
    return covers && header.slice() != slice ? entry.getValue() : null;
  }

  /** The slice's own pieces, and every node's {@link #spanning} piece. */
  public synchronized List<Piece> bearingOn(long slice) {
    List<Piece> pieces = new ArrayList<>(of(slice));
    for (int node : spans.keySet()) {
      Piece piece = spanning(node, slice);
      if (piece != null) {
        pieces.add(piece);
      }
    }
    return pieces;
  }

  /** The node's piece with the highest number that has ever been here. */
  public synchronized @Nullable BatchHeader newest(int node) {
    return newest.get(node);
  }

  /** Forgets the slices before this one. */
  public synchronized void dropBefore(long slice) {
    bySlice.headMap(slice).clear();
    // The ledger shows that a node has ended, so its last piece need not be kept for ever.
    Predicate<BatchHeader> old = header -> header.watermark() < Slices.firstMicro(slice);
    spans.values().forEach(own -> own.values().removeIf(piece -> old.test(piece.header())));
    spans.values().removeIf(Map::isEmpty);
    newest.values().removeIf(old);
  }
}
