package io.causeline.engine.slice.link;

import io.causeline.engine.protocol.Use;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntToLongFunction;

/**
 * Finds the witnesses which show that an event lies within a window of N steps: how far back its
 * actor's older steps are, and whether they can have come after the event's parent.
 */
final class StepsBack {
  /** A window's steps are sought among this many of the actor's records. */
  private static final int RECORDS_WALKED_BACK = 256;

  /** A past with more records than this is left to a question. */
  private static final int RECORDS_SEARCHED = 128;

  private static final int OWN_PARENTS_MAX = 8;

  /** News that adds less than this part to the older steps' age is not used. */
  private static final int NEWS_WORTH_PART = 8;

  final Feeds feeds = new Feeds();
  private final CauseWalk causes = new CauseWalk();
  private final IntArrayList open = new IntArrayList();
  private final IntSet seen = new IntOpenHashSet(RECORDS_SEARCHED + 2);

  /** No record of an earlier slice has a later clock than this. */
  long earlierThrough;

  /** A piece may hold records after this time, and their causes may lie in later slices. */
  long sliceEnd;

  /** Set by {@link #addTo}: the latest step before the window's, if this slice has it. */
  int olderStep;

  /** Set by {@link #walk}: no step before the window's is later than this record, or this clock. */
  private long record;

  private long clock;

  /** The oldest news of the window's steps. */
  private long news;

  /** By a record's place in the piece that was decoded last. */
  IntToLongFunction newsInPiece = place -> Long.MAX_VALUE;

  /** Returns the use with its distances. The event's piece must be the last that was decoded. */
  long addTo(long use, Records records, int position, int steps) {
    walk(records, position, steps);
    if (olderStep != PieceTable.ELSEWHERE) {
      feeds.olderSteps.set(olderStep);
    }
    // A step's own clock is held against the trigger's with only their two nodes' errors.
    long age = records.clock(position) - clock;
    boolean byNews = news < clock && clock - news >= age / NEWS_WORTH_PART;
    return Use.withStepsBack(
        byNews ? use | Use.BY_NEWS : use,
        records.id(position) - record,
        records.clock(position) - (byNews ? news : clock));
  }

  /** Goes back from a record, past so many of its actor's steps. */
  private void walk(Records records, int position, int steps) {
    int at = position;
    int room = steps;
    int piece = records.table.pieceOf(at);
    record = records.table.id(piece, at);
    int first = records.table.starts[piece];
    news = Long.MAX_VALUE;
    olderStep = PieceTable.ELSEWHERE;
    for (int left = RECORDS_WALKED_BACK; left > 0; left--) {
      clock = records.clock(at);
      long previous = records.previous(at);
      // A tentative step that a later record names was handled.
      RecordKind kind = records.kind(at);
      if ((kind == RecordKind.STEP || kind == RecordKind.TENTATIVE) && room-- == 0) {
        olderStep = at;
        return;
      } else if (!Stamp.isRecord(previous)) {
        return;
      }
      long heard = at < first ? clock : newsInPiece.applyAsLong(at - first);
      news = heard < clock ? Math.min(news, heard) : news;
      long back = record - previous;
      record = previous;
      if (back <= at - records.table.starts[piece]) {
        at -= (int) back;
        continue;
      }
      int before = records.table.position(previous);
      if (before == PieceTable.ELSEWHERE || !records.has(before)) {
        clock = Math.min(clock, records.table.pieces[piece].header().latestEarlier());
        return;
      }
      at = before;
      piece = records.table.pieceOf(at);
    }
  }

  /** An event's parent, or the nearest before it that is another actor's. It may be elsewhere. */
  int ofAnotherActor(Records records, int event, long key, int parent) {
    int at = parent;
    for (int left = OWN_PARENTS_MAX;
        at != PieceTable.ELSEWHERE && records.hops.actor(at) == records.hops.actor(event);
        left--) {
      causes.begin(records, at, key, 0);
      at = left > 0 ? causes.parentAt : PieceTable.ELSEWHERE;
    }
    return at;
  }

  /** Goes through all of a step's past that is no earlier than the other record. */
  boolean isSurelyNotAfter(Records records, int step, int other) {
    long since = records.clock(other);
    if (records.clock(step) < since) {
      return true;
    } else if (records.clock(step) > sliceEnd) {
      return false;
    }
    open.clear();
    seen.clear();
    open.add(step);
    while (!open.isEmpty()) {
      int at = open.popInt();
      if (at == other || !records.has(at) || seen.size() > RECORDS_SEARCHED) {
        return false;
      } else if (records.clock(at) >= since
          && (records.type(at).boundsIncarnation()
              || records.type(at).takesOver()
              || !follow(records, records.previous(at), since)
              || !follow(records, records.cause(at), since))) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if the link may lead to something of that time which this slice lacks. */
  private boolean follow(Records records, long link, long since) {
    if (!Stamp.isRecord(link)) {
      return link == Stamp.NONE;
    }
    int position = records.table.position(link);
    if (position == PieceTable.ELSEWHERE) {
      return earlierThrough < since && records.table.isEarlier(link);
    } else if (seen.add(position)) {
      open.add(position);
    }
    return true;
  }
}
