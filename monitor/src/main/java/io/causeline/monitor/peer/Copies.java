package io.causeline.monitor.peer;

import io.causeline.api.Status;
import io.causeline.ledger.View;
import io.causeline.monitor.checkpoint.Keeper;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Counts the copies of all that a verdict can need. A monitor votes long before it has its own. */
public final class Copies {
  private Copies() {}

  /** Why no further monitor may be stopped yet, for an operator; null if nothing lacks a copy. */
  public static @Nullable String shortage(View view, List<Standing> live, int members) {
    return shortage(view, live, members, standing -> true);
  }

  /** The same, but it waits only for the records of the monitors that {@code isAwaited} takes. */
  public static @Nullable String shortage(
      View view, List<Standing> live, int members, Predicate<Standing> isAwaited) {
    int wanted = Math.min(Standing.COPIES, members);
    int lacking = 0;
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      long recent = Slices.of(view.checkedThrough().get(partition) - Keeper.RECENT_MICROS);
      int copies = 0;
      for (Standing standing : live) {
        ChainTip chain = standing.chains().get(partition);
        copies += chain.exists() && chain.nextSlice() >= recent ? 1 : 0;
      }
      lacking += copies < wanted ? 1 : 0;
    }
    if (lacking > 0) {
      return "%d of %d partitions have fewer than %d current copies: %s"
          .formatted(lacking, Keys.PARTITIONS, wanted, Status.STOP_NO_MONITOR);
    }
    long fetching =
        live.stream().filter(isAwaited).filter(standing -> !standing.hasItsShare()).count();
    return fetching == 0
        ? null
        : "%d of %d monitors are still fetching their copies of the records: %s"
            .formatted(fetching, members, Status.STOP_NO_MONITOR);
  }
}
