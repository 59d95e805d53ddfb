package io.causeline.engine.order;

import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.OldRecords;
import io.causeline.engine.protocol.RecordRuns;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which slice holds which records, and which monitor linked it. The key owner's thread changes it,
 * and between changes any thread may read it.
 */
public final class Directory {
  private record Entry(
      long slice,
      long lastSlice,
      IntList lacking,
      long latest,
      long latestEarlier,
      String monitor) {
    boolean whole() {
      return lacking.isEmpty();
    }
  }

  /**
   * The slices that may hold records of some time.
   *
   * @param slices those that do, in order
   * @param unknown those of which nothing is known yet
   */
  record Cover(LongArrayList slices, LongArrayList unknown, boolean whole) {}

  public final RecentWrites writes = new RecentWrites();

  final OldRecords oldRecords;

  private final NavigableMap<Long, Entry> entries = new TreeMap<>();
  private final RecordRuns runs = new RecordRuns();
  private long droppedBefore;

  /** It keeps no old records. */
  public Directory() {
    this(0);
  }

  public Directory(long oldRecordBytes) {
    oldRecords = new OldRecords(oldRecordBytes);
  }

  public void add(Extent extent, String monitor) {
    Entry known = entries.get(extent.slice());
    if (known != null && known.whole() && (!extent.whole() || known.monitor.equals(monitor))) {
      return;
    }
    Entry around = covering(extent.slice());
    // What is known to be whole stays so. The rest of a lacking run is asked for if it is needed.
    if (around != null
        && around.whole()
        && around.slice != extent.slice()
        && (around.lastSlice >= extent.lastSlice() || !extent.whole())) {
      return;
    }
    replace(extent, monitor);
  }

  /** As {@link #add}, for a slice that may have gained a node although it was whole. */
  public void replace(Extent extent, String monitor) {
    removeEmptyRunsIn(extent);
    entries.put(
        extent.slice(),
        new Entry(
            extent.slice(),
            extent.lastSlice(),
            extent.lacking(),
            extent.latest(),
            extent.latestEarlier(),
            monitor));
    runs.add(extent);
  }

  /** Any of them may reach past the extent, and what it lacked within it has since been read. */
  private void removeEmptyRunsIn(Extent extent) {
    long next = extent.lastSlice() + 1;
    for (Entry run :
        List.copyOf(entries.subMap(extent.slice(), false, extent.lastSlice(), true).values())) {
      if (run.latest == 0 && (extent.whole() || !run.whole())) {
        entries.remove(run.slice);
        if (run.lastSlice >= next) {
          entries.putIfAbsent(
              next, new Entry(next, run.lastSlice, run.lacking, 0, run.latestEarlier, run.monitor));
        }
      }
    }
  }

  public boolean knows(long slice) {
    return covering(slice) != null;
  }

  /** The monitor that has the slice's index, if that is known. */
  public @Nullable String linkerOf(long slice) {
    Entry entry = entries.get(slice);
    return entry == null ? null : entry.monitor;
  }

  /** Forgets old slices, a good many at a time. */
  public void dropBefore(long slice) {
    if (slice - droppedBefore < 50) {
      return;
    }
    droppedBefore = slice;
    // An old slice may hold records that are later than itself.
    entries
        .headMap(slice)
        .values()
        .removeIf(entry -> entry.lastSlice < slice && Slices.of(entry.latest) < slice);
    runs.dropBefore(entries.isEmpty() ? slice : entries.firstKey());
  }

  /** The slice that holds a record, or 0. */
  long sliceOf(long record) {
    return runs.sliceOf(record);
  }

  /** No record of the slice has a later clock. */
  long latestIn(long slice) {
    Entry entry = entries.get(slice);
    return entry == null ? 0 : entry.latest;
  }

  /** No record of a slice that has been forgotten has a later clock. */
  long latestForgotten() {
    return Slices.firstMicro(droppedBefore) - 1;
  }

  /** A clock that neither a record nor any earlier one of its node is later than. */
  public long latestUpTo(long record) {
    Entry entry = entries.get(sliceOf(record));
    return entry == null
        ? latestOfUnknown(record)
        : entry.lacking.contains(Stamp.node(record))
            ? Long.MAX_VALUE
            : Math.max(entry.latest, entry.latestEarlier);
  }

  /** A clock that a record which is in no known slice cannot be later than. */
  long latestOfUnknown(long record) {
    long slice = runs.firstSliceAfter(record);
    Entry first = slice == 0 ? null : entries.get(slice);
    return first == null || first.lacking.contains(Stamp.node(record))
        ? Long.MAX_VALUE
        : first.latestEarlier;
  }

  /** The first slice that may hold a record with this clock or a later one, as far as is known. */
  long firstReaching(long clock, long notBefore) {
    long slice = Slices.of(clock);
    for (Entry entry = covering(slice);
        entry != null && entry.latestEarlier >= clock && slice > notBefore;
        entry = covering(slice)) {
      slice = entry.slice - 1;
    }
    return Math.max(slice, notBefore);
  }

  /**
   * Of the slices in {@code first..last}, those with a record at or after a clock.
   *
   * @param counts the nodes whose missing pieces make the cover less than whole
   */
  Cover cover(long first, long last, long clock, IntPredicate counts) {
    LongArrayList slices = new LongArrayList();
    LongArrayList unknown = new LongArrayList();
    boolean whole = true;
    IntList harmless = IntList.of();
    for (long slice = first; slice <= last; ) {
      Entry entry = covering(slice);
      if (entry == null) {
        unknown.add(slice++);
        continue;
      }
      // Slice after slice lacks the same dead nodes.
      if (whole && !entry.lacking.isEmpty() && !entry.lacking.equals(harmless)) {
        whole = entry.lacking.intStream().noneMatch(counts);
        harmless = entry.lacking;
      }
      if (entry.latest >= clock && entry.latest != 0) {
        slices.add(entry.slice);
      }
      Long next = entry.lastSlice == slice ? null : entries.higherKey(slice);
      slice = next == null ? entry.lastSlice + 1 : Math.min(next, entry.lastSlice + 1);
    }
    return new Cover(slices, unknown, whole);
  }

  private @Nullable Entry covering(long slice) {
    Map.Entry<Long, Entry> floor = entries.floorEntry(slice);
    return floor != null && floor.getValue().lastSlice >= slice ? floor.getValue() : null;
  }
}
