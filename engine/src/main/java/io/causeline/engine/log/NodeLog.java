package io.causeline.engine.log;

import io.causeline.wire.BatchReader;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One node's recent records, and how far its stream has been read. */
public final class NodeLog {
  /** A longer hole empties the log, so that a wild sequence number cannot cost memory. */
  private static final int PAGES_MAX = 1 << 21;

  public final int id;
  public String name;

  /** Every record of the node with this clock or an earlier one has been read, or counted lost. */
  public long watermark;

  public long joinedAt;

  /** Whether its last batch has been read. */
  public boolean exited;

  /** A time by which it had stopped, if it has. */
  public long endedAt = Long.MAX_VALUE;

  /** For each plan version, the latest time at which an event may have been read under it. */
  public final NavigableMap<Integer, Long> planUsedThrough = new TreeMap<>();

  final BatchReader reader = new BatchReader();
  final IntArrayList epochRoles = new IntArrayList();
  final LongArrayList epochKindCodes = new LongArrayList();
  final IntArrayList epochShapes = new IntArrayList();

  /** Pairs of a send of this node that has not been read yet, and its receive. */
  final LongArrayList earlyChildren = new LongArrayList();

  long nextBatch;
  boolean readable;
  public long latestClock;

  /** Entities started and not stopped, where the stream was read from its beginning. */
  long liveEntities;

  long expiredSeq;
  long endSeq;
  private @Nullable Page[] pages = new Page[4];
  private long firstPage;
  private long endPage;

  NodeLog(int id) {
    this.id = id;
    this.name = "node-" + id;
  }

  public boolean everRead() {
    return nextBatch > 0;
  }

  /** Records before this one are gone, and were no later than the log's horizon. */
  public long expiredSeq() {
    return expiredSeq;
  }

  public long endSeq() {
    return endSeq;
  }

  @Nullable Page page(long record) {
    long number = Stamp.seq(record) >>> Page.BITS;
    return number < firstPage || number >= endPage ? null : pages[(int) number & pages.length - 1];
  }

  Page pageToWrite(long record, PagePool pool) {
    Page page = page(record);
    if (page != null) {
      return page;
    }
    long number = Stamp.seq(record) >>> Page.BITS;
    while (firstPage < endPage && number - firstPage >= PAGES_MAX) {
      dropFirstPage(pool);
    }
    if (firstPage == endPage) {
      firstPage = number;
      endPage = number;
    }
    if (number - firstPage >= pages.length) {
      @Nullable Page[] more = new Page[Integer.highestOneBit((int) (number - firstPage)) * 2];
      for (long at = firstPage; at < endPage; at++) {
        more[(int) at & more.length - 1] = pages[(int) at & pages.length - 1];
      }
      pages = more;
    }
    page = pool.take();
    pages[(int) number & pages.length - 1] = page;
    endPage = number + 1;
    return page;
  }

  /** Drops the pages whose records are all this old. */
  void expire(long through, PagePool pool) {
    for (long number = firstPage; number < endPage; number++) {
      Page page = pages[(int) number & pages.length - 1];
      if (page != null && page.latestClock > through) {
        return;
      }
      // A hole goes only with the page after it, which bounds the clocks of what the hole lacks.
      while (page != null && firstPage <= number) {
        dropFirstPage(pool);
        expiredSeq = Math.max(expiredSeq, Math.min(endSeq, firstPage << Page.BITS));
      }
    }
  }

  private void dropFirstPage(PagePool pool) {
    int at = (int) firstPage++ & pages.length - 1;
    Page page = pages[at];
    if (page != null) {
      pool.give(page);
      pages[at] = null;
    }
  }
}
