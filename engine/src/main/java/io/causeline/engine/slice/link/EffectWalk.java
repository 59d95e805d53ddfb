package io.causeline.engine.slice.link;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Follows a carrier's receive back through one slice, to the events that await word of it. It ends
 * at the carrier's own last step, whose receive tells more of all that came before.
 */
final class EffectWalk {
  /** So many records are followed from one receive, over all slices. */
  static final int RECORDS_MAX = 16;

  /** A key, the code of a carrier's kind, and the event's previous entry above a flag. */
  private static final int ENTRY_WORDS = 3;

  /** What a walk meets, nearest first. */
  interface Listener {
    /** A continuation's record is negated. */
    void sender(long record, long actor, long name);

    /** {@code needsSenders} says whether a {@code through} must know the actors on the way. */
    void event(long record, long key, boolean needsSenders);

    /** It may go on at a record of an earlier slice, for so many more. */
    void leaves(long record, int left);
  }

  private final LongArrayList entries = new LongArrayList();

  /** By an event's position: where its last entry ends. */
  private final Int2IntOpenHashMap lastEntries = new Int2IntOpenHashMap();

  void await(int position, long key, long kind, boolean needsSenders) {
    int previous = lastEntries.put(position, entries.size() + ENTRY_WORDS);
    entries.add(key);
    entries.add(kind);
    entries.add(2L * previous + (needsSenders ? 1 : 0));
  }

  long heapBytes() {
    return 2L * Long.BYTES * entries.elements().length;
  }

  /** Begins at a cause of the carrier's receive, which need not be in this slice. */
  void follow(Records records, long cause, long carrier, long kind, int limit, Listener listener) {
    Hops hops = records.hops;
    int at = records.table.position(cause);
    int child = PieceTable.ELSEWHERE;
    boolean sameActor = false;
    for (int left = limit; left > 0; left--) {
      long hop = at == PieceTable.ELSEWHERE ? 0 : hops.hop(at);
      if ((hop & Hops.PRESENT) == 0) {
        long record = child == PieceTable.ELSEWHERE ? cause : records.cause(child);
        if (records.table.isEarlier(record) && records.mayFind(record)) {
          listener.leaves(record, left);
        }
        return;
      } else if (hops.actor(at) == carrier && (hop & Hops.ON_STRAND) == 0) {
        return;
      }
      for (int end = Hops.isEvent(hop) ? lastEntries.get(at) : 0; end != 0; ) {
        long link = entries.getLong(end - 1);
        if (entries.getLong(end - 2) == kind) {
          listener.event(records.id(at), entries.getLong(end - 3), link % 2 != 0);
        }
        end = (int) (link / 2);
      }
      if (!sameActor) {
        listener.sender(
            (hop & Hops.ON_STRAND) != 0 ? -records.id(at) : records.id(at),
            hops.actor(at),
            (hop & Hops.NAMED) == 0 ? 0 : hops.names.of(records, at));
      }
      if ((hop & Hops.HAS_CAUSE) == 0) {
        return;
      }
      sameActor = (hop & Hops.CAUSE_IS_OWN) != 0;
      child = at;
      at = Hops.causeAt(hop);
    }
  }
}
