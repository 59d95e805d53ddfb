package io.causeline.monitor.intake;

import io.causeline.report.NodeState;
import io.causeline.report.Outage;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.BatchReader;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Notice;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import io.causeline.wire.WireException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides how much of its spool a node of the backup hands in after a restore, before it joins
 * anew. The ids of newer nodes are given out again, so a batch that names one would be misread.
 */
final class Salvage {
  private final BatchReader reader = new BatchReader();
  private final long before;
  private final int lastKnownNode;
  private boolean knowsPeers;
  private boolean isOver;

  /** It {@code resumes} if the monitors have taken some of the batches already. */
  Salvage(long lostThrough, List<NodeState> roster, boolean resumes) {
    knowsPeers = resumes;
    before = Slices.firstMicro(Slices.of(lostThrough));
    lastKnownNode =
        roster.stream()
            .filter(node -> node.joinedAt() < before)
            .mapToInt(NodeState::id)
            .max()
            .orElse(0);
  }

  /**
   * How many batches from this one on are too old to be checked, if that is worth a new connection.
   * A node makes one a slice, or a few less if it was paused.
   */
  long batchesToSkip(BatchHeader header) {
    long tooEarlyBy = before - Outage.SALVAGED_MICROS - header.watermark();
    return tooEarlyBy < Outage.SALVAGED_MICROS ? 0 : Slices.of(tooEarlyBy) * 9 / 10;
  }

  /**
   * It begins at a batch that lists all the node's peers, and ends at the first that it cannot use.
   */
  boolean takes(BatchHeader header, byte[] batch) {
    isOver =
        isOver
            || Math.max(header.watermark(), header.latest()) >= before
            || header.notices().stream().anyMatch(notice -> lastNodeIn(notice) > lastKnownNode)
            || !hasKnownCauses(header, batch);
    knowsPeers |= header.notices().stream().anyMatch(Notice.Ties.class::isInstance);
    return knowsPeers && !isOver;
  }

  boolean isOver() {
    return isOver;
  }

  private boolean hasKnownCauses(BatchHeader header, byte[] batch) {
    try {
      reader.open(batch);
    } catch (WireException malformed) {
      return false;
    }
    return IntStream.range(0, header.records())
        .mapToLong(reader::cause)
        .allMatch(cause -> cause == Stamp.UNKNOWN || nodeIn(cause) <= lastKnownNode);
  }

  private static int nodeIn(long cause) {
    return Stamp.isDated(cause) ? Stamp.datedBy(cause) : Stamp.node(cause);
  }

  private static int lastNodeIn(Notice notice) {
    if (notice instanceof Notice.Gone gone) {
      return gone.node();
    } else if (notice instanceof Notice.Parted parted) {
      return parted.peer();
    } else if (notice instanceof Notice.Associated associated) {
      return lastOf(associated.peers());
    } else if (notice instanceof Notice.Ties ties) {
      return lastOf(ties.inTouch(), ties.parted(), ties.removed());
    }
    return 0;
  }

  private static int lastOf(NodeRanges... all) {
    return Stream.of(all)
        .filter(nodes -> nodes.runs() > 0)
        .mapToInt(nodes -> nodes.lastOf(nodes.runs() - 1))
        .max()
        .orElse(0);
  }
}
