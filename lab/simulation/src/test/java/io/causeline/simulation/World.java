package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;

import io.causeline.monitor.peer.Topic;
import io.causeline.monitor.sim.Dice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Five monitors, their ledger, some application nodes, and the network between them. */
// The parts refer to each other, and use the world only once the timeline runs.
@SuppressWarnings("NullAway")
final class World {
  private static final List<String> NAMES =
      IntStream.range(0, 5).mapToObj(index -> "monitor-" + index).toList();

  final Dice dice;

  /** Apart from the rest, so that a seed keeps its faults when the monitors' code changes. */
  final Dice faultDice;

  /** Draws what happens to the store, apart from the other faults for the same reason. */
  final Dice storeDice;

  final Timeline timeline;
  final List<SimMonitor> monitors = new ArrayList<>();
  final List<SimAgent> agents = new ArrayList<>();
  final SimLedger ledger;
  final Workload workload;
  final Oracle oracle = new Oracle(this);

  /** How many pieces a monitor's log has room for, from its next start on. */
  int logPieces = 100_000;

  /** The same for its disk. */
  long logBytes = 16 << 20;

  /** Whether monitors keep an archive, from their next start on. */
  boolean archives = true;

  /** The share of messages between monitors that are lost. */
  double lossRate;

  /** Messages about these are all lost. */
  final Set<Topic> lostTopics = new HashSet<>();

  /** How far every wall clock has been stepped. */
  long wallClockStep;

  private final Set<List<String>> cut = new HashSet<>();

  /** {@code -Dshift=N} gives the tests with fixed seeds other dice. */
  World(long givenSeed) {
    long seed = givenSeed + Long.getLong("shift", 0);
    dice = new Dice(seed);
    faultDice = new Dice(~seed);
    storeDice = new Dice(Long.reverse(seed) + 1);
    timeline = new Timeline(dice);
    NAMES.forEach(name -> monitors.add(new SimMonitor(this, name)));
    ledger = new SimLedger(this);
    workload = new Workload(this);
  }

  List<String> names() {
    return NAMES;
  }

  SimMonitor monitor(String name) {
    return monitors.get(NAMES.indexOf(name));
  }

  SimAgent addAgent() {
    agents.add(new SimAgent(this, "node-" + agents.size()));
    return agents.get(agents.size() - 1);
  }

  boolean reaches(String from, String to) {
    return cut.isEmpty() || !cut.contains(List.of(from, to));
  }

  /** Loses what one monitor sends to another. */
  void cut(SimMonitor from, SimMonitor to) {
    if (!from.equals(to)) {
      cut.add(List.of(from.name, to.name));
    }
  }

  void heal() {
    cut.clear();
  }

  long latency() {
    return dice.between(100, dice.chance(0.02) ? 30 * MILLI : 2 * MILLI);
  }
}
