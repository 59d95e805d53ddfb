package io.causeline.engine.owner;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.order.Graph;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Bounds the heap that the records take which a monitor's waiting keys have fetched. They may have
 * two thirds of its share, and the chains that are made from them the rest.
 */
final class FetchedRoom {
  private final Collection<Partition> partitions;
  private final HeapPool.Share share;
  private long bytesMax;
  private long bytes;

  /** The most that the keys have ever held. */
  long mostBytes;

  FetchedRoom(Collection<Partition> partitions, EngineConfig config) {
    this.partitions = partitions;
    bytesMax = Math.min(config.chainBytesMax, Long.MAX_VALUE / 8);
    share = config.heap.share(HeapPool.Use.SEARCHES_AND_CHAINS, 3 * bytesMax);
  }

  /**
   * Call it before each turn. The keys that hold the most must ask no further. One may exceed the
   * room by as much again, so that a single large search is finished. Returns what is left of that.
   */
  long bound() {
    List<Graph> graphs = new ArrayList<>();
    bytes = 0;
    long keptBytes = 0;
    for (Waiting key : waiting()) {
      keptBytes += key.graph.keptBytes();
      graphs.add(key.graph);
      bytes += key.graph.heapBytes();
    }
    // Chains take about as much again as the records that they are made from.
    bytesMax = share.roomWith(bytes + Math.min(bytes, bytesMax)) / 3;
    if (bytes + keptBytes > bytesMax) {
      graphs.forEach(Graph::dropKept);
    }
    if (bytes <= bytesMax) {
      graphs.forEach(graph -> graph.isCrowdedOut = false);
      return 2 * bytesMax - bytes;
    }
    long left = bytesMax;
    for (Graph graph :
        graphs.stream().sorted(Comparator.comparingLong(Graph::heapBytes)).toList()) {
      graph.isCrowdedOut = left <= 0 || graph.heapBytes() > left + bytesMax;
      left -= graph.heapBytes();
    }
    return 2 * bytesMax - bytes;
  }

  /**
   * Counts an answer. Its size was unknown when it was asked for, so beyond twice the room the keys
   * that hold the most lose their records at once.
   */
  void add(Waiting asker, long answerBytes) {
    asker.graph.noteArrived(answerBytes);
    bytes += answerBytes;
    mostBytes = Math.max(mostBytes, bytes);
    if (bytes <= 2 * bytesMax) {
      return;
    }
    bytes = waiting().stream().mapToLong(key -> key.graph.heapBytes()).sum();
    for (Waiting key :
        waiting().stream().sorted(Comparator.comparingLong(it -> -it.graph.heapBytes())).toList()) {
      if (bytes <= bytesMax * 3 / 2) {
        return;
      }
      bytes -= key.graph.heapBytes();
      key.dropRecords();
    }
  }

  long bytesForChains() {
    return bytesMax;
  }

  private List<Waiting> waiting() {
    List<Waiting> all = new ArrayList<>();
    for (Pass pass : Partition.allPasses(partitions)) {
      if (pass.waitingKeys() > 0) {
        all.addAll(pass.waiting());
      }
    }
    return all;
  }
}
