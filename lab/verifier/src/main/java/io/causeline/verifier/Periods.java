package io.causeline.verifier;

import io.causeline.verifier.Outcome.Period;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Counts by 10 s of the run, so that each fault's cost can be told apart. For one thread. */
final class Periods {
  private static final int SECONDS = 10;

  static final class Counts {
    long triggers;
    long unchecked;
    long violations;
    long reportedInTime;
    long reported;
    long suspected;
  }

  private final List<Counts> counts = new ArrayList<>();

  /** Those of the period that holds this time since the run's start. */
  Counts at(long micros) {
    return numbered((int) (Math.max(0, micros) / (SECONDS * 1_000_000L)));
  }

  void add(Periods other) {
    for (int number = 0; number < other.counts.size(); number++) {
      Counts from = other.counts.get(number);
      Counts to = numbered(number);
      to.triggers += from.triggers;
      to.unchecked += from.unchecked;
      to.violations += from.violations;
      to.reportedInTime += from.reportedInTime;
      to.reported += from.reported;
      to.suspected += from.suspected;
    }
  }

  /** Leaves out those in which nothing happened. */
  List<Period> list() {
    return IntStream.range(0, counts.size())
        .mapToObj(this::period)
        .filter(period -> period.triggers() + period.violations() > 0)
        .toList();
  }

  private Period period(int number) {
    Counts it = counts.get(number);
    return new Period(
        number * SECONDS,
        it.triggers,
        it.unchecked,
        it.violations,
        it.reportedInTime,
        it.reported,
        it.suspected);
  }

  private Counts numbered(int number) {
    while (counts.size() <= number) {
      counts.add(new Counts());
    }
    return counts.get(number);
  }
}
