package io.causeline.simulator;

import io.causeline.workload.Load;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * What every process of one simulation must agree on.
 *
 * @param workers where each worker listens. A worker is one thread, and hosts the nodes whose
 *     number leaves its own as the remainder
 * @param removalSeconds how long the others go on sending to a dead node, before its actors start
 *     afresh elsewhere
 */
public record Settings(
    long seed,
    int nodes,
    long actors,
    Load load,
    List<InetSocketAddress> workers,
    List<Fault> faults,
    double removalSeconds) {

  /** One node stands still, its recorder too, for so long. For ever is a kill. */
  public record Fault(int node, double atSeconds, double forSeconds) {
    public static Fault kill(int node, double atSeconds) {
      return new Fault(node, atSeconds, Double.POSITIVE_INFINITY);
    }

    boolean isKill() {
      return Double.isInfinite(forSeconds);
    }
  }

  public Settings {
    if (nodes < workers.size()) {
      throw new IllegalArgumentException(
          "there must be a node for each of the " + workers.size() + " threads");
    }
    for (Fault fault : faults) {
      if (fault.node() < 0 || fault.node() >= nodes) {
        throw new IllegalArgumentException(
            "there is no node " + fault.node() + "; they are numbered from 0");
      }
    }
    if (faults.stream().filter(Fault::isKill).count() >= nodes) {
      throw new IllegalArgumentException("one node must stay alive");
    }
  }

  /** For one process, in which no node fails. */
  public static Settings faultless(long seed, int nodes, long actors, Load load, int threads) {
    return new Settings(seed, nodes, actors, load, Simulation.oneProcess(threads), List.of(), 0);
  }

  int workerOf(int node) {
    return node % workers.size();
  }

  /** Differs between processes that were started with different options. */
  int fingerprint() {
    return List.of(seed, nodes, actors, load.toString(), workers.size(), faults, removalSeconds)
        .hashCode();
  }
}
