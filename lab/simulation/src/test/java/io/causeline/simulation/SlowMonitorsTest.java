package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.Share;
import io.causeline.wire.Slices;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Monitors that are needed, though they are slow. */
class SlowMonitorsTest {
  /** With this, linking an even share takes 70% of a monitor's time. */
  private static final long USUAL_COST = 5 * Slices.MICROS * 7 / 10 / Workload.MESSAGES_PER_SLICE;

  private final World world = new World(3);

  @AfterEach
  void close() {
    world.ledger.close();
  }

  /** The three fast ones could not carry the load alone, nor all five in even shares. */
  @ParameterizedTest(name = "from monitor {0} on")
  @ValueSource(ints = {0, 3})
  void twoAtHalfSpeedGetLessAndLaterAllAgain(int first) {
    slowTwoDown(first, 35 * SECOND);
  }

  @Test
  void soDoTwoThatSlowDownSoonAfterTheStart() {
    slowTwoDown(0, 15 * SECOND);
  }

  private void slowTwoDown(int first, long after) {
    world.monitors.forEach(SimMonitor::start);
    world.addAgent();
    world.addAgent();
    world.timeline.every(
        60 * MILLI,
        () -> {
          world.workload.book();
          return true;
        });
    world.monitors.forEach(it -> it.microsPerLinkedMessage = USUAL_COST);
    pass(after);
    List<SimMonitor> slow = world.monitors.subList(first, first + 2);
    slow.forEach(it -> it.microsPerLinkedMessage = 2 * USUAL_COST);
    pass(60 * SECOND);

    assertThat(world.ledger.gaps).isEmpty();
    assertThat(world.ledger.view().workers()).hasSize(5);
    assertThat(slow).map(SlowMonitorsTest::parts).allMatch(it -> it > 0 && it < Share.PARTS);

    world.monitors.forEach(it -> it.microsPerLinkedMessage = USUAL_COST / 2);
    pass(20 * SECOND);
    assertThat(world.monitors).map(SlowMonitorsTest::parts).containsOnly(Share.PARTS);
  }

  private static int parts(SimMonitor monitor) {
    return Objects.requireNonNull(monitor.process).stages.standing().share().parts();
  }

  private void pass(long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }
}
