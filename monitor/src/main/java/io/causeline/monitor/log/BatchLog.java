package io.causeline.monitor.log;

import io.causeline.wire.BatchHeader;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The recent raw batches of all nodes. It stands between the network and the engine: the engine
 * reads at its own pace, so its backlog costs disk and not heap, and peers fetch what they missed.
 *
 * <p>One thread appends, one does the upkeep, and any may read.
 */
public final class BatchLog {
  private final Segments segments;
  private final Map<Integer, NodeLog> nodes = new ConcurrentHashMap<>();

  /**
   * How large the log may be.
   *
   * @param segmentBytes more than the largest batch
   */
  public record Limits(int segmentBytes, long memoryBytes, long diskBytes) {}

  /** Opens the log with whatever an earlier run left intact. */
  public BatchLog(SegmentFiles files, Limits limits) throws IOException {
    segments = new Segments(files, limits);
    segments.load(
        (batch, place) -> {
          BatchHeader header = BatchHeader.read(batch);
          segments.loaded(place, header.watermark());
          NodeLog node = node(header.node());
          if (node.wants(header.number())) {
            node.add(header, place, batch.length);
          }
        });
    for (NodeLog node : nodes.values()) {
      NodeLog.Entry oldest = node.from(0);
      if (oldest != null) {
        node.giveUpBefore(oldest.number());
      }
    }
  }

  /** Returns false if the batch was held or given up already. */
  public boolean append(BatchHeader header, byte[] batch) {
    NodeLog node = node(header.node());
    if (!node.wants(header.number())) {
      return false;
    }
    node.add(header, segments.append(batch, header.watermark()), batch.length);
    return true;
  }

  /** Null if the batch has expired, or the disk has lost it. It may wait for the disk. */
  public byte @Nullable [] read(NodeLog.Entry entry) {
    return segments.read(entry.place(), entry.length());
  }

  /** Says that a batch could not be read. It, and those like it that follow, are missing again. */
  public void forget(NodeLog node, NodeLog.Entry unreadable) {
    NodeLog.Entry entry = unreadable;
    do {
      node.forget(entry);
      entry = node.from(entry.number() + 1);
    } while (entry != null && !segments.has(entry.place()));
  }

  /** A node's part of the log, which this creates if need be. */
  public NodeLog node(int id) {
    NodeLog known = nodes.get(id);
    return known != null ? known : nodes.computeIfAbsent(id, NodeLog::new);
  }

  public @Nullable NodeLog find(int id) {
    return nodes.get(id);
  }

  public Collection<NodeLog> nodes() {
    return nodes.values();
  }

  public long bytes() {
    return segments.bytes();
  }

  /** Writes new batches to disk. */
  public void flush() throws IOException {
    segments.flush();
  }

  /** Takes a little more memory ahead of a burst, if it lacks some. */
  public void reserve() {
    segments.reserve();
  }

  /** Drops batches from before a time or beyond the size limit, and nodes that are over. */
  public void expire(long keepFrom, IntPredicate longEnded) throws IOException {
    long firstKept = segments.expire(keepFrom);
    nodes.values().removeIf(node -> !node.expireBefore(firstKept) && longEnded.test(node.node()));
  }
}
