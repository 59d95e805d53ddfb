package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.Topic;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A monitor whose disk hangs is still heard, and offers checkpoints that it cannot send. */
class HungDiskTest {
  @ParameterizedTest(name = "it leads: {0}")
  @ValueSource(booleans = {false, true})
  void costsNoGap(boolean leads) {
    World world = new World(1);
    try (SimLedger ledger = world.ledger) {
      world.monitors.forEach(SimMonitor::start);
      world.addAgent();
      world.timeline.every(
          60 * MILLI,
          () -> {
            world.workload.book();
            return true;
          });
      pass(world, 15 * SECOND);
      SimMonitor victim =
          world.monitors.stream()
              .filter(it -> it.equals(ledger.leader()) == leads)
              .findFirst()
              .orElseThrow();
      var stages = Objects.requireNonNull(victim.process).stages;
      // Its newest checkpoints reach no backup.
      world.lostTopics.add(Topic.CHAIN_PART);
      pass(world, 2 * SECOND);

      victim.checkpointsHang = true;
      victim.cannotVote = true;
      world.lostTopics.clear();
      pass(world, 20 * SECOND);

      assertThat(stages.standing().able()).isFalse();
      assertThat(ledger.gaps).isEmpty();
      assertThat(world.oracle.longestLag).isLessThan(6 * SECOND);
    }
  }

  @Test
  void aNewAgentIsNotKeptWaitingForAWriteThatCannotBeStored() {
    World world = new World(1);
    try (SimLedger ledger = world.ledger) {
      world.monitors.forEach(SimMonitor::start);
      world.addAgent();
      pass(world, 10 * SECOND);
      world.monitors.stream()
          .filter(it -> !it.equals(ledger.leader()))
          .limit(2)
          .forEach(it -> it.cannotVote = true);
      pass(world, 1_300 * MILLI);

      List<SimAgent> joiners = Stream.generate(world::addAgent).limit(10).toList();
      pass(world, SECOND);

      assertThat(joiners).allMatch(SimAgent::running);
    }
  }

  private static void pass(World world, long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }
}
