package io.causeline.simulator;

import io.causeline.workload.Kind;
import io.causeline.workload.World;

/** Where each entity lives. Removing a node moves its entities, and no others. */
final class Placement {
  private final boolean[] removed;

  Placement(int nodes) {
    removed = new boolean[nodes];
  }

  static long key(Kind kind, long id) {
    return id * 16 + kind.ordinal();
  }

  int nodeOf(Kind kind, long id) {
    long hash = key(kind, id);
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
