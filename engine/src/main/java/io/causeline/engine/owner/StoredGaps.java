package io.causeline.engine.owner;

import io.causeline.engine.judge.Counts;
import io.causeline.engine.plan.Plan;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Says which gaps of others have been checked after all: the leader's, and those that a partition's
 * last owner stated after its last checkpoint. The host reads them from the ledger's feed.
 */
public final class StoredGaps {
  /** The reasons that the leader gives. */
  public static final String LATE = "checking fell over 8 s behind, so reports may come late";

  public static final String OVERLOADED =
      "checking fell behind under overload, so reports may come late";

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
  private final Plan plan;

  StoredGaps(Collection<Partition> partitions, Plan plan) {
    this.partitions = partitions;
    this.plan = plan;
  }

  /** The place in the feed up to which its partitions have said all that they can. */
  public long position() {
    return partitions.stream().mapToLong(each -> each.gapPosition).min().orElse(Long.MAX_VALUE);
  }

  /** Checkpoints carry it. */
  public void moveTo(long position) {
    partitions.forEach(each -> each.gapPosition = Math.max(each.gapPosition, position));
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
      var own = new LackGaps();
      stored.stream().filter(gap -> mayHaveChecked(partition, gap)).forEach(own::keep);
      own.checked(partition, plan.edition(), partition.leftUnchecked)
          .forEach(gap -> byId.merge(gap.id(), gap, Gap::mergedWith));
    }
    return List.copyOf(byId.values());
  }

  private static boolean mayHaveChecked(Partition partition, Gap gap) {
    Instant end = gap.to();
    List<Integer> ranges = gap.keyRanges();
    if (end == null
        || Times.micros(end) >= partition.pass.judgedThrough()
        || (ranges != null && !ranges.contains(partition.number))
        || gap.checkedLate().containsKey(partition.number)) {
      return false;
    } else if (gap.cause() == Cause.BEHIND) {
      return true;
    } else if (Times.micros(gap.from()) > partition.adoptedAt) {
      return false;
    }
    return PASSING.contains(gap.cause())
        ? knowsWhatIsLeft(partition, gap)
        : gap.cause() == Cause.SKIPPED || gap.cause() == Cause.NODE_SILENT;
  }

  /** Of the triggers from before its checkpoint, it knows only how many are unchecked in all. */
  private static boolean knowsWhatIsLeft(Partition partition, Gap gap) {
    Counts counts = partition.pass.scope.output.counts;
    return Times.micros(gap.from()) > partition.restoredThrough
        || gap.rules().stream().allMatch(rule -> counts.of(rule, Counts.Kind.UNCHECKED) == 0);
  }
}
