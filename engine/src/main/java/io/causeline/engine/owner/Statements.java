package io.causeline.engine.owner;

import io.causeline.engine.host.Situation;
import io.causeline.engine.judge.Counts;
import io.causeline.engine.plan.Plan;
import io.causeline.report.Totals;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides when a partition states its totals, and leaves out what the ledger has from it. */
final class Statements {
  private Set<Totals.Share> stated = Set.of();
  private int rulesVersion;
  private boolean changed;

  /** The ledger may hold another pass's totals. */
  void oweAll() {
    stated = Set.of();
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
    }
    List<Totals.Share> all = counts.shares();
    List<Totals.Share> news = all.stream().filter(share -> !stated.contains(share)).toList();
    stated = Set.copyOf(all);
    changed = false;
    return news.isEmpty() ? null : new Totals(through, news);
  }
}
