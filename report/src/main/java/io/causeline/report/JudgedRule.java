package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What one partition has made of one rule's triggers.
 *
 * @param after those since this time were judged by the rule's present clauses, and counted
 * @param roughThrough the counts up to this time may be too high, or lack time that was skipped
 * @param earlier how many of those that are left unchecked are no longer told apart by second
 * @param earlierThrough the last second that those may lie in
 * @param seconds for the others: a second's distance from the one before, and then its count
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record JudgedRule(
    long after, long roughThrough, long earlier, long earlierThrough, List<Long> seconds) {
  public static final long SECOND = 1_000_000;

  /** It tells only the latest {@code secondsMax} seconds apart. */
  public static JudgedRule of(
      long after,
      long roughThrough,
      long earlier,
      long earlierThrough,
      NavigableMap<Long, Long> bySecond,
      int secondsMax) {
    List<Long> seconds = new ArrayList<>();
    int surplus = bySecond.size() - secondsMax;
    long before = 0;
    for (var count : bySecond.entrySet()) {
      if (surplus-- > 0) {
        earlier += count.getValue();
        earlierThrough = Math.max(earlierThrough, count.getKey());
      } else {
        seconds.addAll(List.of(count.getKey() - before, count.getValue()));
        before = count.getKey();
      }
    }
    return new JudgedRule(after, roughThrough, earlier, earlierThrough, seconds);
  }

  /** The triggers that are left unchecked, but for the {@code earlier} ones. */
  public NavigableMap<Long, Long> leftBySecond() {
    NavigableMap<Long, Long> counts = new TreeMap<>();
    long second = 0;
    for (int at = 0; at < seconds.size(); at += 2) {
      second += seconds.get(at);
      counts.put(second, seconds.get(at + 1));
    }
    return counts;
  }

  /** At least as many as are left between two times. */
  long leftBetween(long from, long to) {
    long left = from / SECOND <= earlierThrough ? earlier : 0;
    long second = 0;
    for (int at = 0; at < seconds.size(); at += 2) {
      second += seconds.get(at);
      left += from / SECOND <= second && second <= to / SECOND ? seconds.get(at + 1) : 0;
    }
    return left;
  }
}
