package io.causeline.report.coverage;

import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Judged;
import io.causeline.report.JudgedRule;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Derives each gap's {@code checkedLate} from the partitions' coverage. Nobody else writes it. When
 * another pass takes a partition over, what the gaps say of it is derived afresh, so a takeover
 * from an older checkpoint takes a late check back.
 */
public final class LateChecks {
  /** One write reviews no more gaps than this. The owner is then asked again. */
  private static final int GAPS_AT_ONCE = 2_000;

  /** A gap that ends later than this after all that is judged is not waited for. */
  private static final long AHEAD_MICROS_MAX = 3_600 * JudgedRule.SECOND;

  /** The gaps for time that a partition has yet to judge, or to judge with all its records. */
  private static final Set<Cause> OF_DELAYS = EnumSet.of(Cause.BEHIND, Cause.NODE_SILENT);

  /** Those for triggers that a partition has seen and counted, or for time that it has skipped. */
  private static final Set<Cause> OF_TRIGGERS = EnumSet.of(Cause.SKIPPED, Cause.OUTCOME_LOST);

  static {
    OF_TRIGGERS.addAll(EnumSet.range(Cause.NEAR_LOSS, Cause.FLOOD));
  }

  private LateChecks() {}

  /**
   * Whether a further statement of a gap ends what it said of late checking. A gap for single
   * triggers can gain one without growing.
   */
  public static boolean isUndoneByRepeat(Gap gap) {
    return (gap.keys() != null || gap.keyRanges() != null) && OF_TRIGGERS.contains(gap.cause());
  }

  /** Whether every partition has a word to say of a gap, once it has judged that far. */
  public static boolean concernsAll(Gap gap, boolean lookedAgain) {
    return OF_DELAYS.contains(gap.cause()) || (lookedAgain && isUndoneByRepeat(gap));
  }

  /**
   * A gap for a delay as one for each of its rules. Its own marks speak for all of them, and so
   * never come if one was edited meanwhile. Any other gap stays as it is.
   *
   * @param coverage by partition
   * @param idsOf the ids of the nodes with a name
   */
  public static Stream<Gap> ruleByRule(
      Gap gap, Supplier<Map<Integer, Judged>> coverage, Function<String, List<Integer>> idsOf) {
    if (gap.to() == null || gap.rules().size() < 2 || !OF_DELAYS.contains(gap.cause())) {
      return Stream.of(gap);
    }
    return gap.rules().stream()
        .map(
            rule -> {
              Gap own = gap.withRules(List.of(rule));
              Map<Integer, Long> marks = new HashMap<>(gap.checkedLate());
              coverage
                  .get()
                  .forEach(
                      (partition, judged) ->
                          judged.leftUnder(own, idsOf).ifPresent(it -> marks.put(partition, it)));
              return own.withCheckedLate(marks);
            });
  }

  /** Holds the gaps against new coverage, by partition, and returns how far that has come. */
  public static Reviews review(Map<Integer, Judged> stated, Reviews before, GapList gaps) {
    Map<Long, Long> starts = new HashMap<>();
    List<Review> reviews =
        stated.entrySet().stream()
            .map(it -> new Review(it.getKey(), it.getValue(), before.of(it.getKey())))
            .toList();
    for (Review review : reviews) {
      if (review.isNew) {
        long start = starts.computeIfAbsent(review.judged.replacesFrom(), gaps::positionBefore);
        review.position = Math.min(review.position, start);
      }
    }
    long start = reviews.stream().mapToLong(it -> it.position).min().orElse(Long.MAX_VALUE);
    long end = gaps.end();
    List<GapList.Item> items = start < end ? gaps.after(start, GAPS_AT_ONCE) : List.of();
    boolean isAll = items.size() < GAPS_AT_ONCE;
    boolean callsOthers = false;
    for (GapList.Item item : items) {
      Map<Integer, Long> marks = new HashMap<>(item.gap().checkedLate());
      reviews.forEach(review -> review.take(item, marks, gaps));
      if (!marks.equals(item.gap().checkedLate())) {
        gaps.mark(item, marks);
        callsOthers |= !concernsAll(item.gap(), item.lookedAgain());
      }
    }
    Map<Integer, Reviews.Place> places = new HashMap<>();
    // What has moved to the end just now needs no second look.
    reviews.forEach(it -> places.put(it.partition, it.place(isAll, gaps.end())));
    Reviews after = before.with(places);
    return callsOthers ? after.plusOne(true) : after;
  }

  /** One partition's way through the gaps. */
  private static final class Review {
    final int partition;
    final Judged judged;
    final Reviews.Place before;
    final boolean isNew;
    long position;

    /** Whether it has met a gap of which it cannot speak yet. */
    boolean waits;

    Review(int partition, Judged judged, Reviews.Place before) {
      this.partition = partition;
      this.judged = judged;
      this.before = before;
      isNew = before.pass() != judged.pass();
      position = before.position();
    }

    boolean isReplacing() {
      return isNew || before.replacing();
    }

    void take(GapList.Item item, Map<Integer, Long> marks, GapList gaps) {
      if (item.position() <= position) {
        return;
      }
      Instant end = item.gap().to();
      if (end != null && concerns(item) && (isReplacing() || !marks.containsKey(partition))) {
        marks.remove(partition);
        long ahead = Times.micros(end) - judged.through();
        // A later statement of the gap may be for a trigger that this coverage has not counted.
        if (item.statement() > judged.seen() || ahead >= 0) {
          waits |= ahead < AHEAD_MICROS_MAX;
        } else {
          judged.leftUnder(item.gap(), gaps::idsOfNode).ifPresent(it -> marks.put(partition, it));
        }
      }
      position = waits ? position : item.position();
    }

    private boolean concerns(GapList.Item item) {
      Gap gap = item.gap();
      return (gap.keyRanges() == null || gap.keyRanges().contains(partition))
          && (concernsAll(gap, item.lookedAgain())
              || (isReplacing()
                  && judged.looksAgain()
                  && isUndoneByRepeat(gap)
                  && Times.micros(gap.from()) <= judged.pass()));
    }

    Reviews.Place place(boolean hasReadAll, long end) {
      return hasReadAll && !waits
          ? new Reviews.Place(judged.pass(), end, judged.seen(), false)
          : new Reviews.Place(judged.pass(), position, before.seen(), isReplacing());
    }
  }
}
