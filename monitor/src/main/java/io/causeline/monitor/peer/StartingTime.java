package io.causeline.monitor.peer;

import io.causeline.engine.host.Timing;
import io.causeline.report.Outage;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the cluster's time when no monitor knows it. A wall clock may have been stepped while its
 * machine was off, and agents that ran on can tell. But an agent's count stands still while its
 * machine is frozen, so one that is behind counts only if some monitor's clock bears it out.
 */
public final class StartingTime {
  /** Hellos and heartbeats can take this long to be read by a monitor that is starting. */
  private static final long DELAY_MICROS = 2_000_000;

  /** An agent's clock is taken to drift by at most one part in this. */
  private static final long DRIFT_DIVISOR = 2_000;

  /** By then an agent has tried every monitor again. */
  private static final long WAIT_MICROS = Timing.AGENT_RESENDS;

  /**
   * No monitor restarts as quickly as this. Clocks that say otherwise are behind, and the ledger
   * would see no outage if the time went on from where it stopped.
   */
  private static final long RESTART_MICROS_MIN = Outage.STANDSTILL_MICROS + 1;

  private final LongSupplier monotonic;

  /** Of the agent that is furthest ahead, from the monotonic clock. */
  private @Nullable Long agentsOffset;

  private @Nullable Long waitingSince;

  public StartingTime(LongSupplier monotonic) {
    this.monotonic = monotonic;
  }

  public void agentSays(long time) {
    long offset = time - monotonic.getAsLong();
    agentsOffset = agentsOffset == null ? offset : Math.max(agentsOffset, offset);
  }

  /**
   * Gives nothing while the clocks are in doubt and an agent may yet settle that.
   *
   * @param clocks every monitor's, of which {@code median} is the one to trust by default
   * @param newest the latest time that is stored
   * @param restarts false for a cluster that has only just been founded
   */
  public OptionalLong choose(
      long median, List<Long> clocks, long newest, boolean nodesRan, boolean restarts) {
    long now = monotonic.getAsLong();
    long agents = agentsOffset == null ? Long.MIN_VALUE : now + agentsOffset;
    if (agents >= newest - DELAY_MICROS) {
      return OptionalLong.of(Math.max(newest, settle(median, clocks, agents, newest)));
    }
    boolean inDoubt =
        median < newest - DELAY_MICROS
            || clocks.stream().anyMatch(clock -> Math.abs(clock - median) > DELAY_MICROS);
    if (nodesRan && inDoubt) {
      waitingSince = waitingSince == null ? now : waitingSince;
      if (now - waitingSince < WAIT_MICROS) {
        return OptionalLong.empty();
      }
    }
    return OptionalLong.of(Math.max(newest + (restarts ? RESTART_MICROS_MIN : 0), median));
  }

  private static long settle(long median, List<Long> clocks, long agents, long newest) {
    long slack = DELAY_MICROS + Math.max(0, agents - newest) / DRIFT_DIVISOR;
    if (Math.abs(median - agents) <= slack) {
      return median;
    }
    return clocks.stream()
        .filter(clock -> Math.abs(clock - agents) <= slack)
        .min(Comparator.comparingLong(clock -> Math.abs(clock - agents)))
        .orElse(Math.max(median, agents));
  }
}
