package io.causeline.simulator;

import io.causeline.workload.Load;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What every process of one simulation must agree on.
 *
 * @param workers where each worker listens. A worker is one thread, and hosts the nodes whose
 *     number leaves its own as the remainder
 * @param removalSeconds how long the others go on sending to a dead node, before its actors start
 *     afresh elsewhere
 * @param allPeers whether each node is associated with all others, and not only with two
 */
public record Settings(
    long seed,
    int nodes,
    long actors,
    Load load,
    List<InetSocketAddress> workers,
    List<Fault> faults,
    double removalSeconds,
    Deaths deaths,
    List<Deploy> deploys,
    boolean allPeers) {

  /** A new node joins and takes over all actors of an old one, which then exits. */
  public record Deploy(int node, double atSeconds) {}

  /**
   * One node stands still, its recorder too, for so long. For ever is a kill.
   *
   * @param death null for a kill like all the run's {@link Settings#deaths}
   */
  public record Fault(int node, double atSeconds, double forSeconds, @Nullable Deaths death) {
    public Fault(int node, double atSeconds, double forSeconds) {
      this(node, atSeconds, forSeconds, null);
    }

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
    for (int node :
        Stream.concat(faults.stream().map(Fault::node), deploys.stream().map(Deploy::node))
            .toList()) {
      if (node < 0 || node >= nodes) {
        throw new IllegalArgumentException(
            "there is no node " + node + "; they are numbered from 0");
      }
    }
    if (faults.stream().filter(Fault::isKill).count() >= nodes) {
      throw new IllegalArgumentException("one node must stay alive");
    }
  }

  /** With lost machines that have no witness, and no deploy. */
  public Settings(
      long seed,
      int nodes,
      long actors,
      Load load,
      List<InetSocketAddress> workers,
      List<Fault> faults,
      double removalSeconds) {
    this(
        seed,
        nodes,
        actors,
        load,
        workers,
        faults,
        removalSeconds,
        Deaths.UNWITNESSED,
        List.of(),
        false);
  }

  /** For one process, in which no node fails. */
  public static Settings faultless(long seed, int nodes, long actors, Load load, int threads) {
    return new Settings(seed, nodes, actors, load, Simulation.oneProcess(threads), List.of(), 0);
  }

  boolean kills(int node) {
    return faults.stream().anyMatch(fault -> fault.isKill() && fault.node() == node);
  }

  /** The number of the node that joins in a deploy. Those of containers' successors follow. */
  int successor(Deploy deploy) {
    return nodes + deploys.indexOf(deploy);
  }

  int successor(Fault kill) {
    return nodes + deploys.size() + faults.stream().filter(Fault::isKill).toList().indexOf(kill);
  }

  int workerOf(int node) {
    return node % workers.size();
  }

  /** Differs between processes that were started with different options. */
  int fingerprint() {
    return List.of(
            seed,
            nodes,
            actors,
            load.toString(),
            workers.size(),
            faults,
            removalSeconds,
            deaths,
            deploys,
            allPeers)
        .hashCode();
  }
}
