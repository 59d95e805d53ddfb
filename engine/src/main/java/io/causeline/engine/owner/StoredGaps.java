package io.causeline.engine.owner;

import io.causeline.engine.owner.late.LackGaps;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Says which gaps, as the ledger holds them, have been checked after all. They are the leader's,
 * those that a partition's last owner stated after its last checkpoint, and those that other
 * monitors have widened. The host reads them from the ledger's feed.
 */
public final class StoredGaps {
  /** The doubts that more time, or records that come late, can end. */
  private static final Set<Cause> PASSING =
      EnumSet.of(
          Cause.NEAR_LOSS,
          Cause.NEAR_SKIP,
          Cause.ORDER_UNKNOWN,
          Cause.SLOW_SEARCH,
          Cause.COSTLY_RULE,
          Cause.FLOOD);

  private final Collection<Partition> partitions;
  private final LateProof proof;

  StoredGaps(Collection<Partition> partitions, LateProof proof) {
    this.partitions = partitions;
    this.proof = proof;
  }

  /** The place in the feed up to which its partitions have said all that they can. */
  public long position() {
    return partitions.stream().mapToLong(each -> each.gapPosition).min().orElse(Long.MAX_VALUE);
  }

  /** Checkpoints carry it. */
  public void moveTo(long position) {
    partitions.forEach(each -> each.gapPosition = Math.max(each.gapPosition, position));
  }

  /** Whether a late pass is owed, or has yet to say that it is done. */
  public boolean awaitLateCheck() {
    return partitions.stream().anyMatch(Partition::isCheckingLate);
  }

  /** Whether all keys have been judged through this time, and no late pass is owed. */
  public boolean areCheckedThrough(long time) {
    return partitions.stream()
        .allMatch(each -> !each.isCheckingLate() && each.pass.judgedThrough() > time);
  }

  /** Of these stored gaps, those that must be stated again to say where they were checked. */
  public List<Gap> checked(List<Gap> stored) {
    Map<String, Gap> byId = new LinkedHashMap<>();
    for (Partition partition : partitions) {
      for (Gap gap : stored) {
        leftUnder(gap, partition)
            .ifPresent(
                left ->
                    byId.merge(
                        gap.id(),
                        LackGaps.bare(gap).checkedLateIn(partition.number, left),
                        Gap::mergedWith));
      }
    }
    return List.copyOf(byId.values());
  }

  /** Empty if the partition has nothing new to say of the gap. */
  private OptionalLong leftUnder(Gap gap, Partition partition) {
    List<Integer> ranges = gap.keyRanges();
    long from = Times.micros(gap.from());
    if ((ranges != null && !ranges.contains(partition.number))
        || gap.checkedLate().containsKey(partition.number)) {
      return OptionalLong.empty();
    } else if (gap.cause() == Cause.BEHIND
        // A late pass can be done before its monitor has closed the silence's gap.
        || gap.cause() == Cause.NODE_SILENT
        || partition.checkedGaps.isDone(gap)) {
      return proof.leftUnder(gap, partition);
    } else if (from > partition.adoptedAt) {
      return OptionalLong.empty();
    } else if (gap.cause() == Cause.SKIPPED) {
      return proof.leftUnder(gap, partition);
    } else if (!PASSING.contains(gap.cause()) || partition.debts.waitsForAny()) {
      // The second look at these triggers comes only with the silent node's records.
      return OptionalLong.empty();
    }
    OptionalLong left = proof.leftUnder(gap, partition);
    // What its checkpoint had as unchecked has had no second look here.
    return from > partition.restoredThrough || left.orElse(1) == 0 ? left : OptionalLong.empty();
  }
}
