package io.causeline.api;

import io.causeline.ledger.Archive;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads the change feed a page at a time. Readers pull, so a slow one holds up nobody else. */
final class Feed {
  private final Ledger ledger;

  Feed(Ledger ledger) {
    this.ledger = ledger;
  }

  /** The next page. If it would be empty, waits up to {@code wait} for a change. */
  Page after(long position, int limit, Duration wait) throws InterruptedException {
    Archive archive = ledger.archive();
    if (!wait.isZero() && ledger.view().sequence() <= position) {
      archive = ledger.archiveFromNow();
      awaitChange(position, wait);
    }
    long known = ledger.view().sequence();
    return page(archive.changesAfter(position, limit), Math.max(position, known));
  }

  Page reportsAfter(long position, int limit) {
    long known = ledger.view().sequence();
    return page(ledger.archive().reportsAfter(position, limit), Math.max(position, known));
  }

  Page gapsAfter(long position, int limit) {
    long known = ledger.view().sequence();
    return page(ledger.archive().gapsAfter(position, limit), Math.max(position, known));
  }

  private void awaitChange(long position, Duration wait) throws InterruptedException {
    CountDownLatch changed = new CountDownLatch(1);
    Consumer<View> check =
        view -> {
          if (view.sequence() > position) {
            changed.countDown();
          }
        };
    Runnable stopListening = ledger.onChange(check);
    try {
      check.accept(ledger.view());
      var unused = changed.await(wait.toNanos(), TimeUnit.NANOSECONDS);
    } finally {
      stopListening.run();
    }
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
