package io.causeline.engine.host;

import io.causeline.report.ForgottenNodes;
import io.causeline.report.NodeState;
import io.causeline.report.OpenSince;
import io.causeline.report.Outage;
import io.causeline.report.RuleCounts;
import io.causeline.report.coverage.Reviews;
import io.causeline.wire.Slices;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a monitor knows of the cluster at one moment. Times are microseconds of cluster time. A part
 * that has not changed should be the same object as before.
 *
 * @param rosterTime every node that joined, and every rule that changed, by this time is here
 * @param checkedThrough by partition, as the ledger has it
 * @param flaggedThrough the leader has put whatever was unchecked by this time under a gap
 * @param openLosses the ids of the gaps of declared losses that the ledger has as open
 * @param counts by rule name, as the ledger has them
 * @param unknownNames for a type or kind in the rules, the names that it needs and that no JVM has
 *     had, as far as the ledger knows
 */
public record Situation(
    long now,
    long rosterTime,
    List<NodeState> roster,
    ForgottenNodes forgottenNodes,
    List<Outage> outages,
    RuleEdition rules,
    List<Long> checkedThrough,
    long flaggedThrough,
    OpenSince openSince,
    Reviews reviews,
    Map<String, RuleCounts> counts,
    Set<String> openLosses,
    Map<String, Set<String>> unknownNames,
    Owners owners) {
  /** By then a node has sent its records, or counts as late. */
  private static final long ARRIVED_AFTER = Timing.NODE_SILENT + Timing.RETRY;

  /** Up to this slice, a piece that no monitor has is lost or late, and not just on its way. */
  public long lastWholeSlice() {
    long checked = Math.min(rosterTime, Collections.min(checkedThrough));
    long arrived =
        roster.stream()
            .filter(NodeState::isLate)
            .mapToLong(NodeState::lateSince)
            .reduce(rosterTime - ARRIVED_AFTER, Math::min);
    return Slices.endedBy(Math.max(checked, arrived));
  }
}
