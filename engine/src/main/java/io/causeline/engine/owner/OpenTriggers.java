package io.causeline.engine.owner;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.FiledTrigger;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Row;
import io.causeline.wire.Keys;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Looks triggers up in their keys' rows, and changes nothing. */
final class OpenTriggers {
  private final IntFunction<@Nullable Pass> passOfPartition;
  private final Plan plan;
  private final Row row = new Row();
  private boolean loaded;

  OpenTriggers(IntFunction<@Nullable Pass> passOfPartition, Plan plan) {
    this.passOfPartition = passOfPartition;
    this.plan = plan;
  }

  /** A time by which the trigger had its verdict. 0 if it has none, or is another monitor's. */
  long decidedBy(FiledTrigger trigger) {
    Pass pass = passOfPartition.apply(Keys.partition(trigger.key()));
    Slot slot = plan.named(trigger.slot());
    if (pass == null || slot == null || pass.moment.frontier() < trigger.clock()) {
      return 0;
    }
    if (!loaded || row.key != trigger.key()) {
      pass.rows.load(trigger.key(), row);
      row.parse();
      loaded = true;
    }
    int cell = row.find(trigger.record());
    for (int use = 0; cell != Row.NO_CELL && use < Cell.uses(row.words[cell]); use++) {
      if (Use.slot(row.words[cell + Cell.USES + use]) == slot.id) {
        return 0;
      }
    }
    return pass.moment.frontier();
  }
}
