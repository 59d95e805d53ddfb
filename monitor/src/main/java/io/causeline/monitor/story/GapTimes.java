package io.causeline.monitor.story;

import io.causeline.ledger.StoredFindings;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the gaps of a time. The ledger lists gaps only by their latest change, so this remembers
 * which time each page of that list spans. A gap that changes moves to a later page.
 */
final class GapTimes {
  private static final int GAPS_A_PAGE = 100;

  private record Page(long after, long through, long from, long to) {}

  private final List<Page> pages = new ArrayList<>();

  /** Each is passed on as it is read, since a few minutes' gaps can list millions of keys. */
  Stream<Gap> overlapping(long from, long to, StoredFindings ledger) {
    return Stream.of(ledger).mapMulti((stored, found) -> find(from, to, stored, found));
  }

  private synchronized void find(long from, long to, StoredFindings ledger, Consumer<Gap> found) {
    Consumer<Gap> offer =
        gap -> {
          if (Times.micros(gap.from()) <= to && endOf(gap) >= from) {
            found.accept(gap);
          }
        };
    for (Page page : pages) {
      for (long after = page.after; after < page.through && page.from <= to && page.to >= from; ) {
        Page part = read(ledger, after, page.through, offer);
        after = part == null ? page.through : part.through;
      }
    }
    long known = pages.isEmpty() ? 0 : pages.get(pages.size() - 1).through;
    for (Page page;
        (page = read(ledger, known, Long.MAX_VALUE, offer)) != null;
        known = page.through) {
      pages.add(page);
    }
  }

  /** Null if no gap's latest change is in this part of the list. */
  private static @Nullable Page read(
      StoredFindings ledger, long after, long through, Consumer<Gap> each) {
    var page = new Page(after, after, Long.MAX_VALUE, 0);
    for (StoredFindings.Change<Gap> change : ledger.gapsAfter(after, GAPS_A_PAGE)) {
      Gap gap = change.value();
      if (change.sequence() <= through) {
        each.accept(gap);
        page =
            new Page(
                after,
                change.sequence(),
                Math.min(page.from, Times.micros(gap.from())),
                Math.max(page.to, endOf(gap)));
      }
    }
    return page.through == after ? null : page;
  }

  private static long endOf(Gap gap) {
    return gap.to() == null ? Long.MAX_VALUE : Times.micros(gap.to());
  }
}
