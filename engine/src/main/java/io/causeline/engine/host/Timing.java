package io.causeline.engine.host;

import io.causeline.wire.Slices;
import java.util.List;

/**
 * The time limits that serve the promise of a report or a gap within ten seconds, in microseconds.
 * Each step of a failure must be over before the next limit acts, so their order is asserted.
 */
public final class Timing {
  public static final long PROMISE = 10_000_000;

  /** Whatever is not checked by now lies under a gap. The rest is for storing and reading that. */
  public static final long OVERDUE = PROMISE * 85 / 100;

  /**
   * A node that has sent nothing for this long is no longer waited for. That leaves just the time
   * to report what has waited with it. See journal/decisions/waiting-for-late-nodes.md.
   */
  public static final long NODE_AWAITED = PROMISE * 84 / 100;

  /** A monitor with so long a backlog is overloaded, and its reports are about to be late. */
  public static final long OVERLOADED = PROMISE * 75 / 100;

  /** A verdict waits this long for a slow handler or set-up, and is then a suspect under a gap. */
  public static final long OUTCOME_AWAITED = PROMISE * 67 / 100;

  /** A question that is not answered by now counts as a loss. */
  public static final long ANSWER_AWAITED = PROMISE * 60 / 100;

  /** A node that has sent nothing for this long is shown as silent, and may be declared gone. */
  public static final long NODE_SILENT = PROMISE / 2;

  /** An agent finds another monitor, and sends again what was not confirmed, within this time. */
  public static final long AGENT_RESENDS = PROMISE * 30 / 100;

  /** An archive that has not answered by now is taken to hold nothing. */
  public static final long ARCHIVE_AWAITED = PROMISE * 25 / 100;

  /** On a monitor that is this late, a clause that floods it or overspends gives way. */
  public static final long GIVING_WAY = PROMISE * 20 / 100;

  /** One that is no later than this has time for such a clause again. */
  public static final long WELL_IN_TIME = PROMISE * 15 / 100;

  /** A monitor that has not been heard for this long is taken for dead. */
  public static final long MONITOR_SILENT = PROMISE * 12 / 100;

  /** A request to another monitor is made again after this long. */
  public static final long RETRY = PROMISE / 10;

  /** A request is repeated sooner where that costs little, since verdicts wait for it. */
  public static final long QUICK_RETRY = RETRY * 3 / 10;

  /** A trigger waits this long for its event before its actor's steps are counted. */
  public static final long STEPS_COUNTED_AFTER = 2 * Slices.MICROS;

  /** Where hops are slow it waits longer, but no longer than this. */
  public static final long STEPS_COUNTED_BY = OVERDUE - OVERLOADED;

  /** A batch that states a larger error counts as lost, so that one clock cannot stall the rest. */
  public static final long CLOCK_ERROR_MAX = PROMISE / 20;

  /** A report takes in the matching events that turn up this long after it was settled. */
  public static final long REPORT_GROWS = PROMISE;

  /** A write's position or confirmation that takes longer than this is no longer waited for. */
  public static final long WRITE_AWAITED = 3 * PROMISE;

  static {
    List<Long> limits =
        List.of(
            Slices.MICROS,
            STEPS_COUNTED_AFTER,
            QUICK_RETRY,
            CLOCK_ERROR_MAX,
            RETRY,
            MONITOR_SILENT,
            WELL_IN_TIME,
            GIVING_WAY,
            ARCHIVE_AWAITED,
            AGENT_RESENDS,
            NODE_SILENT,
            ANSWER_AWAITED,
            OUTCOME_AWAITED,
            OVERLOADED,
            NODE_AWAITED,
            OVERDUE,
            PROMISE);
    if (!limits.equals(limits.stream().sorted().distinct().toList())
        || NODE_SILENT + 2 * CLOCK_ERROR_MAX + RETRY > OVERLOADED) {
      throw new AssertionError("the time limits are out of order: " + limits);
    }
  }

  private Timing() {}
}
