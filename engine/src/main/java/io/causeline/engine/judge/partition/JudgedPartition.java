package io.causeline.engine.judge.partition;

import io.causeline.engine.gap.Budget;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.plan.Check;
import io.causeline.engine.state.EndedHistories;
import io.causeline.engine.state.HeldBack;
import io.causeline.engine.state.KeptSuspects;
import io.causeline.engine.state.RecentSteps;
import io.causeline.engine.state.ShownSuspects;
import io.causeline.engine.state.Sleepers;
import io.causeline.engine.state.UntoldReceives;
import io.causeline.engine.state.Watches;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** The partition whose keys are judged, and where what is found goes. */
public final class JudgedPartition {
  /** Events that one clause may look at in a second, in one partition. */
  private static final long WORK_PER_SECOND = 4_000_000;

  public final int partition;
  public final Coverage coverage;
  public final Watches watches = new Watches();
  public final Sleepers sleepers = new Sleepers();
  public final RecentSteps recentSteps = new RecentSteps();
  public final UntoldReceives untoldReceives = new UntoldReceives();
  public final EndedHistories ended = new EndedHistories();
  public final HeldBack heldBack = new HeldBack();
  public final KeptSuspects keptSuspects = new KeptSuspects();
  public final StepWait stepWait = new StepWait();
  public final Output output = new Output();

  public final ShownSuspects suspects;

  /** Until then it takes hops for slow, and its rows keep the paths between their events. */
  public long slowHopsUntil;

  /** How long its searches and chains have taken so far. A late pass's are not timed. */
  public long searchMicros;

  /** Whether this is a second pass, which has yet to catch up with the first. */
  public boolean isLate;

  /**
   * An earlier pass or owner may have reported what was settled by then, with fewer records than
   * this.
   */
  public long takenOverAt;

  /** Whether a node is back from a silence, which a second pass will check. */
  public IntPredicate silenceIsCheckedLate = node -> false;

  private Budget[] workBudgets = new Budget[0];

  /** The latest time that a budget was asked about, and the time until which any is spent. */
  private long workAskedAt;

  private long outOfWorkUntil;

  public JudgedPartition(int partition, Coverage coverage, ShownSuspects suspects) {
    this.partition = partition;
    this.coverage = coverage;
    this.suspects = suspects;
  }

  /** Each clause has its own budget, so that a costly rule costs only its own verdicts. */
  public boolean isOutOfWork(Check check, long now) {
    workAskedAt = Math.max(workAskedAt, now);
    return workAskedAt < outOfWorkUntil && workBudget(check).isSpent(workAskedAt);
  }

  public void spendWork(Check check, long amount, long now) {
    Budget budget = workBudget(check);
    budget.spend(amount, Math.max(workAskedAt, now));
    outOfWorkUntil = Math.max(outOfWorkUntil, budget.spentUntil());
  }

  private Budget workBudget(Check check) {
    if (check.index >= workBudgets.length) {
      int known = workBudgets.length;
      workBudgets = Arrays.copyOf(workBudgets, check.index + 1);
      for (int at = known; at < workBudgets.length; at++) {
        workBudgets[at] = new Budget(WORK_PER_SECOND, 4);
      }
    }
    return workBudgets[check.index];
  }
}
