package io.causeline.report;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * The coverage of one partition: what its present pass has judged, without which nodes, and what it
 * has left unchecked. It is stored with the partition's progress, and so after the reports that it
 * vouches for. Times are microseconds of cluster time.
 *
 * @param pass when this pass took over, from another owner or from the pass that it checks again
 * @param replacesFrom the gaps that have changed since this time rest on the passes before it
 * @param looksAgain whether it may have decided triggers that those have left unchecked
 * @param seen the ledger had this many {@code Reviews.statements} when it was made
 * @param through every key has been judged through this time
 * @param rules by name, those that are on
 */
public record Judged(
    long pass,
    long replacesFrom,
    boolean looksAgain,
    long seen,
    long through,
    Map<String, JudgedRule> rules,
    List<Lack> lacks) {

  /**
   * How many triggers under a closed gap stay unchecked. Empty unless all its time was judged, by
   * its rules as they were, and with all the records that only this gap stands for.
   *
   * @param idsOf the ids of the nodes with a name
   */
  public OptionalLong leftUnder(Gap gap, Function<String, List<Integer>> idsOf) {
    long from = Times.micros(gap.from());
    long to = Times.micros(Objects.requireNonNull(gap.to()));
    if (to >= through
        || lacks.stream()
            .anyMatch(it -> it.from() <= to && from <= it.to() && standsFor(gap, it, idsOf))) {
      return OptionalLong.empty();
    }
    long left = 0;
    for (String name : gap.rules()) {
      JudgedRule rule = rules.get(name);
      if (rule == null || from <= rule.after()) {
        return OptionalLong.empty();
      }
      left += rule.leftBetween(from, to);
    }
    return OptionalLong.of(left);
  }

  /** Whether triggers that are hidden may have no other gap than this one. */
  private static boolean standsFor(Gap gap, Lack lack, Function<String, List<Integer>> idsOf) {
    List<String> nodes = gap.nodes();
    return nodes == null
        ? !lack.hasOwnGap()
        // A node that has been deleted may have had any id.
        : nodes.stream()
            .map(idsOf)
            .anyMatch(ids -> ids.isEmpty() || ids.stream().anyMatch(lack::mayBeOf));
  }
}
