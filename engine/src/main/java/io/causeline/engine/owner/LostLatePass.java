package io.causeline.engine.owner;

import static java.util.stream.Collectors.toSet;

import io.causeline.engine.gap.GapBook;
import io.causeline.engine.gap.Unjudged;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.owner.late.Debt;
import io.causeline.engine.owner.late.Snapshot;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.wire.LossCause;
import io.causeline.wire.Slices;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A partition's last owner may have finished a late pass after its last checkpoint. Its gaps then
 * say that they were checked, but the matches that this pass found open have gone with it. So they
 * get new gaps, which stand until the new owner's own late pass has found them again.
 */
final class LostLatePass {
  private static final LossCause LOST =
      LossCause.of(LossCause.Kind.SKIPPED, "a takeover may have lost what late checking had found");

  private LostLatePass() {}

  /** Call it for a partition that was adopted just now. */
  static void cover(Partition partition, Situation situation, GapBook gaps, LateProof proof) {
    int number = partition.number;
    for (Snapshot base : partition.debts.snapshots()) {
      List<Loss> holes = endedHoles(base, partition, situation);
      if (partition.debts.basedOn(base).noneMatch(Debt::isOwed) && holes.isEmpty()) {
        continue;
      }
      holes.forEach(hole -> gaps.addAnew(hole, number, situation));
      base.gaps.closed().stream()
          .filter(LostLatePass::mayHaveBeenChecked)
          .filter(gap -> proof.leftUnder(gap, partition).orElse(1) > 0)
          .forEach(gap -> gaps.addAnew(gap, number, situation));
      if (base.gaps.isFull()) {
        var all = new Unjudged(0, partition.restoredThrough, List.of(), LOST);
        gaps.add(all, number, partition.covered, situation.openSince());
      }
    }
  }

  /** Whole silences are left to {@link #endedHoles}, since a snapshot may not know their gaps. */
  private static boolean mayHaveBeenChecked(Gap gap) {
    return gap.keys() != null
        || gap.keyRanges() != null
        || (gap.cause() == Cause.NODE_SILENT && !gap.isOfDeclaredLoss());
  }

  /** The gap of a silence that the ledger has as open has never been called checked. */
  private static List<Loss> endedHoles(Snapshot base, Partition partition, Situation situation) {
    Map<Integer, Long> open = GapBook.silencesAmong(situation.openLosses());
    Set<Integer> nodes = partition.debts.basedOn(base).map(debt -> debt.node).collect(toSet());
    Coverage coverage = partition.pass.scope.coverage;
    return coverage
        .lossesOfRecords(Slices.firstMicro(base.slice), partition.restoredThrough)
        .filter(hole -> nodes.contains(hole.node()))
        .filter(
            hole ->
                open.getOrDefault(hole.node(), Long.MAX_VALUE) - hole.from() >= Timing.NODE_SILENT)
        .toList();
  }
}
