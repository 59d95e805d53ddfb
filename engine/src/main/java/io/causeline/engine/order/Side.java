package io.causeline.engine.order;

import io.causeline.engine.log.Vertex;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** What a search has reached from one end. Records are expanded nearest first, by clock. */
final class Side {
  static final int NO_VISIT = VisitMap.ABSENT;

  private final int direction;
  private final VisitMap byRecord = new VisitMap();

  /** For each actor, the visit from which most of its own order is reached. */
  private final VisitMap byActor = new VisitMap();

  private final IntHeapPriorityQueue queue = new IntHeapPriorityQueue(this::compare);
  private long[] records = new long[64];
  private long[] clocks = new long[64];
  private int[] parents = new int[64];
  private int size;

  /** {@code direction} is 1 to go forward in time and -1 to go back. */
  Side(int direction) {
    this.direction = direction;
  }

  void clear() {
    byRecord.clear();
    byActor.clear();
    queue.clear();
    size = 0;
  }

  int add(Vertex record, int parent) {
    if (size == records.length) {
      records = Arrays.copyOf(records, 2 * size);
      clocks = Arrays.copyOf(clocks, 2 * size);
      parents = Arrays.copyOf(parents, 2 * size);
    }
    int visit = size++;
    records[visit] = record.id;
    clocks[visit] = record.clock;
    parents[visit] = parent;
    byRecord.put(record.id, visit);
    if (!record.onStrand) {
      int best = byActor.get(record.actor);
      if (best == NO_VISIT || compare(visit, best) < 0) {
        byActor.put(record.actor, visit);
      }
    }
    queue.enqueue(visit);
    return visit;
  }

  private int compare(int one, int other) {
    int byClock = Long.compare(clocks[one], clocks[other]);
    return direction * (byClock != 0 ? byClock : Long.compare(records[one], records[other]));
  }

  int size() {
    return size;
  }

  boolean isExhausted() {
    return queue.isEmpty();
  }

  long nextClock() {
    return clocks[queue.firstInt()];
  }

  int takeNext() {
    return queue.dequeueInt();
  }

  int visitOf(long record) {
    return byRecord.get(record);
  }

  int bestVisitOf(long actor) {
    return byActor.get(actor);
  }

  long record(int visit) {
    return records[visit];
  }

  /** Adds the records from this visit back to the side's own end. */
  void trace(int visit, LongArrayList into) {
    for (int at = visit; at != NO_VISIT; at = parents[at]) {
      into.add(records[at]);
    }
  }
}
