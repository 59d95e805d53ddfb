package io.causeline.engine.past;

import io.causeline.engine.host.PastSlice;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.protocol.CopiesGiven;
import io.causeline.engine.protocol.CopiesGiven.Copy;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Span;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Some slices in a row, put together from all the copies that have been fetched. */
public final class Stretch {
  /** One piece. Its header is whole. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Batch(BatchHeader header, byte[] bytes) implements Piece {
    /** Orders a slice's pieces. */
    public long key() {
      return Stamp.record(header.node(), header.number());
    }
  }

  public final long first;
  private long last;
  private long bytes;
  final Holdings had = new Holdings();
  private final NavigableMap<Long, NavigableMap<Long, Batch>> bySlice = new TreeMap<>();
  private final long[] latestEarlier;

  Stretch(Span slices) {
    first = slices.first();
    last = slices.last();
    latestEarlier = new long[(int) (last - first + 1)];
  }

  /** It ends earlier than was asked for if its slices are large. */
  public long last() {
    return last;
  }

  public long bytes() {
    return bytes;
  }

  void add(CopiesGiven given) {
    last = Math.max(first, Math.min(last, given.through()));
    bySlice.tailMap(last, false).clear();
    for (Copy copy : given.copies()) {
      long from = Math.max(first, copy.slices().first());
      long to = Math.min(last, copy.slices().last());
      if (from <= to) {
        had.add(copy.lacking(), from, to);
        for (int at = (int) (from - first); at <= to - first; at++) {
          latestEarlier[at] = Math.max(latestEarlier[at], copy.latestEarlier());
        }
        copy.batches().forEach(this::add);
      }
    }
  }

  private void add(byte[] piece) {
    var batch = new Batch(BatchHeader.read(piece), piece);
    long slice = batch.header.slice();
    if (slice >= first
        && bySlice.computeIfAbsent(slice, unused -> new TreeMap<>()).put(batch.key(), batch)
            == null) {
      bytes += piece.length;
    }
  }

  public boolean isWhole() {
    return had.cover(first, last, node -> true);
  }

  /** By slice, and then by node and number. */
  public NavigableMap<Long, List<Batch>> pieces() {
    NavigableMap<Long, List<Batch>> all = new TreeMap<>();
    bySlice.forEach((slice, its) -> all.put(slice, List.copyOf(its.values())));
    return all;
  }

  /** What is known of its slices, by the first of each run that has the same. */
  public NavigableMap<Long, PastSlice> runs() {
    NavigableMap<Long, PastSlice> runs = new TreeMap<>();
    PastSlice next = null;
    for (long slice = last; slice >= first; slice--) {
      IntSet lacking = had.lackingIn(slice);
      long earlier = latestEarlier[(int) (slice - first)];
      if (next != null
          && !bySlice.containsKey(slice + 1)
          && Objects.equals(lacking, next.lacking())) {
        runs.remove(slice + 1);
        next = new PastSlice(next.lastSlice(), Math.max(earlier, next.latestEarlier()), lacking);
      } else {
        next = new PastSlice(slice, earlier, lacking);
      }
      runs.put(slice, next);
    }
    return runs;
  }
}
