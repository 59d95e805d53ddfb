package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;

import io.causeline.monitor.sim.Dice;
import io.causeline.monitor.sim.SimDisk;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Draws faults. Each begins now and is mended after the given time. */
final class Faults {
  /** Each monitor links this share of the messages, so a message must cost it that much more. */
  private static final int MONITORS = 5;

  final List<String> story = new ArrayList<>();

  private final World world;
  private final Timeline timeline;
  private final Dice dice;

  Faults(World world) {
    this.world = world;
    timeline = world.timeline;
    dice = world.faultDice;
  }

  /** Strikes some monitors at once, each in its own way, the leader often among them. */
  void strikeMonitors(int count, long lasting) {
    List<SimMonitor> left = new ArrayList<>(world.monitors);
    SimMonitor leader = world.ledger.leader();
    for (int struck = 0; struck < count; struck++) {
      boolean leaderFirst = dice.chance(0.5) && struck == 0 && leader != null;
      int drawn = dice.below(left.size());
      SimMonitor victim = left.remove(leaderFirst ? left.indexOf(leader) : drawn);
      strike(victim, dice.between(lasting / 10, lasting));
    }
  }

  void wipe(List<SimMonitor> victims, long lasting) {
    victims.forEach(
        it -> during(it, "is killed and wiped", lasting, Faults::wipe, SimMonitor::start));
  }

  void losePower(long lasting) {
    tell("all monitors lose power", lasting);
    for (SimMonitor monitor : world.monitors) {
      monitor.kill();
      monitor.disk.losePower(world.dice);
      timeline.after(dice.between(lasting / 2, lasting), monitor::start);
    }
  }

  /** All die and return together. Two have lost their disks, or are very slow for a while. */
  void restartAll(long lasting, long slowFor) {
    tell("all monitors are killed", lasting);
    world.monitors.forEach(SimMonitor::kill);
    timeline.after(lasting, () -> world.monitors.forEach(SimMonitor::start));
    List<SimMonitor> left = new ArrayList<>(world.monitors);
    for (int struck = 0; struck < 2; struck++) {
      SimMonitor victim = left.remove(dice.below(left.size()));
      if (dice.chance(0.5)) {
        tell(victim.name + " is wiped", 0);
        victim.disk = new SimDisk();
      } else {
        slowDown(victim, lasting + slowFor);
      }
    }
  }

  /** Makes every monitor too slow for the load. */
  void overload(long lasting) {
    long cost = MONITORS * dice.between(10_000, 120_000);
    tell("every message takes about " + cost + " µs to check", lasting);
    world.monitors.forEach(it -> it.microsPerMessage = dice.between(cost, cost * 5 / 4));
    timeline.after(lasting, () -> world.monitors.forEach(SimMonitor::recoverSpeed));
  }

  /** Makes judging too slow on every monitor, and returns the share of slices that it can take. */
  double burst(long lasting) {
    long cost = dice.between(125 * MILLI, 325 * MILLI);
    tell("judging a slice takes " + cost + " µs", lasting);
    world.monitors.forEach(it -> it.microsPerSlice = cost);
    timeline.after(lasting, () -> world.monitors.forEach(SimMonitor::recoverSpeed));
    return (double) Slices.MICROS / cost;
  }

  /**
   * The monitors share too few cores with each other and their collectors. Each runs only in short
   * spells, and has more to judge than it can. The long stalls come once there is a backlog: before
   * that, nothing tells one from a monitor that has died.
   */
  void starve(long lasting) {
    long stallMax = dice.between(SECOND, 3 * SECOND);
    long cost = dice.between(100 * MILLI, 250 * MILLI);
    tell(
        "all monitors stall for up to %d µs, and a slice takes %d".formatted(stallMax, cost),
        lasting);
    long start = timeline.now();
    for (SimMonitor monitor : world.monitors) {
      monitor.microsPerSlice = cost;
      runBriefly(monitor, stallMax, start + lasting / 4, start + lasting);
    }
  }

  private void runBriefly(SimMonitor monitor, long stallMax, long longFrom, long end) {
    timeline.after(
        world.dice.between(50 * MILLI, 400 * MILLI),
        () -> {
          long longest =
              timeline.now() > longFrom && world.dice.chance(0.1) ? stallMax : 300 * MILLI;
          long stall = Math.min(end - timeline.now(), world.dice.between(MILLI, longest));
          if (stall > 0) {
            monitor.stall(stall);
            timeline.after(stall, () -> runBriefly(monitor, stallMax, longFrom, end));
          }
        });
  }

  /** Cuts off most nodes, from monitors that have little time to spare, now or later. */
  void backlog(long lasting) {
    long cost = MONITORS * dice.between(7_000, 9_500);
    tell("two nodes are cut off, and every message takes " + cost + " µs for good", lasting);
    world.monitors.forEach(it -> it.microsPerLinkedMessage = cost);
    for (SimAgent node : world.agents.subList(0, 2)) {
      node.cutOff = true;
      timeline.after(lasting, () -> node.cutOff = false);
    }
  }

  /** Two monitors leave the ledger, and once others act for them their state cannot grow. */
  void fillDisks(long lasting) {
    for (SimMonitor victim : world.monitors.subList(0, 2)) {
      during(
          victim, "cannot vote", lasting, it -> it.cannotVote = true, it -> it.cannotVote = false);
      timeline.after(lasting / 2, () -> victim.outOfRoom = true);
      timeline.after(lasting, () -> victim.outOfRoom = false);
    }
  }

  /** Takes a field from each report, without which it fails half-way, or tells nothing at all. */
  void spoilWrites(long lasting) {
    world.ledger.spoiltField = dice.chance(0.7) ? "bindings" : "events";
    tell("reports lose their " + world.ledger.spoiltField, lasting);
    timeline.after(lasting, () -> world.ledger.spoiltField = null);
  }

  /** Stops every engine, so that none can say that it is behind. */
  void stallEngines(long lasting) {
    tell("all engines stall", lasting);
    world.monitors.forEach(it -> it.microsPerMessage = 60 * SECOND);
    world.monitors.forEach(it -> it.microsPerSlice = 60 * SECOND);
    timeline.after(lasting, () -> world.monitors.forEach(SimMonitor::recoverSpeed));
  }

  void strikeNode(long lasting) {
    SimAgent node = world.agents.get(dice.below(world.agents.size()));
    if (dice.chance(0.3)) {
      tell(node.name + " is killed", 0);
      node.kill();
      world.addAgent();
    } else {
      node.spoolBatches = dice.chance(0.5) ? 30 : 600;
      tell(node.name + " is cut off with a spool of " + node.spoolBatches, lasting);
      node.cutOff = true;
      timeline.after(lasting, () -> node.cutOff = false);
    }
  }

  /** One node after another holds its batches back for 2 to 8 s, so that some always do. */
  void delayNodes(long lasting) {
    List<SimAgent> nodes = List.copyOf(world.agents.subList(0, 3));
    for (int turn = 0; 3 * SECOND * turn < lasting; turn++) {
      SimAgent node = nodes.get(turn % nodes.size());
      long delay = dice.between(2 * SECOND, 8 * SECOND);
      timeline.after(
          3 * SECOND * turn,
          () -> {
            tell(node.name + " holds its batches back", delay);
            node.holdBatchesFor(delay);
          });
    }
  }

  void editRules() {
    int form = dice.below(Workload.SPARE_FORMS.size());
    tell("the spare rule gets form " + form, 0);
    world.ledger.applyRules(form);
  }

  /** Things that happen in a healthy system, and must cost nothing. */
  void everydayChange() {
    switch (dice.below(3)) {
      case 0 -> tell(world.addAgent().name + " joins", 0);
      case 1 -> {
        SimAgent node = world.agents.get(dice.below(world.agents.size()));
        tell(node.name + " exits", 0);
        node.exit();
      }
      default -> {
        world.wallClockStep = dice.chance(0.5) ? 3_600 * SECOND : -3_600 * SECOND;
        tell("wall clocks step by " + world.wallClockStep / SECOND + " s", 0);
      }
    }
  }

  private void strike(SimMonitor victim, long lasting) {
    switch (dice.below(8)) {
      case 0 -> during(victim, "is killed", lasting, SimMonitor::kill, SimMonitor::start);
      case 1 -> during(victim, "is killed and wiped", lasting, Faults::wipe, SimMonitor::start);
      case 2 -> during(victim, "is paused", lasting, it -> it.pause(true), it -> it.pause(false));
      case 3 -> cutOff(victim, "is cut off", lasting, true, true);
      case 4 -> cutOff(victim, "cannot send", lasting, true, false);
      case 5 -> cutOff(victim, "cannot hear", lasting, false, true);
      case 6 ->
          during(
              victim,
              "has a full disk",
              lasting,
              it -> it.disk.setFull(true),
              it -> it.disk.setFull(false));
      default -> slowDown(victim, lasting);
    }
  }

  private void slowDown(SimMonitor victim, long lasting) {
    // The halves are drawn apart from the other faults, so that a seed keeps those.
    int halves = 1 + world.storeDice.below(3);
    during(
        victim,
        "is very slow at " + List.of("linking", "judging", "both").get(halves - 1),
        lasting,
        it -> {
          it.microsPerMessage = (halves & 1) == 0 ? 0 : MONITORS * 100_000;
          it.microsPerSlice = (halves & 2) == 0 ? 0 : 12 * Slices.MICROS;
        },
        SimMonitor::recoverSpeed);
  }

  private void cutOff(SimMonitor victim, String what, long lasting, boolean out, boolean in) {
    boolean fromAll = dice.chance(0.7);
    tell(victim.name + " " + what + (fromAll ? "" : ", for some peers"), lasting);
    for (SimMonitor other : world.monitors) {
      boolean affected = fromAll || dice.chance(0.5);
      if (affected && out) {
        world.cut(victim, other);
      }
      if (affected && in) {
        world.cut(other, victim);
      }
    }
    timeline.after(lasting, world::heal);
  }

  private void during(
      SimMonitor victim,
      String what,
      long lasting,
      Consumer<SimMonitor> begin,
      Consumer<SimMonitor> end) {
    tell(victim.name + " " + what, lasting);
    begin.accept(victim);
    timeline.after(lasting, () -> end.accept(victim));
  }

  private static void wipe(SimMonitor monitor) {
    monitor.kill();
    monitor.disk = new SimDisk();
  }

  private void tell(String what, long lasting) {
    String until = lasting == 0 ? "" : " until " + Timeline.show(timeline.now() + lasting);
    story.add(Timeline.show(timeline.now()) + ": " + what + until);
  }
}
