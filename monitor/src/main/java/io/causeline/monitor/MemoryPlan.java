package io.causeline.monitor;

import com.sun.management.OperatingSystemMXBean;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.monitor.store.PieceStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a monitor divides its memory. What lies off the heap is sized by the heap too, so that one
 * setting sizes a monitor. The limits on the heap add up to more than it has, and hold only as far
 * as its {@link HeapPool} has room.
 *
 * @param machineBytes the machine's memory, or the container's limit
 */
record MemoryPlan(long heapBytes, long machineBytes) {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryPlan.class);

  /** Up to this much, the log's memory is taken even on a machine that is short of it. */
  private static final long BATCH_LOG_BYTES_ASSURED = 512 << 20;

  /** What a monitor holds whatever its load: Raft's buffers, frames in transit, and the rules. */
  private static final long FIXED_HEAP_BYTES = 96 << 20;

  private static final long SMALL_HEAP_BYTES = 1 << 30;

  /** Classes, compiled code, threads, sockets and the ledger's database. */
  private static final long OTHER_NATIVE_BYTES = 400 << 20;

  /** The collector's tables take about this share of the heap's size. */
  private static final double COLLECTOR_SHARE = 0.05;

  static MemoryPlan ofThisProcess() {
    return new MemoryPlan(
        Runtime.getRuntime().maxMemory(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  HeapPool newPool() {
    return new HeapPool(ofFreeHeap(1));
  }

  /**
   * On the heap, for slices that are decoded or indexed. Under overload the engine takes up to as
   * much again for linking, and for cells that wait, which a small heap must have room for.
   */
  long sliceBytes() {
    return ofFreeHeap(heapBytes < SMALL_HEAP_BYTES ? 0.2 : 0.35);
  }

  /** The most that one slice's cells may take. Linking it takes about five times as much heap. */
  long sliceCellBytes() {
    return ofFreeHeap(0.06);
  }

  /** For the records that searches and chains have fetched, and again for the chains. */
  long chainBytes() {
    return ofFreeHeap(0.125);
  }

  /** On the heap, for each of the six queues between stages. */
  long bufferBytes() {
    return ofFreeHeap(0.06);
  }

  /** For the frames that wait for slow peers. */
  long frameBytes() {
    return ofHeap(0.25);
  }

  /** For trials, maps and suggestions, while they run. */
  long studyBytes() {
    return ofFreeHeap(0.3);
  }

  /** How many pieces the heap has room to index. */
  long pieces() {
    return ofFreeHeap(0.1) / PieceStore.PIECE_BYTES;
  }

  /** How many keys the heap has room to index. */
  long keys() {
    return ofFreeHeap(0.3) / EngineConfig.KEY_BYTES;
  }

  /**
   * The most state in one partition. Restoring it takes about six times as much heap, and the
   * length of its chain of checkpoints must fit an int.
   */
  long partitionBytes() {
    return Math.min(400 << 20, ofFreeHeap(0.05));
  }

  /**
   * Off the heap, and taken as it is needed or ahead of a burst. A disk that a burst fills with
   * writes takes seconds over a read, so checking must find its pieces here. See
   * journal/decisions/the-burst-and-the-disk.md.
   */
  long batchLogBytes() {
    long room = (spareBytes() - stateBytes()) / 2;
    return Math.max(leastBatchLogBytes(), Math.min(ofHeap(0.25), leastBatchLogBytes() + room));
  }

  private long leastBatchLogBytes() {
    return Math.min(BATCH_LOG_BYTES_ASSURED, ofHeap(0.125));
  }

  /**
   * Off the heap, and taken as it is needed or ahead of a burst. State that the machine has no room
   * for goes to a file, which is slower, but does not get the process killed.
   */
  long stateBytes() {
    return Math.max(0, Math.min(ofHeap(0.25), spareBytes()));
  }

  /** In a file, and taken only once the heap has no more room for indexes, as in a burst. */
  long indexFileBytes() {
    return Math.max(SMALL_HEAP_BYTES, ofHeap(0.5));
  }

  /** How much of the heap may be taken ahead of a burst. A long one fills all of it. */
  long reservedHeapBytesMax() {
    return spareBytes() < 0 ? 0 : heapBytes;
  }

  /** Whether Linux could still hand out a quarter of the memory. Other monitors may share it. */
  boolean machineHasRoom() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/meminfo"))) {
      return lines
          .filter(line -> line.startsWith("MemAvailable:"))
          .anyMatch(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10 > machineBytes / 4);
    } catch (IOException notLinux) {
      return false;
    }
  }

  void warnIfTooLarge() {
    if (spareBytes() < 0) {
      LOG.warn(
          "a heap of {} MB is too large for {} MB of memory: the system may kill this monitor when"
              + " the heap fills. Lower -Xmx",
          heapBytes >> 20,
          machineBytes >> 20);
    }
  }

  private long spareBytes() {
    return machineBytes - ofHeap(1 + COLLECTOR_SHARE) - leastBatchLogBytes() - OTHER_NATIVE_BYTES;
  }

  private long ofFreeHeap(double share) {
    return (long) (Math.max(heapBytes / 4, heapBytes - FIXED_HEAP_BYTES) * share);
  }

  private long ofHeap(double share) {
    return (long) (heapBytes * share);
  }
}
