package io.causeline.engine.log;

import java.util.ArrayDeque;

/** Reuses pages, so that the step log makes no garbage, and counts their memory. */
final class PagePool {
  private static final int SLAB_PAGES_MAX = 256;

  private int slabPages = 1;
  private final ArrayDeque<Page> free = new ArrayDeque<>();
  private long bytesInUse;

  Page take() {
    Page page;
    synchronized (this) {
      if (free.isEmpty()) {
        addSlab();
      }
      page = free.pop();
      bytesInUse += page.bytes();
    }
    page.clear();
    return page;
  }

  /** With arrays of their own, each look at a cold record would miss the cache on their lengths. */
  private void addSlab() {
    long[] words = new long[slabPages * Page.PAGE_WORDS];
    byte[] detail = new byte[slabPages * Page.DETAIL_BYTES];
    for (int number = 0; number < slabPages; number++) {
      free.add(new Page(words, detail, number));
    }
    slabPages = Math.min(SLAB_PAGES_MAX, 2 * slabPages);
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
