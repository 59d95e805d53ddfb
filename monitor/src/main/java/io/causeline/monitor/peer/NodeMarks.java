package io.causeline.monitor.peer;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.View;
import io.causeline.report.NodeState;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Notice;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How far each node's batches are safely held. Marks only move forward and every monitor passes
 * them on, so they outlive the intake that made them. One thread changes them, and any may read.
 */
public final class NodeMarks {
  private final Map<Integer, Mark> marks = new ConcurrentHashMap<>();

  /** What a node has said of its ties. A later constant overrules an earlier one. */
  public enum Company {
    UNKNOWN,
    /**
     * It has had no peer, entity or persistent actor, so its loss leaves others' verdicts alone.
     */
    NONE,
    SOME
  }

  /**
   * What is known of one node. Times are microseconds of cluster time, or 0.
   *
   * @param nextBatch the first batch that is not confirmed
   * @param exited its last batch is confirmed
   * @param removedAt when a cluster last removed it
   */
  public record Mark(
      int node, long nextBatch, long watermark, boolean exited, long removedAt, Company company) {
    public Mark(int node, long nextBatch, long watermark, boolean exited, long removedAt) {
      this(node, nextBatch, watermark, exited, removedAt, Company.UNKNOWN);
    }

    void write(ByteWriter out) {
      out.varint(node).varint(nextBatch).varint(watermark).int8(exited ? 1 : 0).varint(removedAt);
      out.int8(company.ordinal());
    }

    static Mark read(ByteReader in) {
      return new Mark(
          in.count(),
          in.varint(),
          in.varint(),
          in.int8() != 0,
          in.varint(),
          in.oneOf(Company.values()));
    }

    private Mark mergedWith(Mark other) {
      return new Mark(
          node,
          Math.max(nextBatch, other.nextBatch),
          Math.max(watermark, other.watermark),
          exited || other.exited,
          Math.max(removedAt, other.removedAt),
          company.compareTo(other.company) > 0 ? company : other.company);
    }
  }

  public Mark of(int node) {
    Mark mark = marks.get(node);
    return mark != null ? mark : new Mark(node, 0, 0, false, 0);
  }

  public void merge(Mark mark) {
    marks.merge(mark.node, mark, Mark::mergedWith);
  }

  /** Takes what a notice in one of the node's batches says of its {@link Company}. */
  public void noteCompany(int node, Notice notice) {
    if (notice instanceof Notice.Ties ties) {
      boolean hasNone =
          ties.inTouch().isEmpty()
              && ties.parted().isEmpty()
              && ties.removed().isEmpty()
              && !ties.hostsEntities();
      merge(new Mark(node, 0, 0, false, 0, hasNone ? Company.NONE : Company.SOME));
    } else if (notice instanceof Notice.Associated || notice instanceof Notice.Peer) {
      merge(new Mark(node, 0, 0, false, 0, Company.SOME));
    }
  }

  /** The time, up to {@code now}, through which all live nodes have sent. Checking waits there. */
  public long allSentThrough(View view, long now) {
    long through = now;
    for (NodeState node : view.roster()) {
      if (node.status() == NodeState.Status.LIVE) {
        through = Math.min(through, Math.max(node.since(), of(node.id()).watermark()));
      }
    }
    return through;
  }

  /** The marks of the nodes that have not ended. It forgets the others. */
  public List<Mark> ofRunningNodes(View view) {
    // A node that is not in the roster has just joined, or has ended long ago.
    long longAgo = view.rosterTime() - Timing.PROMISE;
    marks
        .values()
        .removeIf(
            mark ->
                view.node(mark.node) == null
                    ? mark.watermark < longAgo
                    : hasEnded(view.node(mark.node)));
    return List.copyOf(marks.values());
  }

  public static boolean hasEnded(@Nullable NodeState node) {
    return node != null
        && (node.status() == NodeState.Status.EXITED || node.status() == NodeState.Status.GONE);
  }
}
