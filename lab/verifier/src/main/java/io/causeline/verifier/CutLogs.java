package io.causeline.verifier;

import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.List;

/**
 * The times for which the log is blind, because a machine was lost with the end of its logs. The
 * monitors may have had those records, so what could depend on them is neither required nor false.
 */
final class CutLogs {
  /** A node may have run this long after the last sign of it in any log. */
  private static final long RAN_ON_MICROS = 1_000_000;

  private final long tolerance;
  private final List<Blind> spans = new ArrayList<>();

  private record Blind(String node, long from, long to) {}

  CutLogs(Run run, long tolerance) {
    this.tolerance = tolerance;
    for (int node = 0; node < run.nodes.size(); node++) {
      if (run.nodes.get(node).isCut()) {
        long end = run.nodeEnd[node];
        spans.add(
            new Blind(
                run.nodes.get(node).name(),
                end,
                Math.max(end, run.lastUnlogged.get(node)) + RAN_ON_MICROS));
      }
    }
  }

  boolean isEmpty() {
    return spans.isEmpty();
  }

  boolean overlap(long from, long to) {
    return spans.stream()
        .anyMatch(blind -> blind.from - tolerance <= to && from <= blind.to + tolerance);
  }

  /** Whether a chain shows something that a node did, or may have done, after its log's end. */
  boolean isReachedBy(Report report, long clusterAhead) {
    for (Blind blind : spans) {
      for (Event event : report.events()) {
        if (event.node().equals(blind.node)
            && Times.micros(event.time()) - clusterAhead >= blind.from - tolerance) {
          return true;
        }
      }
    }
    return false;
  }
}
