package io.causeline.conformance;

import java.util.Arrays;
import java.util.Set;

/** Which nodes of a {@link RandomRun} may talk, and which may host entities. Nodes count from 0. */
final class Topology {
  /** For each pair, after how many events of the run they may talk. */
  private final int[][] linkedAfter;

  private final boolean[] hostsEntities;

  /** Between so many events the last node talks to nobody. */
  private final int cutAfter;

  private final int cutUntil;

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
    boolean runsOn = twists.contains(Twist.RUNS_ON);
    cutAfter = runsOn ? dice.pick(15, 30, 60) : Integer.MAX_VALUE;
    cutUntil = runsOn ? dice.pick(cutAfter + 80, cutAfter + 160, Integer.MAX_VALUE) : cutAfter;
    // The ground truth knows no removal, so it could not order that node's entities by one.
    hostsEntities[nodes - 1] &= !runsOn && !twists.contains(Twist.OTHER_SERVICE);
  }

  boolean links(int node, int other, int events) {
    int last = hostsEntities.length - 1;
    boolean cut = events >= cutAfter && events < cutUntil && (node == last) != (other == last);
    return !cut && events >= linkedAfter[node][other];
  }

  boolean hostsEntities(int node) {
    return hostsEntities[node];
  }
}
