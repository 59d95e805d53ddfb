package io.causeline.monitor.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Monitors' clocks that exchange heartbeats. The first leads. */
class FrozenMonitorsTest {
  private static final long NOON = 1_800_000_000_000_000L;

  private long trueTime = NOON;
  private List<Machine> machines = List.of();

  private final class Machine {
    final int number;
    final Queue<Runnable> inbox = new ArrayDeque<>();

    /** By peer, how far its last heartbeat's monotonic time was ahead of this one's. */
    final long[] echoes = new long[5];

    long monotonic;
    final ClusterClock clock = new ClusterClock(() -> monotonic);
    long microsPerMilli = 1_000;
    boolean paused;

    Machine(int number) {
      this.number = number;
      clock.startAt(NOON);
      clock.lead(number == 0);
    }

    void sendTo(Machine other) {
      long sentAt = monotonic;
      long echo = sentAt + echoes[other.number];
      var times = new Heartbeat.Times(sentAt, echo, 100_000, clock.now(), clock.ownError(), 0);
      other.inbox.add(
          () -> {
            other.echoes[number] = sentAt - other.monotonic;
            other.clock.hear("m" + number, times, /* echoes= */ true, /* leads= */ number == 0);
          });
    }

    long wrongBy() {
      return Math.abs(clock.now() - trueTime);
    }
  }

  @ParameterizedTest(name = "{1} of {0} for {2} ms")
  @CsvSource({"5, 1, 800", "5, 1, 150", "5, 1, 5000", "5, 3, 800", "3, 1, 430", "2, 1, 800"})
  void theTimeGoesOnThroughAFreezeOfTheLeader(int monitors, int frozen, int millis) {
    for (int phase = 0; phase < 100; phase += 9) {
      start(monitors);
      run(500 + phase);
      freeze(machines.subList(0, frozen), millis);
      run(2_000);

      assertThat(machines).map(Machine::wrongBy).allMatch(micros -> micros < 5_000);
    }
  }

  @ParameterizedTest(name = "{1} of {0} for {2} ms, every {3} ms")
  @CsvSource({
    "5, 1, 25, 207",
    "5, 1, 60, 207",
    "5, 1, 60, 1107",
    "5, 1, 150, 207",
    "5, 1, 800, 207",
    "5, 3, 100, 207",
    "3, 1, 40, 207",
    "2, 1, 60, 207"
  })
  void whatManyFreezesTakeDoesNotAddUp(int monitors, int frozen, int millis, int rest) {
    start(monitors);
    theTimeGoesOnThrough30Freezes(machines.subList(0, frozen), millis, rest);
  }

  private void theTimeGoesOnThrough30Freezes(List<Machine> frozen, int millis, int rest) {
    run(500);
    for (int freeze = 0; freeze < 30; freeze++) {
      freeze(frozen, millis);
      // A machine's processes resume a little after its clock.
      frozen.forEach(it -> it.paused = true);
      run(30);
      machines.forEach(it -> it.paused = false);
      run(rest);
    }
    run(2_000);

    assertThat(machines).map(Machine::wrongBy).allMatch(micros -> micros < 30_000);
  }

  /** This breaks an assumption: thaw-2-most. */
  @Test
  @ExpectedToFail(value = "thaw-2-most", withExceptions = AssertionError.class)
  void norDoVeryBriefOnesOfMostMonitors() {
    start(5);
    theTimeGoesOnThrough30Freezes(machines.subList(1, 4), 10, 1107);
  }

  @Test
  void oneFollowerWhoseClockLeapsMovesNoOtherAndComesBack() {
    start(3);
    run(500);
    Machine leapt = machines.get(2);
    leapt.monotonic += 5_000_000;
    run(500);
    assertThat(leapt.clock.error()).isGreaterThanOrEqualTo(leapt.wrongBy());
    run(1_500);

    assertThat(machines).map(Machine::wrongBy).allMatch(micros -> micros < 5_000);
  }

  @Test
  void twoSlewedFollowersOfFiveDoNotPassForAFreeze() {
    start(5);
    run(500);
    machines.subList(3, 5).forEach(it -> it.microsPerMilli = 1_083);
    run(20_000);

    assertThat(machines.get(0).wrongBy()).isLessThan(5_000);
  }

  private void start(int monitors) {
    trueTime = NOON;
    machines = IntStream.range(0, monitors).mapToObj(Machine::new).toList();
  }

  private void freeze(List<Machine> frozen, int millis) {
    frozen.forEach(it -> it.microsPerMilli = 0);
    run(millis);
    frozen.forEach(it -> it.microsPerMilli = 1_000);
  }

  private void run(int millis) {
    List<Machine> awake =
        machines.stream().filter(it -> it.microsPerMilli > 0 && !it.paused).toList();
    for (int milli = 0; milli < millis; milli++) {
      trueTime += 1_000;
      awake.forEach(it -> it.monotonic += it.microsPerMilli);
      for (Machine machine : awake) {
        if (trueTime / 1_000 % 100 == machine.number * 17L) {
          machines.stream().filter(it -> it.number != machine.number).forEach(machine::sendTo);
        }
        while (!machine.inbox.isEmpty()) {
          machine.inbox.remove().run();
        }
      }
    }
  }
}
