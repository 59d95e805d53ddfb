package io.causeline.engine.owner;

import io.causeline.engine.order.Graph;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Bounds the heap that the records take which a monitor's waiting keys have fetched. */
final class FetchedRoom {
  private FetchedRoom() {}

  /**
   * The keys that hold the most must ask no further. One may exceed the room by as much again, so
   * that a single large search is finished.
   */
  static void bound(List<Partition> all, long bytesMax) {
    List<Graph> graphs =
        all.stream()
            .flatMap(partition -> Stream.of(partition.pass, partition.latePass))
            .filter(Objects::nonNull)
            .flatMap(Pass::waitingGraphs)
            .toList();
    if (graphs.stream().mapToLong(Graph::heapBytes).sum() <= bytesMax) {
      graphs.forEach(graph -> graph.isCrowdedOut = false);
      return;
    }
    long left = bytesMax;
    for (Graph graph :
        graphs.stream().sorted(Comparator.comparingLong(Graph::heapBytes)).toList()) {
      graph.isCrowdedOut = left <= 0 || graph.heapBytes() > left + bytesMax;
      left -= graph.heapBytes();
    }
  }
}
