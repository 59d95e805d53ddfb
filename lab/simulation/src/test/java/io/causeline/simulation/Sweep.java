package io.causeline.simulation;

import io.causeline.simulation.Simulation.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Runs what {@link SimulationTest} does on many seeds, in their order, and prints failures and
 * counts as it goes, so that it may be stopped. Arguments: {@code COUNT FIRST_SEED}.
 */
public final class Sweep {
  /** One seed in so many also runs each of the {@link #HARDER} scenarios. */
  static final int HARDER_EVERY = 20;

  static final List<Scenario> HARDER =
      List.of(
          Scenario.BURST,
          Scenario.STARVED,
          Scenario.TAKEOVER_BEHIND,
          Scenario.FULL_LOG,
          Scenario.BACKLOG,
          Scenario.LATE_NODES,
          Scenario.FULL_DISKS,
          Scenario.RESTART,
          Scenario.WIPED_IN_TURN,
          Scenario.REFUSED_WRITES);

  private static final int PROGRESS_EVERY = 100;

  private long seeds;
  private long failures;

  private Sweep() {}

  public static void main(String[] args) {
    var next = new AtomicLong(Long.parseLong(args[1]));
    long end = next.get() + Long.parseLong(args[0]);
    var sweep = new Sweep();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            core -> {
              for (long seed; (seed = next.getAndIncrement()) < end; ) {
                sweep.run(seed);
              }
            });
    sweep.printCounts();
    System.exit(sweep.failures == 0 ? 0 : 1);
  }

  private void run(long seed) {
    run(seed, Simulation.scenario(seed));
    if (seed % HARDER_EVERY == 0) {
      HARDER.forEach(scenario -> run(seed, scenario));
    }
    synchronized (this) {
      if (++seeds % PROGRESS_EVERY == 0) {
        printCounts();
      }
    }
  }

  private void run(long seed, Scenario scenario) {
    try {
      Simulation.run(seed, scenario);
    } catch (AssertionError failure) {
      synchronized (this) {
        failures++;
        System.out.println(failure.getMessage());
      }
    }
  }

  private void printCounts() {
    Duration spent = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    System.out.printf(
        "%d seeds have run in %d core-seconds; %d runs failed%n",
        seeds, spent.toSeconds(), failures);
  }
}
