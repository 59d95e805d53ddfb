package io.causeline.engine.owner;

import io.causeline.engine.gap.GapBook;
import io.causeline.engine.gap.Unchecked;
import io.causeline.engine.host.EndedRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.owner.late.Debts;
import io.causeline.engine.owner.late.Snapshot;
import io.causeline.engine.state.ShownSuspects;
import io.causeline.report.NodeState;
import io.causeline.report.OpenSince;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One range of keys on its owner: the pass that keeps up with the present, and what has been said
 * of it. When that pass has to go without some records, the partition keeps a snapshot of it from
 * before. If the records come, or time is to spare again, a second pass starts from the snapshot,
 * reports what the first could not, and takes its place when it has caught up.
 */
final class Partition implements Precedence.Cursor {
  final int number;
  final ShownSuspects suspects;
  final Census census;
  final Lateness lateness = new Lateness();
  final Statements statements = new Statements();
  Pass pass;
  final Debts debts = new Debts();
  @Nullable Pass latePass;

  /** The snapshot from which the late pass would start again if it were stopped. */
  @Nullable Snapshot lateFrom;

  /** Whether the present late pass has left any trigger unchecked. */
  boolean latePassLeftSome;

  /** Whether the last late pass ran out of room, so that the next must be on the heap. */
  boolean lateNeedsHeap;

  final CoverageStatements coverage;

  /** How far the pass had come that it began with here, and when that was. */
  final long restoredThrough;

  long adoptedAt;

  /** How many nodes had handed in their spools when it last went back to before a recovery. */
  int nodesSalvaged;

  /** The roster against which the nodes that it waits for were last held. */
  List<NodeState> rosterFollowed = List.of();

  /** Violations that were settled by this time have a report or a gap. */
  long covered;

  /** How far the ledger had it when this owner took it. */
  final long adoptedThrough;

  /** Its rules' endings up to this time have their gaps. */
  private long endingsThrough;

  /** The rules whose every open match it holds or has flagged. */
  private RuleEdition judgedRules = RuleEdition.NONE;

  Partition(Pass pass, long checkedThrough) {
    this.pass = pass;
    number = pass.scope.partition;
    suspects = pass.scope.suspects;
    census = new Census(number);
    coverage = new CoverageStatements(number);
    covered = checkedThrough;
    adoptedThrough = checkedThrough;
    restoredThrough = Slices.firstMicro(pass.nextSlice);
  }

  /** The slice at which the late pass for what it owes starts, or {@link Long#MAX_VALUE}. */
  long owesFrom() {
    Snapshot start = debts.owesAny() ? debts.start() : null;
    return start == null ? Long.MAX_VALUE : start.slice;
  }

  /** The same if all the silent nodes return. */
  long mayOweFrom() {
    return debts.isEmpty() ? Long.MAX_VALUE : debts.snapshots().get(0).slice;
  }

  /** When it could first have been judged beyond a time. */
  @Override
  public long sealableAt(long time) {
    return lateness.sealableAt(time + pass.scope.coverage.clocks.skewSince(time));
  }

  @Override
  public long nextSlice() {
    return pass.nextSlice;
  }

  /** How far its first pass has come, with what that has just skipped. */
  @Override
  public long frontier() {
    return Math.max(pass.moment.frontier(), pass.skippedThrough());
  }

  /**
   * States the gaps for what was still unjudged when a rule ended, which its counts lack too.
   *
   * @param told up to this time, the leader's gap has what this partition has not judged
   */
  void coverEndedRules(
      RuleEdition rules, OpenSince openSince, long told, GapBook gaps, Tally tally) {
    long coveredBefore = Math.max(covered, endingsThrough);
    for (EndedRule rule : rules.ended()) {
      if (rule.endedAt() > coveredBefore) {
        // A pass that was judging the rule flags its open matches by key. Any other may lack them.
        boolean hasOpenMatches =
            pass.scope.output.unjudged.isEmpty()
                && judgedRules.rules().stream()
                    .anyMatch(judged -> judged.serial() == rule.serial());
        long from =
            hasOpenMatches
                ? covered
                : Math.max(covered - rule.reachMicros(), openSince.get(rule.name(), number));
        long uncovered = Math.max(rule.installedAt(), told - rule.reachMicros());
        gaps.addEnded(rule, Math.max(from, uncovered), number, from < covered);
        if (pass.roster.anyRanBetween(covered, rule.endedAt())) {
          tally.loseCountOf(rule);
        }
        endingsThrough = Math.max(endingsThrough, rule.endedAt());
      }
    }
    judgedRules = pass.moment.frontier() < adoptedThrough ? RuleEdition.NONE : rules;
  }

  /**
   * Whether it is going through time that an earlier owner has judged. A rule that has ended
   * meanwhile has a gap for all that was open then, from that owner or {@link #coverEndedRules}.
   */
  boolean replaysEndedRules(RuleEdition rules) {
    return pass.moment.frontier() < adoptedThrough && rules.unlistedThrough() <= adoptedThrough;
  }

  /**
   * Whether an earlier owner had those of a node's triggers that the late pass goes through. The
   * disks may since have lost what decided them.
   */
  boolean lackedOnlyInReplay(int node) {
    return lateFrom != null
        && Slices.firstMicro(lateFrom.slice) >= restoredThrough
        && debts.all().noneMatch(debt -> debt.node == node && debt.wasSilent());
  }

  /** For a trigger that is settled: whether the first pass surely had it, and left no doubt. */
  boolean firstPassDecided(Unchecked trigger) {
    long clock = trigger.clock();
    Coverage coverage = pass.scope.coverage;
    return pass.scope.output.left.hasNone(trigger.rule(), clock)
        && !coverage.lacksState(clock, clock)
        && !coverage.hasLost(trigger.node(), clock, clock);
  }

  boolean firstPassSawNoViolationNear(Unchecked trigger) {
    return pass.scope.output.broken.hasNone(trigger.rule(), trigger.clock());
  }

  /** Its rows are all that is open of the time up to here. */
  long settledThrough() {
    return Math.min(covered, pass.vouchesThrough());
  }

  // Every turn calls these, with its code out of the cache, where a stream costs ten times as much.

  static List<Pass> firstPasses(Collection<Partition> all) {
    List<Pass> passes = new ArrayList<>(all.size());
    for (Partition partition : all) {
      passes.add(partition.pass);
    }
    return passes;
  }

  static List<Pass> latePasses(Collection<Partition> all) {
    List<Pass> passes = new ArrayList<>();
    for (Partition partition : all) {
      if (partition.latePass != null) {
        passes.add(partition.latePass);
      }
    }
    return passes;
  }

  static List<Pass> allPasses(Collection<Partition> all) {
    List<Pass> passes = firstPasses(all);
    passes.addAll(latePasses(all));
    return passes;
  }
}
