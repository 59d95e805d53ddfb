package io.causeline.simulator;

import io.causeline.workload.Kind;
import io.causeline.workload.Load;
import io.causeline.workload.World;

/** Where each entity lives. Removing a node moves its entities, and no others. */
final class Placement {
  /** A tenth of the messages go to gateways, which are not placed. */
  private static final double PLACED_SHARE = 0.9;

  private static final int DRAWS = 1 << 16;

  private final boolean[] removed;

  /** In an awkward load node 0 takes so many in {@link #DRAWS} of the entities, beside its own. */
  private final long extraOfFirst;

  Placement(int nodes, Load load) {
    removed = new boolean[nodes];
    double extra = nodes <= 10 ? 0 : (0.1 * nodes - 1) / (nodes - 1) / PLACED_SHARE;
    extraOfFirst = load.hardships().awkward() ? Math.round(extra * DRAWS) : 0;
  }

  static long key(Kind kind, long id) {
    return id * 16 + kind.ordinal();
  }

  int nodeOf(Kind kind, long id) {
    long hash = key(kind, id);
    if (extraOfFirst > 0 && !removed[0] && Math.floorMod(World.mix(~hash), DRAWS) < extraOfFirst) {
      return 0;
    }
    int node;
    do {
      hash = World.mix(hash + 1);
      node = Math.floorMod(hash, removed.length);
    } while (removed[node]);
    return node;
  }

  void remove(int node) {
    removed[node] = true;
  }
}
