package io.causeline.monitor.intake;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.Lineage;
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
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides how much of its spool a node hands in after a restore, before it joins anew. It stops at
 * a batch that names a node which the roster lacks, since that one's events would count as absent.
 */
final class Salvage {
  /** By then the JVMs that ran through the recovery have found a monitor. */
  private static final long PEERS_RETURN_MICROS = Timing.PROMISE;

  private final BatchReader reader = new BatchReader();
  private final long before;
  private final Lineage lineage;
  private final Set<Integer> listed;
  private boolean metStranger;
  private boolean knowsPeers;
  private boolean isOver;

  /** It {@code resumes} if the monitors have taken some of the batches already. */
  Salvage(Lineage lineage, List<NodeState> roster, boolean resumes) {
    knowsPeers = resumes;
    before = Slices.firstMicro(Slices.of(lineage.lostThrough()));
    this.lineage = lineage;
    listed =
        roster.stream()
            .filter(node -> node.joinedAt() < before)
            .map(NodeState::id)
            .collect(Collectors.toSet());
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
    isOver |= Math.max(header.watermark(), header.latest()) >= before;
    if (!isOver) {
      metStranger =
          !header.notices().stream().flatMapToInt(Salvage::nodesIn).allMatch(this::isKnown)
              || !hasKnownCauses(header, batch);
      isOver = metStranger;
    }
    knowsPeers |= header.notices().stream().anyMatch(Notice.Ties.class::isInstance);
    return knowsPeers && !isOver;
  }

  boolean isOver() {
    return isOver;
  }

  /** Whether it ended at a peer that may be about to be taken back, so that another try is due. */
  boolean mayGoOnSoon(long now) {
    return metStranger && now - lineage.lostThrough() < PEERS_RETURN_MICROS;
  }

  private boolean isKnown(int node) {
    return node <= lineage.lastKeptNode() || listed.contains(node);
  }

  private boolean hasKnownCauses(BatchHeader header, byte[] batch) {
    try {
      reader.open(batch);
    } catch (WireException malformed) {
      return false;
    }
    return IntStream.range(0, header.records())
        .mapToLong(reader::cause)
        .allMatch(cause -> cause == Stamp.UNKNOWN || isKnown(nodeIn(cause)));
  }

  private static int nodeIn(long cause) {
    return Stamp.isDated(cause) ? Stamp.datedBy(cause) : Stamp.node(cause);
  }

  private static IntStream nodesIn(Notice notice) {
    if (notice instanceof Notice.Gone gone) {
      return IntStream.of(gone.node());
    } else if (notice instanceof Notice.Parted parted) {
      return IntStream.of(parted.peer());
    } else if (notice instanceof Notice.Associated associated) {
      return associated.peers().ids();
    } else if (notice instanceof Notice.Ties ties) {
      return Stream.of(ties.inTouch(), ties.parted(), ties.removed()).flatMapToInt(NodeRanges::ids);
    }
    return IntStream.empty();
  }
}
