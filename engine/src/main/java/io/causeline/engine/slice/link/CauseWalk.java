package io.causeline.engine.slice.link;

import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;

/**
 * Follows an event's causes back to the nearest event of the same key, and gathers the witnesses of
 * its {@link Cell} on the way. A walk that leaves its slice can be resumed in an earlier one.
 */
final class CauseWalk {
  /** The flags of a cell that a walk decides. */
  static final long FLAGS =
      Cell.SHARES_PARENTS_CAUSES
          | Cell.CAUSED_BY_PARENT
          | Cell.LISTS_ALL_SENDERS
          | Cell.NO_OTHER_CAUSES;

  /** An event with no parent among so many causes in one slice goes without one. */
  private static final int CAUSES_MAX = 32;

  /** So many of a cell's senders may be {@linkplain #keepsRoom kept}. */
  static final int SENDERS_KEPT = 3;

  /** So many walks are read ahead together. */
  static final int READ_AHEAD = 256;

  final long[] senders = new long[2 * Cell.SENDERS_MAX];
  final long[] names = new long[Cell.SENDERS_MAX];
  int senderCount;
  long parent;
  long flags;

  /**
   * Whether the last places for senders are kept for the application's actors. A way through a
   * server or a stream would fill them with threads and strands, whose order no witness uses.
   */
  boolean keepsRoom;

  /** The parent's position, if the walk has ended at it in this slice. */
  int parentAt;

  /**
   * Whether {@link #parent} is merely the first cause in an earlier slice, which is worth asking.
   */
  boolean unfinished;

  /** Of an unfinished walk: the last actor on the way, or 0 if that was a continuation. */
  long lastActor;

  /** It keeps the compiler from dropping the reads that warm the cache. */
  long warmth;

  private final int[] ends = new int[READ_AHEAD + 1];
  private final Branches branches = new Branches();
  private int mark;
  private int senderRoom;

  /**
   * Reads the hops of some walks, one of each at a time, so that their cache misses overlap. Each
   * is given as its key's mark above a position, and is overwritten.
   *
   * @param withParents whether to read their parents' records too
   */
  void readAhead(Records records, long[] walks, int count, boolean withParents) {
    Hops hops = records.hops;
    int parents = withParents ? -1 : 0;
    int ended = 0;
    int walking = count;
    for (int step = 0; step < CAUSES_MAX && walking > 0; step++) {
      int atFirst = step == 0 ? 1 : 0;
      int next = 0;
      for (int at = 0; at < walking; at++) {
        int mark = (int) (walks[at] >>> Integer.SIZE);
        long hop = hops.hop((int) walks[at]);
        int stops = (Hops.unlikeKey(hop, mark) | atFirst) - 1;
        ends[ended] = (int) walks[at];
        int back = Hops.wayBack(hop);
        ended += (back & ~stops | parents & stops) >>> 31;
        walks[at] = (long) mark << Integer.SIZE | Integer.toUnsignedLong(back | stops);
      }
      for (int at = 0; at < walking; at++) {
        long walk = walks[at];
        walks[next] = walk;
        next += ~(int) walk >>> 31;
      }
      walking = next;
    }
    // Only a record itself says which cause it has outside the slice.
    long read = 0;
    for (int at = 0; at < ended; at++) {
      read += records.clock(ends[at]) + records.cause(ends[at]);
    }
    warmth += read;
  }

  static long toReadAhead(long key, int position) {
    return (long) Hops.markOf(key) << Integer.SIZE | position;
  }

  /** A walk that finds no parent goes on through whatever came before the key's first event. */
  static int sendersWorthListing(int found, long parent, int usual) {
    return parent == Stamp.NONE ? Math.min(found, usual) : found;
  }

  void begin(Records records, int position, long ofKey, int room) {
    reset(ofKey, Cell.SHARES_PARENTS_CAUSES | Cell.LISTS_ALL_SENDERS | Cell.NO_OTHER_CAUSES, room);
    follow(records, position, true);
  }

  /** Goes on at the parent of an unfinished walk. It lists only the senders that are new. */
  void resume(Records records, int position, long ofKey, long flagsSoFar, long actor, int room) {
    reset(ofKey, flagsSoFar & FLAGS, room);
    long hop = records.hops.hop(position);
    boolean sameActor = records.hops.actor(position) == actor && (hop & Hops.ON_STRAND) == 0;
    if (!endsAt(records, position, hop, sameActor)) {
      follow(records, position, false);
    }
  }

  void reset(long ofKey, long firstFlags, int room) {
    mark = Hops.markOf(ofKey);
    flags = firstFlags;
    senderRoom = room;
    senderCount = 0;
    parent = Stamp.NONE;
    parentAt = PieceTable.ELSEWHERE;
    unfinished = false;
  }

  private void follow(Records records, int from, boolean fromIsTheEvent) {
    Hops hops = records.hops;
    int child = from;
    // What a wait reads causes that read, but nothing after it.
    long hop = hops.hop(from) & ~(fromIsTheEvent ? Hops.WAIT : 0);
    boolean hasForked = false;
    for (int left = CAUSES_MAX; left > 0 && (hop & Hops.HAS_CAUSE) != 0; left--) {
      // What came before a read causes what follows it, but not the read itself.
      boolean isTheEvent = fromIsTheEvent && child == from;
      if (!isTheEvent
          && !hasForked
          && Branches.secondCause(records, child, hop) != PieceTable.ELSEWHERE) {
        hasForked = true;
        left += branches.choose(records, child, mark) ? Branches.RECORDS_MAX : 0;
      }
      hop = hasForked ? branches.hopAt(records, child, hop) : hop;
      boolean staysInStep = Hops.readsOldResult(hop) && !isTheEvent;
      if (!staysInStep && (hop & (Hops.CAUSE_IN_DOUBT | Hops.WAIT)) != 0) {
        flags &= ~Cell.SHARES_PARENTS_CAUSES;
      }
      if (staysInStep && Hops.hasNoSteps(hop)) {
        // What a thread or a stream did before comes first, but may be any other work.
        flags &= ~(Cell.SHARES_PARENTS_CAUSES | Cell.LISTS_ALL_SENDERS);
      }
      flags &= (hop & Hops.ONE_CAUSE) == 0 ? ~Cell.NO_OTHER_CAUSES : -1L;
      // Until the parent's kind is known, only a receive is sure to be its effect.
      setCaused(!staysInStep && (hop & Hops.RECEIVES_CAUSE) != 0);
      int at = staysInStep ? Hops.wayBack(hop) : Hops.causeAt(hop);
      long next = at == PieceTable.ELSEWHERE ? 0 : hops.hop(at);
      if ((next & Hops.PRESENT) == 0) {
        parent = staysInStep ? records.previous(child) : records.cause(child);
        unfinished =
            records.table.isEarlier(parent) && (Hops.wasOnItsWay(hop) || records.mayFind(parent));
        lastActor = (hop & Hops.ON_STRAND) != 0 ? 0 : hops.actor(child);
        return;
      } else if (endsAt(records, at, next, staysInStep || (hop & Hops.CAUSE_IS_OWN) != 0)) {
        return;
      }
      child = at;
      hop = next;
    }
    boolean isRoot = (hop & Hops.ONE_CAUSE) != 0 && records.cause(child) == Stamp.NONE;
    flags &= isRoot ? -1L : ~Cell.NO_OTHER_CAUSES;
    if (records.hasReads && CrossingRecord.isRead(records.type(child))) {
      endAtRead(records, child);
    } else {
      parent = Stamp.NONE;
      flags &= Cell.NO_OTHER_CAUSES;
    }
  }

  /** A {@code through} passes the thread that has read, or a stream along the element's causes. */
  private void endAtRead(Records records, int read) {
    parent = WriteSources.codeOfRead(records, read);
    flags &= ~Cell.CAUSED_BY_PARENT;
    flags &= CrossingRecord.isUntracedRead(records.type(read)) ? ~Cell.SHARES_PARENTS_CAUSES : -1L;
    Role.Nature reader = records.type(read).role.nature();
    boolean passed =
        reader == Role.Nature.THREAD
            || (reader == Role.Nature.OPAQUE && (flags & Cell.SHARES_PARENTS_CAUSES) != 0);
    if (passed && senderCount > 0 && senders[2 * senderCount - 1] == records.actor(read)) {
      senderCount--;
    }
  }

  private boolean endsAt(Records records, int position, long hop, boolean sameActor) {
    flags &= (hop & Hops.HIDES_CAUSES) != 0 ? ~Cell.SHARES_PARENTS_CAUSES : -1L;
    if (records.hops.seemsOfKey(hop, mark)) {
      parent = records.id(position);
      parentAt = position;
      setCaused(((flags & Cell.CAUSED_BY_PARENT) | (hop & Hops.CAUSES_WHAT_FOLLOWS)) != 0);
      return true;
    } else if (!sameActor && hasRoomFor(records, position, hop)) {
      long id = records.id(position);
      if ((hop & Hops.ON_STRAND) == 0 && isListed(id, records.hops.actor(position))) {
        return false;
      }
      senders[2 * senderCount] = (hop & Hops.ON_STRAND) != 0 ? -id : id;
      names[senderCount] = (hop & Hops.NAMED) == 0 ? 0 : records.hops.names.of(records, position);
      senders[2 * senderCount++ + 1] = records.hops.actor(position);
    } else if (!sameActor) {
      if (senderCount < senderRoom
          && (senderCount == 0 || senders[2 * senderCount - 2] != Stamp.UNKNOWN)) {
        // No `through` passes this stand-in for those that are left out.
        senders[2 * senderCount] = Stamp.UNKNOWN;
        names[senderCount] = 0;
        senders[2 * senderCount++ + 1] = 0;
      }
      flags &= ~Cell.LISTS_ALL_SENDERS;
    }
    return false;
  }

  private boolean hasRoomFor(Records records, int position, long hop) {
    int room = senderRoom - senderCount;
    return room > (keepsRoom ? SENDERS_KEPT : 0)
        || (room > 0 && (hop & Hops.ON_STRAND) == 0 && !records.type(position).role.isFrameworks());
  }

  /** A later record of the same actor and node shows all that this one would. */
  private boolean isListed(long record, long actor) {
    for (int at = 0; at < 2 * senderCount; at += 2) {
      if (senders[at + 1] == actor
          && senders[at] > record
          && Stamp.node(senders[at]) == Stamp.node(record)) {
        return true;
      }
    }
    return false;
  }

  private void setCaused(boolean direct) {
    boolean caused = direct && (flags & Cell.SHARES_PARENTS_CAUSES) != 0;
    flags = flags & ~Cell.CAUSED_BY_PARENT | (caused ? Cell.CAUSED_BY_PARENT : 0);
  }
}
