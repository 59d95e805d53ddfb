package io.causeline.engine.judge;

import io.causeline.engine.gap.Budget;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.plan.Check;
import io.causeline.wire.Keys;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What each clause may say on one monitor. Threads share these, and may overspend them a little.
 */
public final class Limits {
  private final int chainEventsPerSecond;

  /** As {@link EngineConfig#crowd}. */
  final int crowd;

  private final Map<Integer, OfClause> byCheck = new ConcurrentHashMap<>();

  /** Keys that gaps may name. Past it, a gap names only their key ranges. */
  final Budget keys = new Budget(10_000, 15);

  /**
   * One clause's allowances.
   *
   * @param chainEvents a rule that is broken all the time must not crowd out the others
   * @param suspects as many again, so that neither crowds out the other
   * @param alikeKeys triggers whose keys are listed although {@link Check#losesAllKeysAlike}
   * @param absences proofs that a loss cannot have held an event
   */
  record OfClause(Budget chainEvents, Budget suspects, Budget alikeKeys, Budget absences) {}

  /** How many monitors with as many partitions as this one would hold them all. */
  private volatile double shares = 1;

  public Limits(EngineConfig config) {
    crowd = config.crowd;
    chainEventsPerSecond = config.chainEventsPerSecond;
  }

  /** Reports are limited for the whole cluster, since one ledger stores them all. */
  public void holds(int partitions) {
    shares = (double) Keys.PARTITIONS / Math.max(1, partitions);
  }

  /** What so many events of a chain cost this monitor's share. */
  long charge(int events) {
    return Math.round(events * shares);
  }

  OfClause of(Check check) {
    return byCheck.computeIfAbsent(
        check.index,
        unused ->
            new OfClause(
                new Budget(chainEventsPerSecond, 3),
                new Budget(chainEventsPerSecond, 3),
                new Budget(25, 4),
                new Budget(500, 10)));
  }
}
