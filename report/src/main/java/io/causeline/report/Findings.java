package io.causeline.report;

import java.util.List;
import java.util.Map;

/**
 * What a monitor has found since it last said. The ledger stores it as a whole and in order, so
 * that {@code checkedThrough} never runs ahead of the reports and gaps that it vouches for.
 *
 * @param cleared ids of suspects that turned out to hold
 * @param checkedThrough for each partition that the monitor acts for, microseconds of cluster time
 * @param counts verdicts by rule name, to be added to the totals
 */
public record Findings(
    List<Report> reports,
    List<Gap> gaps,
    List<String> cleared,
    Map<Integer, Long> checkedThrough,
    Map<String, RuleCounts> counts,
    OpenSince openSince) {
  /** Findings that say nothing of open matches. */
  public Findings(
      List<Report> reports,
      List<Gap> gaps,
      List<String> cleared,
      Map<Integer, Long> checkedThrough,
      Map<String, RuleCounts> counts) {
    this(reports, gaps, cleared, checkedThrough, counts, OpenSince.UNKNOWN);
  }
}
