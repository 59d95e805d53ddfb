package io.causeline.engine.owner;

import io.causeline.engine.gap.GapBook;
import io.causeline.engine.gap.UncheckedTimes;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.plan.Plan;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.OptionalLong;

/**
 * Decides whether a gap may say that a partition has checked it after all. The answer rests only on
 * what the partition's present pass has read and left, so it is true of any statement of any gap.
 */
final class LateProof {
  private final Plan plan;
  private final GapBook gaps;

  LateProof(Plan plan, GapBook gaps) {
    this.plan = plan;
    this.gaps = gaps;
  }

  /** How many triggers under the gap stay unchecked. Empty unless all its time was judged. */
  OptionalLong leftUnder(Gap gap, Partition partition) {
    Instant end = gap.to();
    if (end == null) {
      return OptionalLong.empty();
    }
    Coverage coverage = partition.pass.scope.coverage;
    UncheckedTimes left = partition.pass.scope.output.left;
    long from = Times.micros(gap.from());
    long to = Times.micros(end);
    boolean isJudged =
        to < partition.pass.judgedThrough()
            && left.hasCountedSince(from)
            && !coverage.lacksState(from, to)
            && !coverage.lacksRecords(from, to, loss -> standsFor(gap, loss, partition))
            && gap.rules().stream().allMatch(rule -> isUnchanged(rule, from, coverage));
    return isJudged ? OptionalLong.of(left.under(gap)) : OptionalLong.empty();
  }

  /** A late pass has only the present clauses, and only what was recorded for them. */
  private boolean isUnchanged(String name, long since, Coverage coverage) {
    for (InstalledRule rule : plan.edition().rules()) {
      if (rule.rule().name().equals(name)) {
        // An edit that only removed clauses leaves no note of when it came.
        boolean isDated = rule.clauses().stream().anyMatch(it -> it.serial() == rule.serial());
        return !coverage.wasBlind(isDated ? rule.since() : plan.edition().version(), since);
      }
    }
    return false;
  }

  /**
   * Whether triggers that the loss hides may have no other gap than this one. A silence that lasts
   * has a gap of its own, and so has a killed node's last moment.
   */
  private boolean standsFor(Gap gap, Loss loss, Partition partition) {
    NodeState node = partition.pass.roster.get(loss.node());
    boolean isOfWholeNodes = gap.nodes() != null && gap.keys() == null && gap.keyRanges() == null;
    if (node == null) {
      return true;
    } else if (!isOfWholeNodes
        && node.status() == NodeState.Status.SILENT
        && partition.debts.waitsFor(node.id())) {
      // A silence that is stated late leaves its earlier part to a skip's gap, or the leader's.
      return gap.nodes() == null
          && gap.keys() == null
          && Math.max(loss.from(), Times.micros(gap.from())) < silenceStatedFrom(node, partition);
    } else if (gap.nodes() != null) {
      return gap.nodes().contains(node.name());
    }
    return node.status() != NodeState.Status.GONE || loss.to() < node.since();
  }

  /** From this time on, all that a silent node has lost is known to lie under its own gap. */
  private long silenceStatedFrom(NodeState node, Partition partition) {
    String id = GapBook.idOfSilence(node);
    long from =
        partition.debts.snapshots().stream()
            .mapToLong(snapshot -> snapshot.gaps.startOf(id))
            .reduce(gaps.startOfOpen(id), Math::min);
    long start = node.since() + 1;
    // The loss was widened by the clocks' error, which may have grown since the gap was stated.
    return from > start
        ? from
        : Math.min(from, start - partition.pass.scope.coverage.clocks.skewSince(start));
  }
}
