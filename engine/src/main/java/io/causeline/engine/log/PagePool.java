package io.causeline.engine.log;

import java.util.ArrayDeque;
import java.util.Arrays;

/** Reuses pages, so that the step log makes no garbage, and counts their memory. */
final class PagePool {
  private static final int SLAB_PAGES_MAX = 1 << Records.SLAB_BITS - Page.BITS;

  /** A slab is never given back, so the last one must take the pool little past its budget. */
  private static final int SLABS_IN_BUDGET = 16;

  private static final int SLAB_PAGES_LEAST = 16;

  private final Records records;
  private final int slabPagesMax;
  private final ArrayDeque<Page> free = new ArrayDeque<>();
  private int slabPages = 1;
  private long bytesInUse;

  @SuppressWarnings("VolatileArray") // Replaced whole, never changed in place.
  private volatile Page[][] bySlab = {{new Page(Records.NOWHERE)}};

  PagePool(Records records, long bytesMax) {
    this.records = records;
    long pages = bytesMax / SLABS_IN_BUDGET / Page.RECORDS / Records.BYTES_EACH;
    long bounded = Math.max(SLAB_PAGES_LEAST, Math.min(SLAB_PAGES_MAX, pages));
    // With its header, an array of exactly a power of two would take one more region of the heap.
    slabPagesMax = (int) Long.highestOneBit(bounded) - 1;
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
    slabPages = Math.min(slabPagesMax, 2 * slabPages + 1);
  }

  synchronized void grew(long bytes) {
    bytesInUse += bytes;
  }

  synchronized void give(Page page) {
    bytesInUse -= page.bytes();
    free.push(page);
  }

  /** What the slabs take, whether their pages are in use or free. */
  long slabBytes() {
    long pages = Arrays.stream(bySlab).mapToLong(slab -> slab.length).sum();
    return pages * Page.RECORDS * Records.BYTES_EACH;
  }

  synchronized long bytesInUse() {
    return bytesInUse;
  }
}
