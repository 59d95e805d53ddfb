package io.causeline.engine.owner;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.state.Chunks;
import io.causeline.engine.state.KeptBytes;
import io.causeline.report.NodeState;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Pages;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * The cells that late passes will take again. Without them, all that the first pass has checked
 * since a skip or a silence would be linked a second time. Any may be lost, and is then asked for.
 */
final class KeptCells {
  /** As parts of {@link EngineConfig#sliceBytes}. The rest lies beside the rows. */
  private static final int HEAP_PART = 16;

  private static final int PART_IN_ALL = 3;

  private record Kept(
      KeptBytes message, String from, long partitions, int rulesVersion, IntList lacking) {}

  private final EngineConfig config;
  private final Chunks memory;
  private final HeapPool.Share share;
  private final Plan plan;
  private final NodesById roster;
  private final BiFunction<String, ByteReader, Delivery> reader;
  private final NavigableMap<Long, List<Kept>> bySlice = new TreeMap<>();
  private long bytes;
  private long heapBytes;

  KeptCells(
      EngineConfig config,
      Chunks memory,
      Plan plan,
      NodesById roster,
      BiFunction<String, ByteReader, Delivery> reader) {
    this.config = config;
    this.memory = memory;
    share = config.heap.share(HeapPool.Use.KEPT_CELLS, config.sliceBytes / HEAP_PART);
    this.plan = plan;
    this.roster = roster;
    this.reader = reader;
  }

  void keep(Delivery delivery) {
    IntList lacking = delivery.outline.extent().lacking();
    if (delivery.kept
        || config.isBeforeRecovery(delivery.slice())
        || bytes > config.sliceBytes / PART_IN_ALL
        || memoryIsScarce()
        || !areStillSilent(lacking, delivery.slice())) {
      return;
    }
    delivery.kept = true;
    var message = new KeptBytes(new Pages(List.of(delivery.message)));
    if (heapBytes + message.length() > share.roomWith(heapBytes)) {
      message.leaveHeap(memory);
    }
    bytes += message.length();
    heapBytes += message.heapBytes();
    bySlice
        .computeIfAbsent(delivery.slice(), unused -> new ArrayList<>(1))
        .add(
            new Kept(
                message,
                delivery.from,
                delivery.partitions,
                delivery.outline.rulesVersion(),
                lacking));
  }

  /** What it has of a slice for any of these partitions. Call it while no pass is at work. */
  List<Delivery> of(long slice, long partitions) {
    List<Delivery> found = new ArrayList<>(0);
    for (Kept kept : bySlice.getOrDefault(slice, List.of())) {
      if ((kept.partitions & partitions) != 0
          && !kept.message.isLost()
          && kept.rulesVersion == plan.edition().version()
          && areStillSilent(kept.lacking, slice)) {
        var in = new ByteReader(kept.message.read().toArray());
        Messages.next(in);
        Delivery again = reader.apply(kept.from, in);
        again.kept = true;
        found.add(again);
      }
    }
    return found;
  }

  private boolean areStillSilent(IntList nodes, long slice) {
    return nodes
        .intStream()
        .mapToObj(roster::get)
        .allMatch(
            node ->
                node != null
                    && node.status() == NodeState.Status.SILENT
                    && node.since() < Slices.firstMicro(slice));
  }

  /** The rows and the copies need the room more. */
  private boolean memoryIsScarce() {
    return !memory.canSpare(Long.MAX_VALUE);
  }

  void dropBefore(long slice) {
    var unneeded = bySlice.headMap(memoryIsScarce() ? Long.MAX_VALUE : slice);
    for (List<Kept> each : unneeded.values()) {
      for (Kept kept : each) {
        bytes -= kept.message.length();
        heapBytes -= kept.message.heapBytes();
        kept.message.drop();
      }
    }
    unneeded.clear();
    share.hold(heapBytes);
  }

  boolean isEmpty() {
    return bySlice.isEmpty();
  }
}
