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
    List<Change> changes =
        ledger.archive().changesAfter(position, limit).stream().map(Feed::change).toList();
    long last = changes.isEmpty() ? position : changes.get(changes.size() - 1).position();
    // Positions of deleted reports are stepped over, or a reader at the end would never wait.
    long next = changes.isEmpty() ? Math.max(last, known) : last;
    return new Page(changes, next, !changes.isEmpty() && next < ledger.view().sequence());
  }

  private static Change change(Archive.Change<Record> stored) {
    return stored.value() instanceof Report report
        ? new Change(stored.sequence(), report, null)
        : new Change(stored.sequence(), null, (Gap) stored.value());
  }
}
