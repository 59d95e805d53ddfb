package io.causeline.engine.log;

import java.util.ArrayDeque;

/** Reuses pages, so that the step log makes no garbage, and counts their memory. */
final class PagePool {
  private final ArrayDeque<Page> free = new ArrayDeque<>();
  private long bytesInUse;

  Page take() {
    Page page;
    synchronized (this) {
      page = free.isEmpty() ? new Page() : free.pop();
      bytesInUse += page.bytes();
    }
    page.clear();
    return page;
  }

  synchronized void grew(long bytes) {
    bytesInUse += bytes;
  }

  synchronized void give(Page page) {
    bytesInUse -= page.bytes();
    free.push(page);
  }

  synchronized long bytesInUse() {
    return bytesInUse;
  }
}
