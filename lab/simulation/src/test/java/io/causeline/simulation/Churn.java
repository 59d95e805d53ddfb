package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;

import io.causeline.monitor.sim.Dice;
import java.util.List;
import java.util.function.Consumer;

/**
 * Machines are lost for good while the monitors are starved. Unlike in a {@link Simulation}, the
 * faults overlap and know no limit, so answers may be late. But none may be wrong or missing.
 */
final class Churn {
  private static final long LASTS = 60 * SECOND;

  private final World world;
  private final Timeline timeline;
  private final Dice dice;
  private final Faults faults;

  private Churn(long seed) {
    world = new World(seed);
    timeline = world.timeline;
    dice = world.faultDice;
    faults = new Faults(world);
  }

  static void run(long seed) {
    var churn = new Churn(seed);
    try (SimLedger unused = churn.world.ledger) {
      churn.play();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "seed %d (churn) failed at %s: %s%n  %s"
              .formatted(
                  seed,
                  Timeline.show(churn.timeline.now()),
                  e,
                  String.join("\n  ", churn.faults.story)),
          e);
    }
  }

  private void play() {
    world.workload.hasLongFlows = true;
    world.monitors.forEach(SimMonitor::start);
    for (int nodes = 0; nodes < 6; nodes++) {
      world.addAgent();
    }
    timeline.every(
        200 * MILLI,
        () -> {
          world.workload.book();
          return true;
        });
    pass(8 * SECOND);
    for (SimAgent victim : List.copyOf(world.agents.subList(0, dice.below(4)))) {
      timeline.after(dice.between(0, LASTS), () -> lose(victim));
    }
    long pause = dice.between(2 * SECOND, 12 * SECOND);
    for (long end = timeline.now() + LASTS; timeline.now() < end; pass(dice.between(0, pause))) {
      strike(dice.between(SECOND, 16 * SECOND));
    }
    pass(45 * SECOND);
  }

  private void lose(SimAgent victim) {
    victim.kill();
    world.addAgent();
    timeline.after(
        dice.between(6 * SECOND, 14 * SECOND), () -> world.ledger.declareGone(victim.name));
  }

  private void strike(long lasting) {
    switch (dice.below(12)) {
      case 0 -> faults.overload(lasting);
      case 1 -> faults.burst(lasting);
      case 2, 3 -> faults.strikeMonitors(1 + dice.below(2), lasting);
      case 4 -> {
        world.ledger.holdsFindings = true;
        timeline.after(lasting, () -> world.ledger.holdsFindings = false);
      }
      case 5 -> world.ledger.stalledUntil = timeline.now() + lasting / 2;
      case 6 -> onSome(lasting, it -> it.keysStandStill = true, it -> it.keysStandStill = false);
      case 7 -> onSome(lasting, it -> it.checkpointsHang = true, it -> it.checkpointsHang = false);
      case 8 ->
          onSome(
              lasting,
              it -> it.microsPerLinkedMessage = dice.between(20_000, 80_000),
              it -> it.microsPerLinkedMessage = 0);
      case 9 -> onSome(lasting, it -> it.writesHang = true, it -> it.writesHang = false);
      default -> {
        SimAgent node = world.agents.get(dice.below(world.agents.size()));
        node.cutOff = true;
        timeline.after(lasting + 5 * SECOND, () -> node.cutOff = false);
      }
    }
  }

  private void onSome(long lasting, Consumer<SimMonitor> begin, Consumer<SimMonitor> end) {
    for (SimMonitor monitor : world.monitors) {
      if (dice.chance(0.5)) {
        begin.accept(monitor);
        timeline.after(dice.between(0, lasting), () -> end.accept(monitor));
      }
    }
  }

  private void pass(long micros) {
    timeline.runUntil(timeline.now() + micros);
  }
}
