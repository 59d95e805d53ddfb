package io.causeline.engine.match;

import io.causeline.engine.log.NodeLog;
import io.causeline.engine.log.StepLog;
import io.causeline.engine.log.Vertex;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Brings newly adopted partitions up to date from the step log, all in one pass over it. */
final class Adoptions {
  private static final int RECORDS_AT_ONCE = 1 << 16;

  private final StepLog log;
  private final Plan plan;

  /** With the watermark of each node at which the partition's snapshot was taken. */
  private final Map<Partition, Int2LongMap> pending = new LinkedHashMap<>();

  Adoptions(StepLog log, Plan plan) {
    this.log = log;
    this.plan = plan;
  }

  void add(Partition partition, Int2LongMap watermarks) {
    pending.put(partition, watermarks);
  }

  void cancel(Partition partition) {
    pending.remove(partition);
  }

  void catchUp(Router router) {
    if (pending.isEmpty()) {
      return;
    }
    Vertex record = new Vertex();
    for (NodeLog node : log.nodes()) {
      long from =
          pending.keySet().stream()
              .mapToLong(partition -> partition.takenBefore.get(node.id))
              .min()
              .orElse(0);
      long tooOldBefore = node.expiredSeq();
      for (long seq = Math.max(from, node.expiredSeq()); seq < node.endSeq(); seq++) {
        if (log.load(Stamp.record(node.id, seq), record)) {
          if (record.clock > log.horizon()) {
            router.routeAgain(record);
          } else {
            tooOldBefore = seq + 1;
          }
        }
        if (seq % RECORDS_AT_ONCE == 0) {
          insert(router);
        }
      }
      insert(router);
      for (Map.Entry<Partition, Int2LongMap> entry : pending.entrySet()) {
        loseWhatNeitherHas(entry.getKey(), node, entry.getValue().get(node.id), tooOldBefore);
      }
    }
    pending.clear();
  }

  private void insert(Router router) {
    pending.keySet().forEach(partition -> partition.insert(router.routed[partition.number], plan));
    for (LongArrayList others : router.routed) {
      others.clear();
    }
  }

  private void loseWhatNeitherHas(
      Partition partition, NodeLog node, long snapshotWatermark, long tooOldBefore) {
    long from = Math.max(snapshotWatermark + 1, node.joinedAt);
    long to = Math.min(log.horizon(), node.endedAt);
    boolean missing =
        (node.everRead() && partition.takenBefore.get(node.id) < tooOldBefore)
            || (node.skippedAhead && from <= node.watermark);
    if (missing && from <= to) {
      partition.lose(from, to);
      Blanket last =
          partition.blankets.isEmpty()
              ? null
              : partition.blankets.get(partition.blankets.size() - 1);
      String reason = "no monitor had kept these keys' earlier events";
      if (last != null && last.reason().equals(reason)) {
        partition.blankets.remove(last);
        from = Math.min(from, last.from());
        to = Math.max(to, last.to());
      }
      partition.cover(new Blanket(from, to, List.of(), "", reason));
    }
  }
}
