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

  /**
   * Returns whether any of these slices was unseen.
   *
   * @param earliest no slice before this has records
   */
  boolean see(Span seen, long earliest) {
    long first = Math.max(next, earliest);
    if (seen.first() > first) {
      lastByFirst.put(first, seen.first() - 1);
    }
    boolean isNew = seen.last() >= next;
    next = Math.max(next, seen.last() + 1);
    return fill(seen) || isNew;
  }

  /** The same for slices that it has gone past. */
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
    return lastByFirst.descendingMap().entrySet().stream()
        .filter(span -> span.getValue() > slice)
        .map(span -> new Span(Math.max(span.getKey(), slice + 1), span.getValue()))
        .toList();
  }
}
