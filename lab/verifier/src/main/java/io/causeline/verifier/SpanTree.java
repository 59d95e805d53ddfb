package io.causeline.verifier;

import io.causeline.verifier.Coverage.Span;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds spans by time. They are sorted by their start, and the middle of any stretch is the root of
 * that stretch, so a search skips each stretch that ends too soon or was seen too late.
 */
final class SpanTree {
  static final SpanTree EMPTY = new SpanTree(List.of());

  private final Span[] spans;
  private final long[] latestEnd;
  private final long[] earliestSeen;

  SpanTree(List<Span> unsorted) {
    spans = unsorted.toArray(Span[]::new);
    Arrays.sort(spans, Comparator.comparingLong(Span::from));
    latestEnd = new long[spans.length];
    earliestSeen = new long[spans.length];
    summarize(0, spans.length);
  }

  boolean overlaps(long from, long to) {
    return firstSeen(from, to, span -> true, Window.NEVER) != Window.NEVER;
  }

  /**
   * When a span that fits and overlaps {@code from..to} was first seen, or {@code best} if that is
   * sooner or there is none.
   */
  long firstSeen(long from, long to, Predicate<Span> fits, long best) {
    return search(0, spans.length, from, to, fits, best);
  }

  private long search(int low, int high, long from, long to, Predicate<Span> fits, long best) {
    int root = (low + high) >>> 1;
    if (low == high || latestEnd[root] < from || earliestSeen[root] >= best) {
      return best;
    }
    long seenAt = search(low, root, from, to, fits, best);
    Span span = spans[root];
    if (span.from() > to) {
      return seenAt;
    }
    if (span.to() >= from && span.seenAt() < seenAt && fits.test(span)) {
      seenAt = span.seenAt();
    }
    return search(root + 1, high, from, to, fits, seenAt);
  }

  private void summarize(int low, int high) {
    if (low < high) {
      int root = (low + high) >>> 1;
      latestEnd[root] = Long.MIN_VALUE;
      earliestSeen[root] = Long.MAX_VALUE;
      for (int i = low; i < high; i++) {
        latestEnd[root] = Math.max(latestEnd[root], spans[i].to());
        earliestSeen[root] = Math.min(earliestSeen[root], spans[i].seenAt());
      }
      summarize(low, root);
      summarize(root + 1, high);
    }
  }
}
