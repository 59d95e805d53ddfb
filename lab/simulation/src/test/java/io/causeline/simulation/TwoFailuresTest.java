package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.MonitorState;
import io.causeline.wire.Keys;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader dies, or another monitor is paused during a takeover. */
class TwoFailuresTest {
  private final World world = new World(3);

  @AfterEach
  void close() {
    world.ledger.close();
  }

  @ParameterizedTest(name = "{0} ms later, and the leader is {1}")
  @CsvSource({"1000, neither", "2000, killed", "1000, paused"})
  void theyCostNoGap(int millis, String leaderIs) {
    start();
    SimMonitor leader = Objects.requireNonNull(world.ledger.leader());
    List<SimMonitor> others = world.monitors.stream().filter(it -> !it.equals(leader)).toList();
    SimMonitor paused = leaderIs.equals("paused") ? leader : others.get(1);

    (leaderIs.equals("killed") ? leader : others.get(0)).kill();
    pass(millis * MILLI);
    paused.pause(true);
    pass(1_500 * MILLI);
    paused.pause(false);
    pass(15 * SECOND);

    assertThat(world.ledger.gaps).isEmpty();
  }

  @Test
  void thePartitionsOfADeadLeaderAreUpToDateBeforeTheElectionEnds() {
    start();
    SimMonitor leader = Objects.requireNonNull(world.ledger.leader());
    leader.kill();
    world.ledger.electNoSoonerThan(4 * SECOND);
    pass(2 * SECOND);

    long held = 0;
    for (SimMonitor monitor : world.monitors) {
      if (monitor.process != null) {
        MonitorState.Judging judging = monitor.process.stages.judging();
        held += Long.bitCount(judging.held());
        assertThat(judging.frontier()).isGreaterThan(world.ledger.view().rosterTime() - SECOND);
      }
    }
    assertThat(held).isEqualTo(Keys.PARTITIONS);
    pass(15 * SECOND);
    assertThat(world.ledger.gaps).isEmpty();
  }

  private void start() {
    world.monitors.forEach(SimMonitor::start);
    world.addAgent();
    world.addAgent();
    world.timeline.every(
        60 * MILLI,
        () -> {
          world.workload.book();
          return true;
        });
    pass(12 * SECOND);
  }

  private void pass(long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }
}
