package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * How a rule has fared. Each trigger counts once for each clause.
 *
 * @param matched the text of each of the rule's patterns that has matched an event
 * @param errors problems that only the running system shows, such as a field that a class lacks
 * @param assumed those of {@code violated} whose report takes something on trust
 * @param suspected those of {@code unchecked} that were shown as suspects
 * @param inexact whether the counts may lack triggers that the monitors had, or have some twice
 */
public record RuleCounts(
    long triggers,
    long held,
    long violated,
    long unchecked,
    List<String> matched,
    List<String> errors,
    long assumed,
    long suspected,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean inexact) {
  public static final RuleCounts NONE = new RuleCounts(0, 0, 0, 0, List.of(), List.of());

  /** Adding this marks counts as inexact. */
  public static final RuleCounts INEXACT =
      new RuleCounts(0, 0, 0, 0, List.of(), List.of(), 0, 0, true);

  /** Counts that are exact. */
  public RuleCounts(
      long triggers,
      long held,
      long violated,
      long unchecked,
      List<String> matched,
      List<String> errors,
      long assumed,
      long suspected) {
    this(triggers, held, violated, unchecked, matched, errors, assumed, suspected, false);
  }

  /** Counts in which no report takes anything on trust. */
  public RuleCounts(
      long triggers,
      long held,
      long violated,
      long unchecked,
      List<String> matched,
      List<String> errors) {
    this(triggers, held, violated, unchecked, matched, errors, 0, 0);
  }

  /** Triggers that have no verdict yet. */
  public long open() {
    return triggers - held - violated - unchecked;
  }

  /**
   * These counts with at least so many violated. The missing ones were counted as unchecked, or
   * else as open, or else not at all.
   */
  RuleCounts atLeast(long leastViolated, long leastAssumed) {
    long missing = Math.max(0, leastViolated - violated);
    long wereUnchecked = Math.min(missing, unchecked);
    long uncounted = Math.max(0, missing - wereUnchecked - Math.max(0, open()));
    return new RuleCounts(
        triggers + uncounted,
        held,
        violated + missing,
        unchecked - wereUnchecked,
        matched,
        errors,
        Math.max(assumed, leastAssumed),
        suspected,
        inexact);
  }

  RuleCounts negated() {
    return new RuleCounts(
        -triggers, -held, -violated, -unchecked, matched, errors, -assumed, -suspected);
  }

  public RuleCounts plus(RuleCounts more) {
    return new RuleCounts(
        triggers + more.triggers,
        held + more.held,
        violated + more.violated,
        unchecked + more.unchecked,
        Report.union(matched, more.matched),
        Report.union(errors, more.errors),
        assumed + more.assumed,
        suspected + more.suspected,
        inexact || more.inexact);
  }
}
