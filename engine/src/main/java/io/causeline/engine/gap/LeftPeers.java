package io.causeline.engine.gap;

import io.causeline.engine.order.NodesById;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The gaps of peers with no agent that have outlasted every monitored node which knew them. No
 * slice says any more of such a peer, so its gap's id holds all that is needed to close it. That is
 * done once a node knows the peer again or turns out to have seen it go, or by an operator.
 */
public final class LeftPeers {
  static final String PREFIX = Gap.DECLARED_LOSS + "peer-";
  private static final long NEVER = Long.MAX_VALUE;

  /** In an id, in place of a node whose return would close the gap. */
  private static final int NO_NODE = 0;

  private final Gaps gaps;
  private final NodesById roster;
  private final PeerWitnesses witnesses;

  /** By the id of an open gap, the rules for which this engine has stated it. */
  private final Map<String, List<String>> stated = new HashMap<>();

  LeftPeers(Gaps gaps, PeerWitnesses witnesses, NodesById roster) {
    this.gaps = gaps;
    this.witnesses = witnesses;
    this.roster = roster;
  }

  /**
   * What closes those of the open gaps that are a peer's, once an operator says that it is gone.
   */
  public static List<Gap> closed(String peer, Set<String> open, long now) {
    Instant end = Times.instant(now);
    String reason = "an operator has said that the peer has stopped";
    return open.stream()
        .filter(id -> id.startsWith(idPrefix(peer)))
        .map(id -> new Gap(id, List.of(), end, end, reason, null, null, null, List.of()))
        .toList();
  }

  /** How the ids of one peer's gaps begin. */
  public static String idPrefix(String peer) {
    return PREFIX + Ids.of(peer) + "-";
  }

  /** Opens and closes gaps. {@code open} has the ids of those that the ledger has as open. */
  void state(Set<String> open, List<String> rules, long present) {
    stated.keySet().retainAll(open);
    open.forEach(id -> follow(id, rules, present));
    if (!rules.isEmpty()) {
      witnesses.takeLast().forEach(last -> open(last, rules));
    }
  }

  private void open(PeerWitnesses.Last last, List<String> rules) {
    PeerWitnesses.Witness witness = last.witness();
    if (stated.keySet().stream().anyMatch(id -> id.startsWith(idPrefix(witness.peer)))) {
      return;
    }
    int node = last.mayReturn() ? witness.node : NO_NODE;
    String id = idPrefix(witness.peer) + node + "-" + last.blindSince();
    String reason =
        "a peer with no agent may run on unseen; once all such have stopped, run 'causeline nodes gone %s'"
            .formatted(witness.peer);
    gaps.state(
        id,
        rules,
        witness.at,
        NEVER,
        new Reason(Cause.PEER_WITHOUT_AGENT, reason),
        Gaps.Extent.ALL,
        List.of());
  }

  /** The ledger keeps all else of a gap as it was. */
  private void follow(String id, List<String> rules, long present) {
    String[] parts = id.substring(PREFIX.length()).split("-");
    NodeState node = roster.get(Integer.parseInt(parts[1]));
    long since = Long.parseLong(parts[2]);
    boolean isKnownAgain =
        (node != null && node.status() == NodeState.Status.LIVE && node.since() > since)
            || witnesses.accountedForSince(since).stream()
                .anyMatch(it -> id.startsWith(idPrefix(it)));
    if (isKnownAgain) {
      stated.remove(id);
      gaps.state(
          id,
          List.of(),
          since,
          Math.max(since, present),
          Reason.AS_STORED,
          Gaps.Extent.ALL,
          List.of());
    } else if (!rules.equals(stated.put(id, rules))) {
      gaps.state(id, rules, since, NEVER, Reason.AS_STORED, Gaps.Extent.ALL, List.of());
    }
  }
}
