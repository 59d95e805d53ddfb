package io.causeline.monitor.intake;

import io.causeline.ledger.Lineage;
import io.causeline.report.NodeState;
import io.causeline.report.Outage;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Notice;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import io.causeline.wire.WireException;
import io.causeline.wire.batch.BatchReader;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides how much of its spool a node hands in after a restore. The roster must list each node
 * that a batch names, if only by a stand-in, or that one's events would count as absent.
 */
final class RestoredSpool {
  /** What becomes of a batch. */
  enum Verdict {
    TAKEN,
    /** No batch has yet listed all the node's peers. */
    TOO_EARLY,
    /** It is taken once the {@link #strangers} have stand-ins. */
    NAMES_STRANGERS,
    /** Neither it nor a later one is taken on this connection. */
    LEFT
  }

  /** Whether the node is dead, so that no successor will end it. */
  final boolean isOfRemains;

  private final BatchReader reader = new BatchReader();
  private final long before;
  private final Lineage lineage;
  private final Map<Integer, Long> joinedAt;
  private List<Integer> strangers = List.of();
  private boolean knowsPeers;
  private boolean isOver;

  /** It {@code resumes} if the monitors have taken some of the batches already. */
  RestoredSpool(Lineage lineage, List<NodeState> roster, boolean resumes, boolean isOfRemains) {
    knowsPeers = resumes;
    before = Slices.firstMicro(Slices.of(lineage.lostThrough()));
    this.lineage = lineage;
    this.isOfRemains = isOfRemains;
    joinedAt = roster.stream().collect(Collectors.toMap(NodeState::id, NodeState::joinedAt));
  }

  /**
   * How many batches from this one on are too old to be checked, if that is worth a new connection.
   * A node makes one a slice, or a few less if it was paused.
   */
  long batchesToSkip(BatchHeader header) {
    long tooEarlyBy = before - Outage.SALVAGED_MICROS - header.watermark();
    return tooEarlyBy < Outage.SALVAGED_MICROS ? 0 : Slices.of(tooEarlyBy) * 9 / 10;
  }

  Verdict judge(BatchHeader header, byte[] batch, long now) {
    isOver |= strangers.isEmpty() && Math.max(header.watermark(), header.latest()) >= before;
    knowsPeers |= header.notices().stream().anyMatch(Notice.Ties.class::isInstance);
    if (isOver || !strangers.isEmpty()) {
      return Verdict.LEFT;
    } else if (!knowsPeers) {
      return Verdict.TOO_EARLY;
    }
    try {
      strangers = strangersIn(header, batch);
      isOver = !strangers.stream().allMatch(node -> lineage.mayTakeBack(node, now));
    } catch (WireException malformed) {
      isOver = true;
    }
    return isOver ? Verdict.LEFT : strangers.isEmpty() ? Verdict.TAKEN : Verdict.NAMES_STRANGERS;
  }

  /** Whether no connection would bring more. */
  boolean isOver() {
    return isOver;
  }

  List<Integer> strangers() {
    return strangers;
  }

  private List<Integer> strangersIn(BatchHeader header, byte[] batch) {
    reader.open(batch);
    IntStream senders =
        IntStream.range(0, header.records())
            .mapToLong(reader::cause)
            .filter(cause -> cause != Stamp.UNKNOWN)
            .mapToInt(RestoredSpool::nodeIn);
    long since = Math.max(header.since(), lineage.earliestSalvaged());
    return IntStream.concat(header.notices().stream().flatMapToInt(RestoredSpool::nodesIn), senders)
        .filter(node -> node > lineage.lastKeptNode())
        .filter(node -> joinedAt.getOrDefault(node, Long.MAX_VALUE) > since)
        .distinct()
        .boxed()
        .toList();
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
