package io.causeline.engine.owner;

import io.causeline.engine.gap.Unjudged;
import io.causeline.engine.judge.partition.JudgedPartition;
import io.causeline.engine.judge.partition.TriggerState;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.Rows;
import io.causeline.wire.Slices;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * The rows of releases up to 0.7.0. Each is known only by a hash that anybody can make another key
 * share, so it proves nothing of any key. It still shows which keys had no event.
 */
final class UnguardedRows {
  /** Every later checkpoint lists the keys. With more, all keys of the partition are in doubt. */
  private static final int KEYS_LISTED_MOST = 1_000;

  private static final String REASON = "the upgrade to 0.8.0 dropped the open matches";

  private UnguardedRows() {}

  /** Open matches go under a gap. So will each trigger that looks back to one of the events. */
  static void forget(Pass pass, Plan plan) {
    JudgedPartition scope = pass.scope;
    long[] keys = pass.rows.keys();
    Row row = new Row();
    for (long key : keys) {
      pass.rows.load(key, row);
      row.parse();
      var clocks = new LongSummaryStatistics();
      for (int use = 0; use < row.useCount; use++) {
        long clock = row.clock(row.cellOf(use));
        clocks.accept(clock);
        Slot slot = row.slot(use) == 0 ? null : plan.slot(row.slot(use));
        Check check = slot != null && slot.part == Slot.Part.TRIGGER ? slot.check : null;
        if (check != null && !TriggerState.of(row.use(use)).isUnderGap()) {
          scope.output.addUnjudged(
              Unjudged.forgotten(clock, clock, List.of(check.rule.name()), REASON));
          scope.output.counts.addForgotten(Slices.firstMicro(pass.nextSlice), check, row.use(use));
        }
      }
      if (clocks.getCount() > 0) {
        scope.coverage.forgetOldRow(
            keys.length > KEYS_LISTED_MOST ? null : key, clocks.getMin(), clocks.getMax());
      }
      scope.heldBack.set(key, Rows.NEVER);
      row.length = 0;
      pass.rows.store(row, false, Rows.NEVER);
    }
  }
}
