package io.causeline.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The faults of a fleet's day, pressed into ten minutes. A longer run has further days. */
public final class FleetDay {
  public static final int LOST_MACHINES = 3;

  private static final double DAY_SECONDS = 600;
  private static final int KILLED_CONTAINERS = 30;
  private static final int FREEZES = 10;
  private static final double FREEZE_SECONDS = 7;
  private static final double WITNESS_SECONDS = 30;
  private static final int SLOW_LINK_MS = 400;

  private final double seconds;
  private final List<Integer> deployOrder;
  private final Set<Integer> struck = new HashSet<>();
  private final List<Settings.Fault> faults = new ArrayList<>();
  private final List<Settings.Deploy> deploys = new ArrayList<>();

  public FleetDay(long seed, int nodes, double seconds, int lostMachines) {
    this.seconds = seconds;
    deployOrder = new ArrayList<>(IntStream.range(0, nodes).boxed().toList());
    Collections.shuffle(deployOrder, new Random(seed));
    daily(
        nodes, at -> deploys.add(new Settings.Deploy(deployOrder.get(deploys.size() % nodes), at)));
    double forEver = Double.POSITIVE_INFINITY;
    daily(KILLED_CONTAINERS, at -> strike(at, forEver, new Deaths(true, Deaths.RESTART_SECONDS)));
    daily(FREEZES, at -> strike(at, FREEZE_SECONDS, null));
    daily(lostMachines, at -> strike(at, forEver, new Deaths(false, WITNESS_SECONDS)));
  }

  public List<Settings.Fault> faults() {
    return faults;
  }

  public List<Settings.Deploy> deploys() {
    return deploys;
  }

  public Map<Integer, Integer> slowLinks() {
    return Map.of(deployOrder.get(deployOrder.size() / 4), SLOW_LINK_MS);
  }

  /** Spreads so many events evenly over each day. */
  private void daily(int count, DoubleConsumer event) {
    for (double turn = 0.5; turn * DAY_SECONDS < seconds * count; turn++) {
      event.accept(turn * DAY_SECONDS / count);
    }
  }

  /** Picks a node that has had no fault, from those that are half a day from their deploy. */
  private void strike(double at, double forSeconds, @Nullable Deaths death) {
    int nodes = deployOrder.size();
    if (struck.size() == nodes) {
      throw new IllegalArgumentException("the run has more faults than nodes");
    }
    int turn = (int) ((at / DAY_SECONDS + 0.5) * nodes);
    while (!struck.add(deployOrder.get(turn % nodes))) {
      turn++;
    }
    faults.add(new Settings.Fault(deployOrder.get(turn % nodes), at, forSeconds, death));
  }
}
