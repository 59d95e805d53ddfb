package io.causeline.api;

import io.causeline.ledger.Archive;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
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

  /** A page as JSON, which has the form of a {@link Page}. */
  record JsonPage(List<Archive.Change<Archive.Written>> changes, long next) {
    String json() {
      StringBuilder json = new StringBuilder("{\"changes\":[");
      String comma = "";
      for (Archive.Change<Archive.Written> change : changes) {
        json.append(comma).append("{\"position\":").append(change.sequence());
        json.append(change.value().ofGap() ? ",\"gap\":" : ",\"report\":");
        json.append(change.value().json()).append('}');
        comma = ",";
      }
      return json + "],\"next\":" + next + ",\"more\":" + !changes.isEmpty() + "}";
    }
  }

  /**
   * One reader's way through the feed. It proves that this monitor is current when it begins and
   * whenever it has nothing to give. In a flood, a proof for each page would take far longer than
   * the page.
   */
  final class Follower {
    private final Archive proven = ledger.archiveFromNow();

    JsonPage after(long position, int limit, Duration wait) throws InterruptedException {
      Archive archive = proven;
      if (ledger.view().sequence() <= position) {
        Archive fresh = ledger.archiveFromNow();
        archive = awaitChange(position, wait) ? proven : fresh;
      }
      return read(archive, position, limit);
    }
  }

  Page after(long position, int limit) {
    long known = ledger.view().sequence();
    return page(ledger.archive().changesAfter(position, limit), Math.max(position, known));
  }

  /** The next page. If it would be empty, waits up to {@code wait} for a change. */
  JsonPage jsonAfter(long position, int limit, Duration wait) throws InterruptedException {
    Archive archive = ledger.archive();
    if (!wait.isZero() && ledger.view().sequence() <= position) {
      archive = ledger.archiveFromNow();
      awaitChange(position, wait);
    }
    return read(archive, position, limit);
  }

  private JsonPage read(Archive archive, long position, int limit) {
    long known = ledger.view().sequence();
    var changes = archive.jsonAfter(position, limit);
    return new JsonPage(changes, next(changes, Math.max(position, known)));
  }

  Page reportsAfter(long position, int limit) {
    long known = ledger.view().sequence();
    return page(ledger.archive().reportsAfter(position, limit), Math.max(position, known));
  }

  Page gapsAfter(long position, int limit) {
    long known = ledger.view().sequence();
    return page(ledger.archive().gapsAfter(position, limit), Math.max(position, known));
  }

  private boolean awaitChange(long position, Duration wait) throws InterruptedException {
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
      return changed.await(wait.toNanos(), TimeUnit.NANOSECONDS);
    } finally {
      stopListening.run();
    }
  }

  /** An empty page steps to the feed's known end, past the positions of deleted reports. */
  private static long next(List<? extends Archive.Change<?>> changes, long end) {
    return changes.isEmpty() ? end : changes.get(changes.size() - 1).sequence();
  }

  private static Page page(List<? extends Archive.Change<? extends Record>> stored, long end) {
    List<Change> changes = stored.stream().map(it -> Change.of(it.sequence(), it.value())).toList();
    return new Page(changes, next(stored, end), !changes.isEmpty());
  }
}
