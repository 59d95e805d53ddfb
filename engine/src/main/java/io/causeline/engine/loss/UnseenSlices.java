package io.causeline.engine.loss;

import io.causeline.engine.protocol.Span;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The slices that a monitor has gone past, as when it was away or put time aside. */
final class UnseenSlices {
  private static final int SPANS_MAX = 64;

  private final NavigableMap<Long, Long> lastByFirst = new TreeMap<>();
  private long next;

  /** The latest run of slices, with no long break, that may since have gained late records. */
  private @Nullable Span partial;

  private boolean wasAway;

  /** Call it when the monitor takes a partition and has no other. */
  void resume() {
    wasAway = true;
  }

  /**
   * Returns whether any of these slices was unseen.
   *
   * @param whole whether they lack no node
   * @param earliest no slice before this has records
   * @param kept how many slices back a late pass can begin
   */
  boolean see(Span seen, boolean whole, long earliest, long kept) {
    long first = Math.max(next, earliest);
    if (seen.first() > first) {
      if (wasAway && partial != null && partial.last() >= next - kept) {
        // Others may have made the late passes, and only they have what those read.
        var again = new Span(Math.max(partial.first(), next - kept), partial.last());
        fill(again);
        lastByFirst.put(again.first(), again.last());
      }
      lastByFirst.put(first, seen.first() - 1);
      notePartial(new Span(first, seen.first() - 1), kept);
    }
    wasAway = false;
    if (!whole) {
      notePartial(seen, kept);
    }
    boolean isNew = seen.last() >= next;
    next = Math.max(next, seen.last() + 1);
    return fill(seen) || isNew;
  }

  private void notePartial(Span span, long kept) {
    partial =
        partial == null || span.first() - partial.last() > kept
            ? span
            : new Span(
                Math.min(partial.first(), span.first()), Math.max(partial.last(), span.last()));
  }

  /** Takes slices that it has gone past. Returns whether any was unseen. */
  boolean fill(Span seen) {
    boolean any = false;
    for (Span span = lastBy(seen.last());
        span != null && span.last() >= seen.first();
        span = lastBy(seen.last())) {
      any = true;
      lastByFirst.remove(span.first());
      if (span.first() < seen.first()) {
        lastByFirst.put(span.first(), seen.first() - 1);
      }
      if (span.last() > seen.last()) {
        lastByFirst.put(seen.last() + 1, span.last());
      }
    }
    if (lastByFirst.size() > SPANS_MAX) {
      long first = lastByFirst.pollFirstEntry().getKey();
      lastByFirst.put(first, lastByFirst.pollFirstEntry().getValue());
    }
    return any;
  }

  /** The last span that has begun by a slice. */
  @Nullable Span lastBy(long slice) {
    Map.Entry<Long, Long> span = lastByFirst.floorEntry(slice);
    return span == null ? null : new Span(span.getKey(), span.getValue());
  }

  /** The latest unbroken run of these slices that it has seen. */
  @Nullable Span lastSeenOf(long first, long last) {
    long to = Math.min(last, next - 1);
    Span before = lastBy(to);
    while (before != null && before.last() >= to) {
      to = before.first() - 1;
      before = lastBy(to);
    }
    long from = before == null ? first : Math.max(first, before.last() + 1);
    return from > to ? null : new Span(from, to);
  }

  /** What lies after a slice, the latest first. */
  List<Span> after(long slice) {
    if (lastByFirst.isEmpty() || lastByFirst.lastEntry().getValue() <= slice) {
      return List.of();
    }
    return lastByFirst.descendingMap().entrySet().stream()
        .filter(span -> span.getValue() > slice)
        .map(span -> new Span(Math.max(span.getKey(), slice + 1), span.getValue()))
        .toList();
  }
}
