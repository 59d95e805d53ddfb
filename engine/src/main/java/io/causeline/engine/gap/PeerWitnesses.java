package io.causeline.engine.gap;

import io.causeline.engine.host.Timing;
import io.causeline.engine.order.NodesById;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Extent;
import io.causeline.report.NodeState;
import io.causeline.wire.LossCause;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The nodes that know a peer with no agent. Each says so in every batch, so one that is heard for a
 * second with no such word has seen its peer go.
 */
final class PeerWitnesses {
  private static final long NEVER = Long.MAX_VALUE;

  /** A node's latest word of a peer. */
  static final class Witness {
    final int node;
    final String peer;
    final long at;

    /** Whether a late pass has read the word, and so has yet to read what follows it. */
    private final boolean isLate;

    private boolean hasLeft;

    /** All that the node said from this word to this time has been read. */
    private long heardThrough;

    /** Its next words may lie in its missing pieces, or in a time put aside, that end here. */
    private long missingThrough;

    private long skippedThrough;

    private Witness(Announcement word, boolean isLate) {
      node = word.node();
      peer = word.lossCause().peer();
      at = word.to();
      heardThrough = at;
      this.isLate = isLate;
    }
  }

  /**
   * The last node that knew a peer.
   *
   * @param mayReturn whether it would know the peer again if it came back
   */
  record Last(Witness witness, long blindSince, boolean mayReturn) {}

  private final Progress progress;
  private final NodesById roster;
  private final Map<Integer, Witness> byNode = new HashMap<>();
  private long lateReached;

  PeerWitnesses(Progress progress, NodesById roster) {
    this.progress = progress;
    this.roster = roster;
  }

  /** Takes a slice that the first pass or a late one has read. */
  void add(Extent extent, List<Announcement> announcements, boolean isLate) {
    long end = Slices.lastMicro(extent.lastSlice());
    lateReached = isLate ? end : lateReached;
    for (Announcement announcement : announcements) {
      if (announcement.kind() == Announcement.Kind.UNMONITORED_PEER) {
        addWord(announcement, isLate);
      } else if (announcement.kind() == Announcement.Kind.MISSING_PIECES) {
        addHole(announcement);
      }
    }
    for (Witness witness : byNode.values()) {
      if (Slices.firstMicro(extent.slice()) <= witness.heardThrough + 1
          && !extent.lacking().contains(witness.node)) {
        witness.heardThrough = Math.max(witness.heardThrough, end);
      }
    }
  }

  /** A node's {@link LossCause#PEER_LEFT_BEHIND} follows its word of the peer. */
  private void addWord(Announcement word, boolean isLate) {
    Witness known = byNode.get(word.node());
    if (word.lossCause().kind() == LossCause.Kind.PEER_LEFT_BEHIND) {
      if (known != null && known.at <= word.to()) {
        known.hasLeft = true;
      }
    } else if (known == null || known.at < word.to()) {
      byNode.put(word.node(), new Witness(word, isLate));
    }
  }

  private void addHole(Announcement hole) {
    Witness witness = byNode.get(hole.node());
    if (witness != null && hole.from() <= lastKnownOrUnread(witness) + Timing.RETRY) {
      witness.missingThrough = Math.max(witness.missingThrough, hole.to());
    }
  }

  private static long lastKnownOrUnread(Witness witness) {
    return Math.max(witness.at, Math.max(witness.missingThrough, witness.skippedThrough));
  }

  /** Takes the end of a time that is put aside. */
  void skipTo(long end) {
    for (Witness witness : byNode.values()) {
      if (end > progress.reached()
          && !witness.isLate
          && progress.reached() <= lastKnownOrUnread(witness) + Timing.RETRY) {
        witness.skippedThrough = Math.max(witness.skippedThrough, end);
      }
    }
  }

  /**
   * Forgets the nodes that can say no more, and gives those with which a peer went out of sight.
   */
  List<Last> takeLast() {
    if (byNode.isEmpty()) {
      return List.of();
    }
    List<Witness> unheard =
        byNode.values().stream()
            .filter(it -> blindSince(it) < (it.isLate ? lateReached : progress.reached()))
            .sorted(Comparator.comparingLong(this::blindSince).thenComparingInt(it -> it.node))
            .toList();
    List<Last> last = new ArrayList<>();
    for (Witness witness : unheard) {
      byNode.remove(witness.node);
      long since = blindSince(witness);
      if (lastKnownOrUnread(witness) >= since - Timing.RETRY
          && byNode.values().stream().noneMatch(other -> takesOver(other, witness))) {
        last.add(
            witness.hasLeft || witness.skippedThrough != 0
                ? new Last(witness, witness.at, false)
                : new Last(witness, since, true));
      }
    }
    return last;
  }

  /**
   * One that is heard for longer would see the peer go, or has done so. That says nothing if the
   * other went on knowing the peer for long afterwards.
   */
  private static boolean takesOver(Witness heard, Witness blind) {
    return heard.peer.equals(blind.peer)
        && (blind.isLate || !heard.isLate)
        && lastKnownOrUnread(heard) >= blind.at - Timing.PROMISE;
  }

  private long blindSince(Witness witness) {
    // It may have left its cluster in the time that was put aside.
    boolean mayHaveLeft =
        witness.skippedThrough != 0 && progress.reached() > witness.skippedThrough + Timing.RETRY;
    if (witness.hasLeft || mayHaveLeft) {
      return witness.at;
    }
    NodeState node = roster.get(witness.node);
    return node == null || node.status() == NodeState.Status.LIVE ? NEVER : node.since();
  }

  /** The peers that some node has known well after a time, or has seen go since then. */
  List<String> accountedForSince(long time) {
    return byNode.values().stream()
        .filter(
            it ->
                (!it.isLate && it.at > time + Timing.RETRY)
                    || (it.at >= time
                        && Math.min(it.heardThrough, blindSince(it)) > it.at + Timing.RETRY))
        .map(it -> it.peer)
        .toList();
  }
}
