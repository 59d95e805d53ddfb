package io.causeline.engine.owner;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.owner.late.Snapshot;
import io.causeline.engine.state.Arena;
import io.causeline.engine.state.Chunks;
import io.causeline.engine.state.KeptBytes;
import io.causeline.engine.state.Row;
import io.causeline.wire.Pages;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The memory that late checking may take, beside what the present needs. */
final class LateRoom {
  /** Rows are packed to about half, and their blocks have room to spare. */
  private static final int RESTORED_PER_PACKED_BYTE = 3;

  /** As a part of {@link EngineConfig#sliceBytes}: for late passes that have no other room. */
  private static final int HEAP_PART = 8;

  private final EngineConfig config;
  private final Chunks memory;
  private final HeapPool.Share keysShare;
  private final HeapPool.Share snapshotsShare;
  private final HeapPool.Share rowsShare;
  private final List<KeptBytes> snapshots = new ArrayList<>();

  LateRoom(EngineConfig config, Chunks memory) {
    this.config = config;
    this.memory = memory;
    keysShare = config.heap.share(HeapPool.Use.KEYS, Long.MAX_VALUE);
    snapshotsShare = config.heap.share(HeapPool.Use.SNAPSHOTS, config.sliceBytes / 2);
    rowsShare = config.heap.share(HeapPool.Use.LATE_ROWS, config.sliceBytes / HEAP_PART);
  }

  /** Whether the state's memory has never been used up. */
  boolean isAmple() {
    return memory.canSpare(Long.MAX_VALUE);
  }

  boolean mayKeep(long bytes) {
    return fitsHeap(bytes) || memory.canSpare(bytes);
  }

  /** The result is lost if there is no room for it. */
  KeptBytes keep(Pages snapshot) {
    KeptBytes one = new KeptBytes(snapshot);
    if (!fitsHeap(one.length())) {
      one.leaveHeap(memory);
    }
    snapshots.add(one);
    return one;
  }

  boolean fitsHeap(long bytes) {
    long held = heapOfSnapshots();
    return held + bytes <= snapshotsShare.roomWith(held);
  }

  private long heapOfSnapshots() {
    long bytes = 0;
    for (KeptBytes one : snapshots) {
      bytes += one.heapBytes();
    }
    return bytes;
  }

  private long heapOfRows(List<Partition> all) {
    long bytes = 0;
    for (Partition partition : all) {
      bytes += heapOfRows(partition.pass) + heapOfRows(partition.latePass);
    }
    return bytes;
  }

  private long heapOfRows(@Nullable Pass pass) {
    return pass != null && isOnHeap(pass) ? pass.rows.arena().bytesHeld() : 0;
  }

  /** Frees what no partition holds any more. */
  void tidy(List<Partition> all) {
    if (!snapshots.isEmpty()) {
      Set<KeptBytes> held =
          all.stream()
              .flatMap(partition -> partition.debts.snapshots().stream())
              .map(snapshot -> snapshot.bytes)
              .collect(Collectors.toSet());
      snapshots.stream().filter(one -> !held.contains(one)).forEach(KeptBytes::drop);
      snapshots.removeIf(KeptBytes::isLost);
    }
    snapshotsShare.hold(heapOfSnapshots());
    rowsShare.hold(heapOfRows(all));
  }

  /**
   * Where a late pass can have its rows, or null if it must wait. One may always run. More do while
   * there is room, since the slices may have to be linked again for those that wait.
   */
  @Nullable Chunks memoryToStart(Partition partition, Snapshot from, List<Partition> all) {
    List<Pass> first = Partition.firstPasses(all);
    List<Pass> late = Partition.latePasses(all);
    double keys = HeapUse.inAll(first) + HeapUse.inAll(late);
    if (!late.isEmpty() && keys + HeapUse.inAll(List.of(partition.pass)) > config.keysMax * 0.875) {
      return null;
    }
    long needed = (long) from.bytes.length() * RESTORED_PER_PACKED_BYTE;
    if (memory.canSpare(needed) && !partition.lateNeedsHeap) {
      return memory;
    }
    boolean isFirst = Stream.concat(first.stream(), late.stream()).noneMatch(this::isOnHeap);
    long held = heapOfRows(all);
    return isFirst || held + needed <= rowsShare.roomWith(held)
        ? new Chunks(LongBuffer::allocate)
        : null;
  }

  /**
   * Call it for each first pass. One that was a late pass on the heap takes its forerunner's room.
   */
  void leaveHeap(Pass pass) {
    if (isOnHeap(pass) && !pass.rows.moveInto(new Arena(memory), new Row())) {
      pass.makeRoom();
    }
  }

  private boolean isOnHeap(Pass pass) {
    return !pass.rows.arena().memory().equals(memory);
  }

  /** Bounds the keys on the heap. Returns the partitions whose late passes must stop for that. */
  List<Partition> boundKeys(List<Partition> all) {
    List<Pass> first = Partition.firstPasses(all);
    HeapUse.bound(first, config.keysMax);
    double left = config.keysMax - HeapUse.inAll(first);
    List<Partition> stopping = new ArrayList<>();
    boolean leads = true;
    for (Partition partition : all) {
      if (partition.latePass == null) {
        continue;
      }
      List<Pass> late = List.of(partition.latePass);
      if (leads) {
        // It may take what it could once it has taken the first pass's place.
        double most = Math.max(0, left) + HeapUse.inAll(List.of(partition.pass));
        HeapUse.bound(late, (long) Math.max(most, config.keysMax / 8.0));
      } else if (HeapUse.inAll(late) > left) {
        stopping.add(partition);
        continue;
      }
      leads = false;
      left -= HeapUse.inAll(late);
    }
    double keys = HeapUse.inAll(first) + HeapUse.inAll(Partition.latePasses(all));
    keysShare.hold((long) (keys * EngineConfig.KEY_BYTES));
    return stopping;
  }
}
