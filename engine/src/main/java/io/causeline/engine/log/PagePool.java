package io.causeline.engine.log;

import java.util.ArrayDeque;
import java.util.Arrays;

/** Reuses pages, so that the step log makes no garbage, and counts their memory. */
final class PagePool {
  private static final int SLAB_PAGES_MAX = 1 << Records.SLAB_BITS - Page.BITS;

  private final Records records;
  private final ArrayDeque<Page> free = new ArrayDeque<>();
  private int slabPages = 1;
  private long bytesInUse;

  @SuppressWarnings("VolatileArray") // Replaced whole, never changed in place.
  private volatile Page[][] bySlab = {{new Page(Records.NOWHERE)}};

  PagePool(Records records) {
    this.records = records;
  }

  Page pageOf(int place) {
    return bySlab[place >>> Records.SLAB_BITS][place >>> Page.BITS & SLAB_PAGES_MAX - 1];
  }

  Page take() {
    Page page;
    synchronized (this) {
      if (free.isEmpty()) {
        addSlab();
      }
      page = free.pop();
      bytesInUse += page.bytes();
    }
    records.clear(page.firstPlace, Page.RECORDS);
    page.clear();
    return page;
  }

  /** Adds a slab, unless that would make the pool larger than this. */
  synchronized void growTowards(long bytes) {
    long morePages = (long) free.size() + slabPages;
    if (bytesInUse + morePages * Page.RECORDS * Records.BYTES_EACH <= bytes) {
      addSlab();
    }
  }

  private void addSlab() {
    int firstPlace = records.addSlab(slabPages * Page.RECORDS);
    Page[] pages = new Page[slabPages];
    Arrays.setAll(pages, number -> new Page(firstPlace + number * Page.RECORDS));
    free.addAll(Arrays.asList(pages));
    Page[][] more = Arrays.copyOf(bySlab, bySlab.length + 1);
    more[more.length - 1] = pages;
    bySlab = more;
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
