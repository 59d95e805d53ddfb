package io.causeline.engine.match;

import io.causeline.engine.InstalledRule;
import io.causeline.engine.state.Cells;
import io.causeline.report.OpenSince;
import io.causeline.wire.Keys;
import java.util.Arrays;
import java.util.List;

/** Finds, now and then, the oldest open match of each rule that has no time window. */
final class Census {
  private static final long EVERY_MICROS_MIN = 1_000_000;

  /** It reads every key, so a larger partition is counted less often. */
  private static final long MICROS_PER_KEY = 120;

  private final Plan plan;
  private final long[] takenAt = new long[Keys.PARTITIONS];

  Census(Plan plan) {
    this.plan = plan;
  }

  /**
   * Call it for a partition that acts, once its gaps have been issued.
   *
   * @param through every trigger up to this time has been filed, or is under a gap
   */
  OpenSince take(Partition partition, long through) {
    long every = Math.max(EVERY_MICROS_MIN, partition.cells.size() * MICROS_PER_KEY);
    // Each partition has its own phase, so that no round counts them all.
    long phase = every * partition.number / Keys.PARTITIONS;
    if (through < takenAt[partition.number] + every / 2
        || (through + phase) / every == (takenAt[partition.number] + phase) / every) {
      return OpenSince.UNKNOWN;
    }
    takenAt[partition.number] = through;
    List<InstalledRule> lifelong = plan.lifelongRules();
    if (lifelong.isEmpty()) {
      return OpenSince.UNKNOWN;
    }
    long[] oldest = new long[plan.checksEver()];
    Arrays.fill(oldest, through);
    partition.cells.showAllWithTrigger(cells -> noteOpen(cells, oldest));
    OpenSince found = OpenSince.UNKNOWN;
    for (InstalledRule rule : lifelong) {
      long since =
          plan.checksOf(rule).stream().mapToLong(check -> oldest[check.index]).min().orElseThrow();
      found = found.mergedWith(OpenSince.of(rule.rule().name(), partition.number, since));
    }
    return found;
  }

  private void noteOpen(Cells cells, long[] oldest) {
    for (int cell = 0; cell < cells.size(); cell++) {
      Slot slot = plan.slot(cells.slot(cell));
      if (slot.part == Slot.Part.TRIGGER
          && slot.check != null
          && !cells.is(cell, Cells.FLAGGED | Cells.SETTLED)) {
        oldest[slot.check.index] = Math.min(oldest[slot.check.index], cells.clock(cell));
      }
    }
  }
}
