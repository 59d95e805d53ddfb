package io.causeline.report;

import java.util.List;

/**
 * What one batch says of its node's peers with no agent. Times are microseconds of cluster time.
 *
 * @param least the first by name of those that the node knew in that batch, or empty for none
 */
public record PeerNews(int node, long at, String least, List<Change> changes) {
  public PeerNews {
    changes = List.copyOf(changes);
  }

  public record Change(String peer, Kind kind, long at) {}

  public enum Kind {
    MET,
    /** The node saw it removed, quarantined or replaced. */
    WENT,
    /** The node left the cluster, in which the peer may run on. */
    LEFT_BEHIND
  }
}
