package io.causeline.engine.slice.link;

import io.causeline.engine.plan.RecordType;
import io.causeline.engine.protocol.Feed;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/** Writes a slice's {@link Feed}s. One thread uses it. */
final class Feeds {
  /** An actor with fewer steps in a piece is seldom a window's worth ahead of the clocks' error. */
  static final int STEPS_MIN = 3;

  /** By position: the last steps before events' windows, which become points. */
  final BitSet olderSteps = new BitSet();

  private final LongArrayList words = new LongArrayList();
  private final IntArrayList lastFirst = new IntArrayList();

  void clear() {
    olderSteps.clear();
    words.clear();
  }

  long[] toArray() {
    return words.toLongArray();
  }

  /**
   * Adds an actor's feed, if it has one.
   *
   * @param last its last record in the piece
   * @param news by a record's place in the piece
   */
  void add(Records records, int last, int fingerprint, IntToLongFunction news) {
    int first = records.table.starts[records.piece(last)];
    long idOffset = records.id(first) - first;
    if (!goBack(records, last, first, idOffset)) {
      return;
    }
    // The first step after a stall may have no news, and any later one's holds for it too.
    long oldest = Long.MAX_VALUE;
    long result = Stamp.NONE;
    for (int each = 0; each < lastFirst.size(); each++) {
      int at = lastFirst.getInt(each);
      oldest = Math.min(oldest, news.applyAsLong(at - first));
      result = readsOwnNodesResult(records, at) ? Math.max(result, records.cause(at)) : result;
    }
    long previous = records.previous(lastFirst.topInt());
    int feed = Feed.begin(words, fingerprint, records.actor(last), previous, oldest, result);
    long highest = Stamp.NONE;
    while (!lastFirst.isEmpty()) {
      int at = lastFirst.popInt();
      highest = Math.max(highest, outsideCause(records, at));
      if (at == last || olderSteps.get(at)) {
        Feed.addPoint(words, feed, idOffset + at, highest);
      }
    }
  }

  /** Returns false if some order may come to these records by other ways than from one node. */
  private boolean goBack(Records records, int last, int first, long idOffset) {
    lastFirst.clear();
    long known = Stamp.NONE;
    for (long id = idOffset + last; id >= idOffset + first; ) {
      int at = (int) (id - idOffset);
      long cause = outsideCause(records, at);
      known = known == Stamp.NONE ? cause : known;
      long previous = records.previous(at);
      if (!isPlain(records.type(at))
          || !Stamp.isRecord(previous)
          || previous >= id
          || (cause != Stamp.NONE
              && (!Stamp.isRecord(cause) || Stamp.node(cause) != Stamp.node(known)))) {
        return false;
      }
      lastFirst.add(at);
      id = previous;
    }
    return true;
  }

  private static long outsideCause(Records records, int position) {
    long cause = records.cause(position);
    return cause == records.previous(position)
            || (records.hops.hop(position) & Hops.CAUSE_IS_OWN) != 0
            || readsOwnNodesResult(records, position)
        ? Stamp.NONE
        : cause;
  }

  private static boolean readsOwnNodesResult(Records records, int position) {
    long cause = records.cause(position);
    return records.type(position).readsResult()
        && Stamp.isRecord(cause)
        && Stamp.node(cause) == Stamp.node(records.previous(position));
  }

  /** Nothing leads to such a record but the two that it names. */
  private static boolean isPlain(RecordType type) {
    return (type.kind == RecordKind.STEP
            || type.kind == RecordKind.SEND
            || type.kind == RecordKind.ASIDE
            || type.readsResult())
        && type.mark() == Mark.NONE
        && !type.hidesCauses()
        && !type.isUndecided();
  }
}
