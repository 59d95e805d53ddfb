package io.causeline.engine.slice;

import io.causeline.engine.plan.RecordType;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;

/**
 * Follows an event's causes back to the nearest event of the same key, and gathers the witnesses of
 * its {@link Cell} on the way. A walk that leaves its slice can be resumed in an earlier one.
 */
final class CauseWalk {
  /** The flags of a cell that a walk decides. */
  static final long FLAGS =
      Cell.SHARES_PARENTS_CAUSES | Cell.CAUSED_BY_PARENT | Cell.LISTS_ALL_SENDERS;

  /** An event with no parent among so many causes in one slice goes without one. */
  private static final int CAUSES_MAX = 32;

  /** So many walks are read ahead together, each for so many causes. */
  static final int READ_AHEAD = 64;

  private static final int CAUSES_READ_AHEAD = 8;

  final long[] senders = new long[2 * Cell.SENDERS_MAX];
  int senderCount;
  long parent;
  long flags;

  /** The parent's position, if the walk has ended at it in this slice. */
  int parentAt;

  /** Whether {@link #parent} is merely the first cause that lies in another slice. */
  boolean unfinished;

  /** Of an unfinished walk: the last actor on the way, or 0 if that was a continuation. */
  long lastActor;

  private long key;
  private int senderRoom;

  /**
   * Reads the causes of some records, a hop at a time, so that their cache misses overlap. It
   * overwrites the positions.
   */
  void readAhead(Records records, int[] positions, int count) {
    int walking = count;
    for (int hop = 0; hop < CAUSES_READ_AHEAD && walking > 0; hop++) {
      int next = 0;
      for (int at = 0; at < walking; at++) {
        int cause = records.causeAt(positions[at]);
        positions[next] = cause;
        next += ~cause >>> 31;
      }
      walking = 0;
      for (int at = 0; at < next; at++) {
        positions[walking] = positions[at];
        walking += records.mark(positions[at]) - 1 >>> 31;
      }
    }
  }

  void begin(Records records, int position, long ofKey, int room) {
    reset(ofKey, Cell.SHARES_PARENTS_CAUSES | Cell.LISTS_ALL_SENDERS, room);
    follow(records, position, true);
  }

  /** Goes on at the parent of an unfinished walk. It lists only the senders that are new. */
  void resume(Records records, int position, long ofKey, long flagsSoFar, long actor, int room) {
    reset(ofKey, flagsSoFar & FLAGS, room);
    parent = records.id(position);
    boolean sameActor = records.actor(position) == actor && !records.onStrand(position);
    if (!endsAt(records, position, sameActor)) {
      follow(records, position, false);
    }
  }

  void reset(long ofKey, long firstFlags, int room) {
    key = ofKey;
    flags = firstFlags;
    senderRoom = room;
    senderCount = 0;
    parent = Stamp.NONE;
    parentAt = PieceTable.ELSEWHERE;
    unfinished = false;
  }

  private void follow(Records records, int from, boolean fromIsTheEvent) {
    int child = from;
    for (int left = CAUSES_MAX; left > 0 && Stamp.isRecord(records.cause(child)); left--) {
      RecordKind kind = records.kind(child);
      if (kind == RecordKind.OVERRUN
          || (kind == RecordKind.JOIN && CrossingRecord.isUntracedRead(records.type(child)))
          || (kind == RecordKind.WAIT && !(fromIsTheEvent && child == from))) {
        flags &= ~Cell.SHARES_PARENTS_CAUSES;
      }
      // Until the parent's kind is known, only a receive is sure to be its effect.
      setCaused(records.causeIndex(child) == 0);
      parent = records.cause(child);
      int at = records.table.position(parent);
      if (at == PieceTable.ELSEWHERE || !records.has(at)) {
        unfinished = records.table.isEarlier(parent);
        lastActor = records.onStrand(child) ? 0 : records.actor(child);
        return;
      }
      boolean sameActor =
          records.actorNumber(at) == records.actorNumber(child)
              && records.onStrand(at) == records.onStrand(child);
      if (endsAt(records, at, sameActor)) {
        return;
      }
      child = at;
    }
    parent = Stamp.NONE;
    flags = 0;
  }

  private boolean endsAt(Records records, int position, boolean sameActor) {
    RecordType type = records.type(position);
    flags &= type.hidesCauses() ? ~Cell.SHARES_PARENTS_CAUSES : -1L;
    if (Events.seemsOfKey(records, position, key)) {
      parentAt = position;
      setCaused((flags & Cell.CAUSED_BY_PARENT) != 0 || type.causesWhatFollows());
      return true;
    } else if (!sameActor && senderCount < senderRoom) {
      senders[2 * senderCount] = records.onStrand(position) ? -parent : parent;
      senders[2 * senderCount++ + 1] = records.actor(position);
    } else if (!sameActor) {
      flags &= ~Cell.LISTS_ALL_SENDERS;
    }
    return false;
  }

  private void setCaused(boolean direct) {
    boolean caused = direct && (flags & Cell.SHARES_PARENTS_CAUSES) != 0;
    flags = flags & ~Cell.CAUSED_BY_PARENT | (caused ? Cell.CAUSED_BY_PARENT : 0);
  }
}
