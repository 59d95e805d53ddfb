package io.causeline.engine.gap;

import io.causeline.engine.host.Timing;
import io.causeline.report.NodeState;

/**
 * The time around the end of a node that has gone. What it lost then always gets a whole gap of its
 * own, on the strength of which other gaps are called checked. Its earlier losses are as a live
 * node's.
 */
public final class LastMoment {
  private LastMoment() {}

  /** {@link Long#MAX_VALUE} unless the node has gone. */
  public static long from(NodeState node) {
    long unheardSince = node.lateSince() != 0 ? node.lateSince() : node.since();
    return node.status() == NodeState.Status.GONE ? unheardSince - Timing.PROMISE : Long.MAX_VALUE;
  }
}
