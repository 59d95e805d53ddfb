package io.causeline.engine.owner;

import io.causeline.engine.host.Situation;
import io.causeline.engine.judge.partition.Counts;
import io.causeline.engine.plan.Plan;
import io.causeline.report.NodeState;
import io.causeline.report.Totals;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a partition states its totals, and leaves out what the ledger has from it. They go
 * with the progress that they belong to. Only while triggers keep coming may those that are not
 * pressing wait, since every voter pays for each statement.
 */
final class Statements {
  private static final long ROUTINE_EVERY_MICROS = 5_000_000;

  private final Map<String, Totals.Share> stated = new HashMap<>();
  private long allStatedAt;
  private int rulesVersion;
  private boolean changed;

  /** The ledger may hold another pass's totals. */
  void oweAll() {
    stated.clear();
  }

  /** Null if there is nothing to say. Call it before the partition is covered through this time. */
  @Nullable Totals next(Partition partition, long through, Plan plan, Situation situation) {
    Counts counts = partition.pass.scope.output.counts;
    long stored = situation.checkedThrough().get(partition.number);
    if (stored > partition.covered || rulesVersion != plan.edition().version()) {
      rulesVersion = plan.edition().version();
      oweAll();
    }
    changed |= counts.settle(through, plan);
    // The ledger would ignore a replay's totals until it has caught up.
    if (through < Math.max(stored, partition.covered) || !(changed || stated.isEmpty())) {
      return null;
    }
    if (stated.isEmpty()) {
      counts.follow(plan, situation.counts().keySet());
      if (partition.debts.isEmpty()) {
        counts.forgetEndedClauses(plan);
      }
    }
    changed = routineMayWait(counts, situation);
    allStatedAt = changed ? allStatedAt : situation.now();
    List<Totals.Share> news = counts.takeShares(/* onlyPressing= */ changed);
    news.removeIf(share -> share.equals(stated.put(share.rule(), share)));
    return news.isEmpty() ? null : new Totals(through, news, counts.hasLostEarlierMatches());
  }

  private boolean routineMayWait(Counts counts, Situation situation) {
    return !stated.isEmpty()
        && situation.now() - allStatedAt < ROUTINE_EVERY_MICROS
        && counts.hasLaterTrigger()
        && anyIsLive(situation.roster());
  }

  private static boolean anyIsLive(List<NodeState> roster) {
    for (NodeState node : roster) {
      if (node.status() == NodeState.Status.LIVE) {
        return true;
      }
    }
    return false;
  }
}
