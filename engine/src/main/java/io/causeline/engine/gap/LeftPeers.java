package io.causeline.engine.gap;

import io.causeline.engine.host.Timing;
import io.causeline.engine.order.Roster;
import io.causeline.engine.protocol.Remark;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.wire.Notice;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The gaps of peers with no agent that have outlasted every monitored node which knew them. No
 * slice says any more of such a peer, so its gap's id holds all that is needed to close it. That is
 * done once a node knows the peer again, or by an operator.
 */
public final class LeftPeers {
  static final String PREFIX = Gap.DECLARED_LOSS + "peer-";
  private static final long NEVER = Long.MAX_VALUE;

  /** In an id, in place of a node whose return would close the gap. */
  private static final int NO_NODE = 0;

  private final Gaps gaps;
  private final Progress progress;
  private final Roster roster;
  private final Map<Integer, Witness> witnesses = new HashMap<>();

  /** By the id of an open gap, the rules for which this engine has stated it. */
  private final Map<String, List<String>> stated = new HashMap<>();

  /** A node's latest word of a peer. */
  private record Witness(int node, String peer, long at, boolean hasLeft) {}

  LeftPeers(Gaps gaps, Progress progress, Roster roster) {
    this.gaps = gaps;
    this.progress = progress;
    this.roster = roster;
  }

  /**
   * What closes those of the open gaps that are a peer's, once an operator says that it is gone.
   */
  public static List<Gap> closed(String peer, Set<String> open, long now) {
    Instant end = Times.instant(now);
    return open.stream()
        .filter(id -> id.startsWith(idPrefix(peer)))
        .map(id -> new Gap(id, List.of(), end, end, "", null, null, null, List.of()))
        .toList();
  }

  private static String idPrefix(String peer) {
    return PREFIX + Ids.of(peer) + "-";
  }

  /** A node's {@link Notice.Loss#LOST_SIGHT} follows its word of the peer. */
  void add(Remark word) {
    int node = word.node();
    if (word.reason().equals(Notice.Loss.LOST_SIGHT)) {
      witnesses.computeIfPresent(node, (id, last) -> new Witness(id, last.peer, last.at, true));
    } else {
      witnesses.put(node, new Witness(node, Notice.Loss.peerIn(word.reason()), word.to(), false));
    }
  }

  /** Opens and closes gaps. {@code open} has the ids of those that the ledger has as open. */
  void state(Set<String> open, List<String> rules, long present) {
    stated.keySet().retainAll(open);
    open.forEach(id -> follow(id, rules, present));
    List<Witness> unheard =
        witnesses.values().stream()
            .filter(witness -> !rules.isEmpty() && blindSince(witness) < progress.reached())
            .sorted(Comparator.comparingLong(this::blindSince).thenComparingInt(Witness::node))
            .toList();
    for (Witness witness : unheard) {
      witnesses.remove(witness.node);
      // One that is heard for longer would see the peer go, or has done so.
      if (witness.at >= blindSince(witness) - Timing.RETRY
          && witnesses.values().stream().noneMatch(other -> other.peer.equals(witness.peer))) {
        open(witness, rules);
      }
    }
  }

  private long blindSince(Witness witness) {
    NodeState node = roster.get(witness.node);
    if (witness.hasLeft) {
      return witness.at;
    }
    return node == null || node.status() == NodeState.Status.LIVE ? NEVER : node.since();
  }

  private void open(Witness last, List<String> rules) {
    String id = idPrefix(last.peer) + (last.hasLeft ? NO_NODE : last.node) + "-" + blindSince(last);
    String reason =
        "a peer with no agent may run on unseen; once all such have stopped, run 'causeline nodes gone %s'"
            .formatted(last.peer);
    gaps.state(id, rules, last.at, NEVER, reason, Gaps.Extent.ALL, List.of());
  }

  /** The ledger keeps all else of a gap as it was. */
  private void follow(String id, List<String> rules, long present) {
    String[] parts = id.substring(PREFIX.length()).split("-");
    NodeState node = roster.get(Integer.parseInt(parts[1]));
    long since = Long.parseLong(parts[2]);
    boolean isKnownAgain =
        (node != null && node.status() == NodeState.Status.LIVE && node.since() > since)
            || witnesses.values().stream()
                .anyMatch(it -> it.at > since + Timing.RETRY && id.startsWith(idPrefix(it.peer)));
    if (isKnownAgain) {
      gaps.state(id, List.of(), since, Math.max(since, present), "", Gaps.Extent.ALL, List.of());
    } else if (!rules.equals(stated.put(id, rules))) {
      gaps.state(id, rules, since, NEVER, "", Gaps.Extent.ALL, List.of());
    }
  }
}
