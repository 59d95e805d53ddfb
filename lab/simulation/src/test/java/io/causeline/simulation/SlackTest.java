package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Takeovers on monitors that are busy, but have the capacity. */
class SlackTest {
  private final World world = new World(1);

  @Test
  void killingOneMonitorAndLaterTwoCostsNoGap() {
    try (SimLedger ledger = world.ledger) {
      world.monitors.forEach(SimMonitor::start);
      world.addAgent();
      world.addAgent();
      world.timeline.every(
          60 * MILLI,
          () -> {
            world.workload.book();
            return true;
          });
      pass(10);
      world.monitors.forEach(it -> it.microsPerSlice = 25 * MILLI);
      pass(10);
      world.monitors.get(0).kill();
      pass(15);
      world.monitors.get(0).start();
      pass(25);
      world.monitors.subList(1, 3).forEach(SimMonitor::kill);
      pass(20);

      assertThat(world.oracle.violations).isPositive();
      assertThat(ledger.gaps.values()).isEmpty();
      assertThat(world.oracle.longestWait).isLessThan(6 * SECOND);
    }
  }

  private void pass(int seconds) {
    world.timeline.runUntil(world.timeline.now() + seconds * SECOND);
  }
}
