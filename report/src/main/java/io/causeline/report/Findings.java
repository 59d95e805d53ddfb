package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * What a monitor has found since it last said. The ledger stores it as a whole and in order, so
 * that {@code checkedThrough} never runs ahead of the reports and gaps that it vouches for.
 *
 * @param cleared ids of suspects that turned out to hold, or of a gap for a class that has come
 * @param checkedThrough for each partition that the monitor acts for, microseconds of cluster time
 * @param counts by rule name, to be added: the patterns that have matched, and the errors
 * @param totals by partition, its triggers and verdicts
 * @param violated like the reports, they go to the ledger apart from the rest
 * @param held for each clause and version, an example now and then
 * @param coverage by partition, with its {@code checkedThrough}, if the ledger wants it
 */
public record Findings(
    List<Report> reports,
    List<Gap> gaps,
    List<String> cleared,
    Map<Integer, Long> checkedThrough,
    Map<String, RuleCounts> counts,
    OpenSince openSince,
    Map<Integer, Totals> totals,
    @JsonIgnore List<ViolatedTrigger> violated,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<HeldTrigger> held,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Judged> coverage) {
  /** An entry that an earlier release wrote has no totals. */
  public Findings {
    totals = totals == null ? Map.of() : totals;
    violated = violated == null ? List.of() : violated;
    held = held == null ? List.of() : held;
    coverage = coverage == null ? Map.of() : coverage;
  }

  /** Findings that name no held trigger, and state no coverage. */
  public Findings(
      List<Report> reports,
      List<Gap> gaps,
      List<String> cleared,
      Map<Integer, Long> checkedThrough,
      Map<String, RuleCounts> counts,
      OpenSince openSince,
      Map<Integer, Totals> totals,
      List<ViolatedTrigger> violated) {
    this(
        reports,
        gaps,
        cleared,
        checkedThrough,
        counts,
        openSince,
        totals,
        violated,
        List.of(),
        Map.of());
  }

  /** Findings that name no violated trigger. */
  public Findings(
      List<Report> reports,
      List<Gap> gaps,
      List<String> cleared,
      Map<Integer, Long> checkedThrough,
      Map<String, RuleCounts> counts,
      OpenSince openSince,
      Map<Integer, Totals> totals) {
    this(reports, gaps, cleared, checkedThrough, counts, openSince, totals, List.of());
  }

  /** Findings that state no totals. */
  public Findings(
      List<Report> reports,
      List<Gap> gaps,
      List<String> cleared,
      Map<Integer, Long> checkedThrough,
      Map<String, RuleCounts> counts,
      OpenSince openSince) {
    this(reports, gaps, cleared, checkedThrough, counts, openSince, Map.of());
  }

  /**
   * The same progress and counts, with other reports, gaps and cleared suspects, and no {@code
   * violated}.
   */
  public Findings with(List<Report> otherReports, List<Gap> otherGaps, List<String> otherCleared) {
    return new Findings(
        otherReports,
        otherGaps,
        otherCleared,
        checkedThrough,
        counts,
        openSince,
        totals,
        List.of(),
        held,
        coverage);
  }

  /** Findings that say nothing of open matches. */
  public Findings(
      List<Report> reports,
      List<Gap> gaps,
      List<String> cleared,
      Map<Integer, Long> checkedThrough,
      Map<String, RuleCounts> counts) {
    this(reports, gaps, cleared, checkedThrough, counts, OpenSince.UNKNOWN);
  }

  /** The coverage that counts. That of an owner who is behind the ledger does not. */
  public Map<Integer, Judged> coverageBeyond(IntToLongFunction storedThrough) {
    Map<Integer, Judged> current = new TreeMap<>(coverage);
    current
        .keySet()
        .removeIf(it -> checkedThrough.getOrDefault(it, 0L) < storedThrough.applyAsLong(it));
    return current;
  }
}
