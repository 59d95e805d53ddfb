package io.causeline.conformance;

import java.util.Arrays;
import java.util.Set;

/** Which nodes of a {@link RandomRun} may talk, and which may host entities. Nodes count from 0. */
final class Topology {
  /** For each pair, after how many events of the run they may talk. */
  private final int[][] linkedAfter;

  private final boolean[] hostsEntities;

  Topology(int nodes, Set<Twist> twists, Dice dice) {
    linkedAfter = new int[nodes][nodes];
    hostsEntities = new boolean[nodes];
    Arrays.fill(hostsEntities, true);
    for (int node = 1; node < nodes; node++) {
      boolean apart = twists.contains(Twist.UNRELATED_DEATH) && node == nodes - 1;
      boolean few = twists.contains(Twist.FEW_LINKS);
      hostsEntities[node] =
          !apart && (!few || twists.contains(Twist.ENTITY_RULES) || dice.percent(35));
      for (int other = 0; other < node; other++) {
        int never = Integer.MAX_VALUE;
        int after = apart ? never : few ? dice.pick(0, 30, 80, never, never, never) : 0;
        linkedAfter[node][other] = after;
        linkedAfter[other][node] = after;
      }
    }
  }

  boolean links(int node, int other, int events) {
    return events >= linkedAfter[node][other];
  }

  boolean hostsEntities(int node) {
    return hostsEntities[node];
  }
}
