package io.causeline.api;

import io.causeline.ledger.Archive;
import io.causeline.ledger.Ledger;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.time.Duration;
import java.util.List;

/** Reads the change feed a page at a time. Readers pull, so a slow one holds up nobody else. */
final class Feed {
  private static final long POLL_MILLIS = 20;

  private final Ledger ledger;

  Feed(Ledger ledger) {
    this.ledger = ledger;
  }

  /** The next page. If it would be empty, waits up to {@code wait} for a change. */
  Page after(long position, int limit, Duration wait) throws InterruptedException {
    long deadline = System.nanoTime() + wait.toNanos();
    while (ledger.view().sequence() <= position && System.nanoTime() < deadline) {
      Thread.sleep(POLL_MILLIS);
    }
    long known = ledger.view().sequence();
    return page(ledger.archive().changesAfter(position, limit), Math.max(position, known));
  }

  Page gapsAfter(long position, int limit) {
    long known = ledger.view().sequence();
    return page(ledger.archive().gapsAfter(position, limit), Math.max(position, known));
  }

  /** An empty page steps to the feed's known end, past the positions of deleted reports. */
  private static Page page(List<? extends Archive.Change<? extends Record>> stored, long end) {
    List<Change> changes = stored.stream().map(Feed::change).toList();
    long next = changes.isEmpty() ? end : changes.get(changes.size() - 1).position();
    return new Page(changes, next, !changes.isEmpty());
  }

  private static Change change(Archive.Change<? extends Record> stored) {
    return stored.value() instanceof Report report
        ? new Change(stored.sequence(), report, null)
        : new Change(stored.sequence(), null, (Gap) stored.value());
  }
}
