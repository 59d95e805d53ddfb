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

  /** The watermark is where a replay began, and no batch has reached that yet. */
  public boolean skippedAhead;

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

  /** Pairs of a send of this node that had expired, and its receive. Only the latest are kept. */
  final LongArrayList lateChildren = new LongArrayList();

  long nextBatch;
  boolean readable;

  /** A batch was dropped for its clock's error, and none has been read since. */
  boolean misdated;

  public long latestClock;

  /** Entities started and not stopped, where the stream was read from its beginning. */
  long liveEntities;

  long expiredSeq;
  long endSeq;

  /** Each page's first place, in a ring by its number. */
  private int[] pages = new int[4];

  private @Nullable Page lastPage;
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

  /** {@link Records#NOWHERE} if the log has no page for the record. */
  int place(long record) {
    long number = Stamp.seq(record) >>> Page.BITS;
    int page = number < firstPage || number >= endPage ? Records.NOWHERE : pages[at(number)];
    return page == Records.NOWHERE ? page : page | (int) record & Page.RECORDS - 1;
  }

  private int at(long number) {
    return (int) number & pages.length - 1;
  }

  /** Records are written in the order of their ids. */
  Page pageToWrite(long record, PagePool pool) {
    long number = Stamp.seq(record) >>> Page.BITS;
    return lastPage != null && number == endPage - 1 ? lastPage : addPage(number, pool);
  }

  private Page addPage(long number, PagePool pool) {
    while (firstPage < endPage && number - firstPage >= PAGES_MAX) {
      dropFirstPage(pool);
    }
    if (firstPage == endPage) {
      firstPage = number;
      endPage = number;
    }
    if (number - firstPage >= pages.length) {
      int[] more = new int[Integer.highestOneBit((int) (number - firstPage)) * 2];
      for (long kept = firstPage; kept < endPage; kept++) {
        more[(int) kept & more.length - 1] = pages[at(kept)];
      }
      pages = more;
    }
    Page page = pool.take();
    lastPage = page;
    pages[at(number)] = page.firstPlace;
    endPage = number + 1;
    return page;
  }

  /** Drops the pages whose records are all this old. */
  void expire(long through, PagePool pool) {
    for (long number = firstPage; number < endPage; number++) {
      int page = pages[at(number)];
      if (page != Records.NOWHERE && pool.pageOf(page).latestClock > through) {
        return;
      }
      // A hole goes only with the page after it, which bounds the clocks of what the hole lacks.
      while (page != Records.NOWHERE && firstPage <= number) {
        dropFirstPage(pool);
        expiredSeq = Math.max(expiredSeq, Math.min(endSeq, firstPage << Page.BITS));
      }
    }
  }

  private void dropFirstPage(PagePool pool) {
    int at = at(firstPage++);
    if (pages[at] != Records.NOWHERE) {
      pool.give(pool.pageOf(pages[at]));
      pages[at] = Records.NOWHERE;
    }
    lastPage = firstPage == endPage ? null : lastPage;
  }
}
