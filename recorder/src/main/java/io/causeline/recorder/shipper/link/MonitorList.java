package io.causeline.recorder.shipper.link;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * The order in which a node tries monitors. Node ids are consecutive, so taking the id's remainder
 * as the first choice spreads nodes evenly. The rest are shuffled for each node, so that a dead
 * monitor's nodes spread too.
 */
public final class MonitorList {
  private final List<String> configured;
  private final long seed;
  private List<String> order;
  private int at;
  private int other;

  MonitorList(List<String> configured, long seed) {
    this.configured = configured;
    this.seed = seed;
    order = shuffled(configured);
  }

  /**
   * Takes in the members' own names, after a welcome. Until one of those has been reached they may
   * all lie behind NAT, so every other attempt is then at an address that the node was given.
   */
  void learn(List<String> members, int node) {
    String current = current();
    String home = members.isEmpty() ? current : members.get(node % members.size());
    Set<String> named = new LinkedHashSet<>(List.of(home));
    named.addAll(shuffled(members));
    List<String> given = shuffled(configured);
    if (named.contains(current)) {
      named.addAll(given);
      order = new ArrayList<>(named);
    } else {
      List<String> own = List.copyOf(named);
      order = new ArrayList<>();
      for (int turn = 0; turn < Math.max(own.size(), given.size()); turn++) {
        order.add(own.get(turn % own.size()));
        order.add(given.get(turn % given.size()));
      }
    }
    // The present monitor may be in neither list, if it has just been removed from the cluster.
    if (!order.contains(current)) {
      order.add(current);
    }
    at = order.indexOf(current);
  }

  String current() {
    return order.get(at);
  }

  /** The node's own monitor, once it has been welcomed. */
  String home() {
    return order.get(0);
  }

  int size() {
    return order.size();
  }

  void advance() {
    at = (at + 1) % order.size();
  }

  boolean isHome() {
    return current().equals(home());
  }

  void goTo(String monitor) {
    at = Math.max(0, order.indexOf(monitor));
  }

  /** Each in turn but the current one, unless that is the only one. */
  String another() {
    other = (other + 1) % order.size();
    return other == at && order.size() > 1 ? another() : order.get(other);
  }

  private List<String> shuffled(List<String> monitors) {
    List<String> copy = new ArrayList<>(monitors);
    Collections.shuffle(copy, new Random(seed));
    return copy;
  }
}
