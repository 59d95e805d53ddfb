package io.causeline.engine.log;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The starts and stops in the step log of one stripe of entities. Most entities live once and cost
 * one map entry, in which the stop replaces the start.
 */
public final class Incarnations {
  private static final int OVERLAPS_MAX = 100_000;

  /** The times, not yet taken, at which an entity moved faster than the clocks can order. */
  public final LongArrayList closeCalls = new LongArrayList();

  private final StepLog log;
  private final RecordIndex latest = new RecordIndex();
  private final Long2ObjectOpenHashMap<LongArrayList> several = new Long2ObjectOpenHashMap<>();

  /** Entities that may once have lived twice at one time. This outlives the records of it. */
  private final LongLinkedOpenHashSet overlapped = new LongLinkedOpenHashSet();

  Incarnations(StepLog log) {
    this.log = log;
  }

  /** Takes pairs of an entity and the record of its start, or the negated record of its stop. */
  public void add(LongArrayList pairs, long skew) {
    long[] words = pairs.elements();
    for (int at = 0; at < pairs.size(); at += 2) {
      latest.fetchAhead(pairs, at);
      long entity = words[at];
      long record = words[at + 1];
      long known = latest.put(entity, record);
      LongArrayList records = several.isEmpty() ? null : several.get(entity);
      if (records != null) {
        noteCloseCall(records, Math.abs(record), skew);
        records.add(Math.abs(record));
      } else if (known != Stamp.NONE && !isStopOf(known, record)) {
        LongArrayList both = LongArrayList.of(Math.abs(known));
        if (known < 0) {
          addStartOf(-known, both);
        }
        noteCloseCall(both, Math.abs(record), skew);
        both.add(Math.abs(record));
        several.put(entity, both);
      }
    }
  }

  private void noteCloseCall(LongArrayList known, long record, long skew) {
    Vertex added = new Vertex();
    Vertex other = new Vertex();
    for (long id : known) {
      if (log.load(record, added)
          && log.load(id, other)
          && added.kind != other.kind
          && clocksMislead(added, other, skew)) {
        closeCalls.add(added.clock);
        rememberOverlap(added.actor);
      }
    }
  }

  /**
   * Whether the clocks of two starts or stops may not show their order. Even on one node they can
   * fall, since a stamp may have pushed the earlier incarnation's clock ahead.
   */
  public static boolean clocksMislead(Vertex one, Vertex other, long skew) {
    if (Stamp.node(one.id) != Stamp.node(other.id)) {
      return Math.abs(one.clock - other.clock) <= skew;
    }
    return one.id < other.id ? one.clock > other.clock : one.clock < other.clock;
  }

  /** Finds again the start that a stop replaced. */
  private void addStartOf(long stop, LongArrayList into) {
    Vertex at = new Vertex();
    for (long record = stop; log.load(record, at); record = at.previous) {
      if (at.kind == RecordKind.START) {
        into.add(record);
        return;
      }
    }
  }

  private static boolean isStopOf(long start, long stop) {
    return start > 0 && stop < 0 && Stamp.node(start) == Stamp.node(-stop);
  }

  /** The entity's starts and stops that are known, by clock. */
  public List<Vertex> of(long entity) {
    List<Vertex> found = new ArrayList<>();
    for (long record :
        several.getOrDefault(entity, LongArrayList.of(Math.abs(latest.get(entity))))) {
      Vertex vertex = new Vertex();
      if (log.load(record, vertex)) {
        found.add(vertex);
      }
    }
    found.sort(Comparator.<Vertex>comparingLong(at -> at.clock).thenComparingLong(at -> at.id));
    return found;
  }

  public boolean livedOnce(long entity) {
    return !several.containsKey(entity);
  }

  public boolean everOverlapped(long entity) {
    return overlapped.contains(entity);
  }

  void purge() {
    latest.values().removeIf(record -> log.isExpired(Math.abs(record)));
    latest.trim(2 * latest.size());
    several.keySet().forEach(this::noteOverlap);
    several.values().forEach(records -> records.removeIf(log::isExpired));
    several.values().removeIf(LongArrayList::isEmpty);
  }

  private void noteOverlap(long entity) {
    List<Vertex> records = of(entity);
    for (int at = 1; at < records.size(); at++) {
      Vertex after = records.get(at);
      if (after.kind == RecordKind.STOP
          && Stamp.node(records.get(at - 1).id) != Stamp.node(after.id)) {
        rememberOverlap(entity);
      }
    }
  }

  private void rememberOverlap(long entity) {
    overlapped.add(entity);
    if (overlapped.size() > OVERLAPS_MAX) {
      overlapped.removeFirstLong();
    }
  }
}
