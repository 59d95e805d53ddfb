package io.causeline.engine.slice.link;

import io.causeline.engine.plan.RecordType;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;

/**
 * Chooses a {@link CauseWalk}'s way where a result is read. What follows such a read has two
 * causes: the result, and the step or callback that reads it. The way leads to the latest event of
 * the key among both. Either is sound, so a poor choice only costs a question.
 */
final class Branches {
  /** One request of Ditto's has about 240. */
  static final int RECORDS_MAX = 256;

  /** A callback reads its few inputs at its beginning. */
  private static final int INPUTS_MAX = 4;

  /** By position: the later record from which it was reached. */
  private final Int2IntOpenHashMap reachedFrom = new Int2IntOpenHashMap();

  /** The age above the position, so that the latest comes first. */
  private final LongHeapPriorityQueue open = new LongHeapPriorityQueue();

  /** The reads at which the way goes on to the previous record. */
  private final IntSet turns = new IntOpenHashSet();

  /** Whether the records before such a read are sure to come before all that follows it. */
  static boolean readsSureResult(RecordType type) {
    return type.readsResult()
        && (Hops.flagsOf(type) & Hops.CAUSE_IN_DOUBT) == 0
        && !CrossingRecord.isRead(type)
        && !type.isUndecided();
  }

  /** Whether what it did before may be any other work. */
  static boolean hasNoSteps(Role role) {
    return role.nature() == Role.Nature.OPAQUE || role.nature() == Role.Nature.THREAD;
  }

  /** The position of a read's second cause, or {@link PieceTable#ELSEWHERE}. */
  static int secondCause(Records records, int position, long hop) {
    if ((hop & Hops.ONE_CAUSE) != 0
        || Hops.readsOldResult(hop)
        || !readsSureResult(records.type(position))
        || (hasNoSteps(records.type(position).role) && !isCallbacksInput(records, position))) {
      return PieceTable.ELSEWHERE;
    }
    return previousOf(records, position);
  }

  private static boolean isCallbacksInput(Records records, int read) {
    int at = read;
    for (int left = INPUTS_MAX;
        left > 0 && at != PieceTable.ELSEWHERE && records.kind(at) == RecordKind.JOIN;
        left--) {
      at = previousOf(records, at);
    }
    return at != PieceTable.ELSEWHERE && records.kind(at) == RecordKind.STRAND;
  }

  private static int previousOf(Records records, int position) {
    long previous = records.previous(position);
    int at = Stamp.isRecord(previous) ? records.table.position(previous) : PieceTable.ELSEWHERE;
    return at != PieceTable.ELSEWHERE && records.has(at) ? at : PieceTable.ELSEWHERE;
  }

  /** Returns whether an event with this mark causes what follows the read, in this slice. */
  boolean choose(Records records, int read, int mark) {
    reachedFrom.clear();
    open.clear();
    turns.clear();
    long since = records.clock(read);
    for (int at = read; reachedFrom.size() < RECORDS_MAX; at = (int) open.dequeueLong()) {
      long hop = records.hops.hop(at);
      if (at != read && records.hops.seemsOfKey(hop, mark)) {
        noteTurns(records, at, read);
        return true;
      }
      reach(records, Hops.wayBack(hop), at, since);
      reach(records, secondCause(records, at, hop), at, since);
      if (open.isEmpty()) {
        break;
      }
    }
    return false;
  }

  private void reach(Records records, int position, int from, long since) {
    if (position != PieceTable.ELSEWHERE
        && records.has(position)
        && !reachedFrom.containsKey(position)) {
      reachedFrom.put(position, from);
      long age = Math.min(since - records.clock(position), Integer.MAX_VALUE);
      open.enqueue(age << Integer.SIZE | position);
    }
  }

  private void noteTurns(Records records, int event, int read) {
    for (int at = event; at != read; at = reachedFrom.get(at)) {
      int later = reachedFrom.get(at);
      if (Hops.wayBack(records.hops.hop(later)) != at) {
        turns.add(later);
      }
    }
  }

  /** A record's hop, as the way that was chosen last takes it. */
  long hopAt(Records records, int position, long hop) {
    return turns.contains(position)
        ? Hops.byPrevious(hop, previousOf(records, position), /* hasNoSteps= */ false)
        : hop;
  }
}
