package io.causeline.verifier;

import io.causeline.report.Times;
import io.causeline.verifier.Outcome.LateSpan;
import io.causeline.verifier.Outcome.RuleOutcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Adds up an {@link Outcome}. For one thread. */
final class Tally {
  private static final int DETAILS_PER_KIND = Integer.getInteger("verify.details", 5);

  long triggers;
  long unchecked;
  long uncheckedByStreams;
  long neverChecked;

  /** A gap says how many triggers late checking has left, and not which. */
  long perhapsLeftByLateChecking;

  long leftByLateChecking;
  long suspected;

  // As in Outcome.
  long arrived;
  long arrivedTold;
  long laterTriggers;
  long laterNeverChecked;
  long laterPerhapsLeft;

  long violated;
  long violations;
  long reported;
  long reportedInTime;
  long underGap;
  long underGapByStreams;
  long doubtful;
  long unjudged;
  long nearCutLogs;
  final LongArrayList delays = new LongArrayList();
  final List<RuleOutcome> rules = new ArrayList<>();
  final Periods periods = new Periods();

  /** For each late violation, when it settled and when it was first told. */
  private final LongArrayList lateTimes = new LongArrayList();

  private final Map<Failure, Long> failures = new EnumMap<>(Failure.class);
  private final Map<Failure, List<String>> details = new EnumMap<>(Failure.class);

  void fail(Failure kind, Supplier<String> detail) {
    if (failures.merge(kind, 1L, Long::sum) <= DETAILS_PER_KIND) {
      detailsOf(kind)
          .add(kind.name().toLowerCase(Locale.ROOT).replace('_', ' ') + ": " + detail.get());
    }
  }

  void failLate(long settledAt, long toldAt, Supplier<String> detail) {
    lateTimes.add(settledAt);
    lateTimes.add(toldAt);
    fail(Failure.LATE, detail);
  }

  /** Goes on as if all that the other was told had been told to this one. */
  void add(Tally later) {
    triggers += later.triggers;
    unchecked += later.unchecked;
    neverChecked += later.neverChecked;
    perhapsLeftByLateChecking += later.perhapsLeftByLateChecking;
    leftByLateChecking += later.leftByLateChecking;
    suspected += later.suspected;
    arrived += later.arrived;
    arrivedTold += later.arrivedTold;
    laterTriggers += later.laterTriggers;
    laterNeverChecked += later.laterNeverChecked;
    laterPerhapsLeft += later.laterPerhapsLeft;
    uncheckedByStreams += later.uncheckedByStreams;
    violated += later.violated;
    violations += later.violations;
    reported += later.reported;
    reportedInTime += later.reportedInTime;
    underGap += later.underGap;
    underGapByStreams += later.underGapByStreams;
    doubtful += later.doubtful;
    unjudged += later.unjudged;
    nearCutLogs += later.nearCutLogs;
    delays.addAll(later.delays);
    rules.addAll(later.rules);
    periods.add(later.periods);
    lateTimes.addAll(later.lateTimes);
    later.failures.forEach((kind, count) -> failures.merge(kind, count, Long::sum));
    later.details.forEach(
        (kind, lines) -> {
          List<String> own = detailsOf(kind);
          own.addAll(lines.subList(0, Math.min(lines.size(), DETAILS_PER_KIND - own.size())));
        });
  }

  Outcome outcome(long messages, long gaps, boolean watched) {
    delays.sort(null);
    long never = neverChecked + Math.min(perhapsLeftByLateChecking, leftByLateChecking);
    long laterNever = laterNeverChecked + Math.min(laterPerhapsLeft, leftByLateChecking);
    return new Outcome(
        messages,
        triggers,
        violations,
        reported,
        reportedInTime,
        underGap,
        underGap - underGapByStreams,
        suspected,
        count(Failure.MISSED),
        count(Failure.FALSE_REPORT),
        count(Failure.FALSE_LINK),
        count(Failure.SHORT_CHAIN),
        count(Failure.LATE),
        count(Failure.CHANGED),
        doubtful,
        unjudged,
        nearCutLogs,
        gaps,
        unchecked,
        unchecked - uncheckedByStreams,
        triggers == 0 ? 0 : (double) unchecked / triggers,
        triggers == 0 ? 0 : (double) never / triggers,
        arrived == 0 ? 1 : (double) arrivedTold / arrived,
        laterTriggers,
        laterTriggers == 0 ? 0 : (double) laterNever / laterTriggers,
        delayMillis(0.99),
        delayMillis(1),
        watched,
        List.copyOf(rules),
        periods.list(),
        lateSpans(),
        details.values().stream().flatMap(List::stream).sorted().toList());
  }

  private List<String> detailsOf(Failure kind) {
    return details.computeIfAbsent(kind, first -> new ArrayList<>());
  }

  private List<LateSpan> lateSpans() {
    return IntStream.range(0, lateTimes.size() / 2)
        .mapToObj(
            i ->
                new LateSpan(
                    Times.instant(lateTimes.getLong(2 * i)),
                    Times.instant(lateTimes.getLong(2 * i + 1))))
        .toList();
  }

  private long count(Failure kind) {
    return failures.getOrDefault(kind, 0L);
  }

  private long delayMillis(double quantile) {
    int rank = (int) Math.ceil(quantile * delays.size());
    return rank == 0 ? 0 : delays.getLong(rank - 1) / 1_000;
  }
}
