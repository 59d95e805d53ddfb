package io.causeline.engine.match;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one thread has found since its findings were last collected. */
final class Output {
  enum Count {
    TRIGGERS,
    HELD,
    VIOLATED,
    UNCHECKED,
    ASSUMED
  }

  /** {@code key} is null where the trigger's values are unknown or say nothing. */
  record Unchecked(
      String rule,
      Ruling.Cause cause,
      long clock,
      int partition,
      @Nullable Map<String, Object> key,
      @Nullable Report suspect) {}

  private static final int COUNTS = Count.values().length;

  final List<Report> reports = new ArrayList<>();
  final List<Unchecked> unchecked = new ArrayList<>();

  /** Gaps that were stated before, each with a new suspect. */
  final List<Gap> restated = new ArrayList<>();

  final List<String> cleared = new ArrayList<>();

  /** Triples of an actor's address, and the partition and key to wake at its next step. */
  final LongArrayList watches = new LongArrayList();

  /** Keys that gaps may name. Past it, a gap names only their key ranges. */
  final Budget keyBudget = new Budget(2_000, 15);

  private long[] counts = new long[0];

  void count(Check check, Count what) {
    int at = check.index * COUNTS + what.ordinal();
    if (at >= counts.length) {
      counts = Arrays.copyOf(counts, (check.index + 1) * COUNTS);
    }
    counts[at]++;
  }

  long take(Check check, Count what) {
    int at = check.index * COUNTS + what.ordinal();
    long count = at < counts.length ? counts[at] : 0;
    if (count != 0) {
      counts[at] = 0;
    }
    return count;
  }
}
