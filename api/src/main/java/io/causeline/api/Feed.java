package io.causeline.api;

import java.time.Duration;
import java.util.List;

/** Reads the change feed a page at a time. Readers pull, so a slow one holds up nobody else. */
final class Feed {
  static final int PAGE_MAX = 1000;
  private static final long POLL_MILLIS = 25;

  private final Backend backend;

  Feed(Backend backend) {
    this.backend = backend;
  }

  /** The next page. If it would be empty, waits up to {@code wait} for a change. */
  Page after(long position, int limit, Duration wait) throws InterruptedException {
    long deadline = System.nanoTime() + wait.toNanos();
    List<Change> changes = backend.changes(position, limit);
    while (changes.isEmpty() && System.nanoTime() < deadline) {
      Thread.sleep(POLL_MILLIS);
      changes = backend.changes(position, limit);
    }
    long next = changes.isEmpty() ? position : changes.get(changes.size() - 1).position();
    return new Page(changes, next, changes.size() == limit);
  }
}
