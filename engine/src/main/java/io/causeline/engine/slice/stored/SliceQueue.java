package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Stored;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.slice.link.Unstored;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The slices that wait to be archived. The log has their pieces, so other archives can fetch them
 * from here while this disk takes none. Any thread may use it.
 */
final class SliceQueue {
  /** A slice, the monitors that are to store it too, and when it came. */
  record Queued(Unstored slice, List<String> backups, long at) {}

  private final HeapPool.Share share;
  private final Deque<Queued> slices = new ArrayDeque<>();
  final PieceIndex pieces;
  private long heapBytes;

  SliceQueue(PieceIndex pieces, HeapPool.Share share) {
    this.pieces = pieces;
    this.share = share;
  }

  /** The oldest make way, since other archives have had the most time to fetch those. */
  synchronized void add(Queued next) {
    slices.add(next);
    heapBytes += next.slice.heapBytes();
    while (heapBytes > share.roomWith(heapBytes) && slices.size() > 1) {
      heapBytes -= slices.remove().slice.heapBytes();
    }
  }

  synchronized @Nullable Queued poll() {
    Queued next = slices.poll();
    heapBytes -= next == null ? 0 : next.slice.heapBytes();
    share.hold(heapBytes);
    return next;
  }

  /** Puts the oldest slice that is no spare copy first, and returns whether there is one. */
  synchronized boolean bringOwnForward() {
    for (Iterator<Queued> all = slices.iterator(); all.hasNext(); ) {
      Queued next = all.next();
      if (!next.slice.head().spare()) {
        all.remove();
        slices.addFirst(next);
        return true;
      }
    }
    return false;
  }

  synchronized @Nullable Queued peek() {
    return slices.peek();
  }

  synchronized int size() {
    return slices.size();
  }

  synchronized long heapBytes() {
    return heapBytes;
  }

  synchronized List<Unstored> all() {
    return slices.stream().map(Queued::slice).toList();
  }

  /** Those of {@code first..last} whose pieces are all here. */
  Holdings holdings(long first, long last) {
    Holdings whole = new Holdings();
    for (Unstored slice : all()) {
      Stored.Head head = slice.head();
      if (head.lastSlice() >= first && head.slice() <= last && slice.piecesIn(pieces) != null) {
        whole.add(head.lacking(), head.slice(), head.lastSlice());
      }
    }
    return whole.within(first, last);
  }
}
