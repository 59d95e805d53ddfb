package io.causeline.verifier;

import io.causeline.verifier.Outcome.LateSpan;
import io.causeline.verifier.Outcome.RuleOutcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** Adds up an {@link Outcome}. For one thread. */
final class Tally {
  private static final int DETAILS_PER_KIND = 5;

  long triggers;
  long unchecked;
  long violations;
  long reported;
  long underGap;
  long doubtful;
  final LongArrayList delays = new LongArrayList();
  final List<RuleOutcome> rules = new ArrayList<>();
  final List<LateSpan> lateSpans = new ArrayList<>();
  private final Map<Failure, Long> failures = new EnumMap<>(Failure.class);
  private final List<String> details = new ArrayList<>();

  void fail(Failure kind, Supplier<String> detail) {
    if (failures.merge(kind, 1L, Long::sum) <= DETAILS_PER_KIND) {
      details.add(kind.name().toLowerCase(Locale.ROOT).replace('_', ' ') + ": " + detail.get());
    }
  }

  Outcome outcome(long messages, long gaps, boolean watched) {
    delays.sort(null);
    return new Outcome(
        messages,
        triggers,
        violations,
        reported,
        underGap,
        count(Failure.MISSED),
        count(Failure.FALSE_REPORT),
        count(Failure.FALSE_LINK),
        count(Failure.SHORT_CHAIN),
        count(Failure.LATE),
        count(Failure.CHANGED),
        doubtful,
        gaps,
        triggers == 0 ? 0 : (double) unchecked / triggers,
        delayMillis(0.99),
        delayMillis(1),
        watched,
        List.copyOf(rules),
        List.copyOf(lateSpans),
        details.stream().sorted().toList());
  }

  private long count(Failure kind) {
    return failures.getOrDefault(kind, 0L);
  }

  private long delayMillis(double quantile) {
    int rank = (int) Math.ceil(quantile * delays.size());
    return rank == 0 ? 0 : delays.getLong(rank - 1) / 1_000;
  }
}
