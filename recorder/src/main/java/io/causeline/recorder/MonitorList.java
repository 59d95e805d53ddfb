package io.causeline.recorder;

import java.net.InetSocketAddress;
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
final class MonitorList {
  private final List<String> configured;
  private final long seed;
  private List<String> order;
  private String current;

  MonitorList(List<String> configured, long seed) {
    this.configured = configured;
    this.seed = seed;
    order = shuffled(configured);
    current = order.get(0);
  }

  static InetSocketAddress address(String hostAndPort) {
    int colon = hostAndPort.lastIndexOf(':');
    if (colon < 1 || !hostAndPort.substring(colon + 1).matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException("a monitor is HOST:PORT, not '" + hostAndPort + "'");
    }
    return InetSocketAddress.createUnresolved(
        hostAndPort.substring(0, colon), Integer.parseInt(hostAndPort.substring(colon + 1)));
  }

  /**
   * The configured addresses stay as a last resort: they may be the only ones that can be reached.
   */
  void learn(List<String> members, int node) {
    Set<String> preferred = new LinkedHashSet<>();
    preferred.add(members.isEmpty() ? current : members.get(node % members.size()));
    preferred.addAll(shuffled(members));
    preferred.addAll(shuffled(configured));
    preferred.add(current);
    order = List.copyOf(preferred);
  }

  String current() {
    return current;
  }

  int size() {
    return order.size();
  }

  void advance() {
    current = order.get((order.indexOf(current) + 1) % order.size());
  }

  boolean isHome() {
    return current.equals(order.get(0));
  }

  void goHome() {
    current = order.get(0);
  }

  private List<String> shuffled(List<String> monitors) {
    List<String> copy = new ArrayList<>(monitors);
    Collections.shuffle(copy, new Random(seed));
    return copy;
  }
}
