package io.causeline.engine.judge;

import io.causeline.engine.judge.EncodedValues.Layout;
import io.causeline.engine.judge.budget.Effort;
import io.causeline.engine.judge.partition.Counts;
import io.causeline.engine.judge.partition.TriggerState;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Row;
import io.causeline.rules.Clause;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The short path for the usual trigger, which its key's cells show to be held or still open. It
 * makes no objects of values and asks no question. Any other trigger is left untouched for {@link
 * TriggerLifecycle}, which alone reports, doubts and asks.
 *
 * <p>Windows, orders and losses are decided by the general path's own classes, over {@link Orders}
 * that read only witnesses. See journal/decisions/quick-visit.md.
 */
final class QuickJudge {
  /** In place of a due time: the trigger must take the general path. */
  static final long UNSURE = -2;

  /** A clause with more events in one key is left to the general path, which has a budget. */
  static final int EVENTS_MAX = 6;

  /** Threads share a clause's {@link Effort}, so it is told of so many triggers at once. */
  private static final int TRIGGERS_TOLD_TOGETHER = 32;

  /** How often it has judged a trigger. */
  long judged;

  private final Key key;
  private final Row row;
  private final UseIndex index;
  private final ClauseAllowances limits;
  private final TriggerLifecycle lifecycle;
  final EncodedValues values;
  private final Orders orders;
  final Absence absence;
  final RelationCounter counter;
  private final Judge judge;
  private final Ruling ruling = new Ruling();

  /** By check. Storing another check in one trial would cost the collector's barrier. */
  private @Nullable Trial[] reused = new Trial[0];

  /** The uses of the target that may count for the trigger at hand, the last one first. */
  private final int[] events = new int[EVENTS_MAX];

  private final LongArrayList distinctValues = new LongArrayList();

  /** By check. */
  private int[] untoldTriggers = new int[0];

  QuickJudge(Key key, UseIndex index, ClauseAllowances limits, TriggerLifecycle lifecycle) {
    this.key = key;
    this.index = index;
    this.limits = limits;
    this.lifecycle = lifecycle;
    row = key.row;
    values = new EncodedValues(key);
    orders = new Orders(key, false);

    var stepWindow = new StepWindow(key, orders);
    absence = new Absence(key, orders, limits);
    counter = new RelationCounter(key, orders, stepWindow, lifecycle.outcomes, absence);
    judge = new Judge(key, orders, counter, stepWindow, absence);
  }

  /** As {@link TriggerLifecycle#advance}, unless it returns {@link #UNSURE}. */
  long advance(Check check, int use) {
    if (!isUsual(check, use)) {
      return UNSURE;
    }
    Trial trial = trialOf(check, use);
    Layout layout = check.needsValues ? values.layout(check.trigger, trial.cell) : null;
    int found = findEvents(trial);
    if (found < 0 || (check.needsValues && layout == null) || !hasBegun(trial, layout)) {
      return UNSURE;
    }
    judge.frame(trial);
    found = found >= check.eventsMin && areAllAllowed(trial, found) ? 0 : found;
    return found < check.eventsMin ? withTooFew(trial, found) : prove(trial, layout, found);
  }

  Trial trialOf(Check check, int use) {
    if (check.index >= reused.length) {
      reused = new Trial[key.plan.checksEver().size()];
    }
    Trial trial = reused[check.index];
    if (trial == null || trial.check != check) {
      trial = new Trial(row, check, use, Trial.NO_VALUES, List.of());
      reused[check.index] = trial;
    }
    trial.turnTo(row, use);
    return trial;
  }

  private boolean isUsual(Check check, int use) {
    int cell = row.cellOf(use);
    return !check.isNever
        && !key.hasWaited
        && !key.hasUndecided
        && row.notes.isEmpty()
        && !row.useIs(use, Use.UNSURE | Use.WATCHING)
        && !TriggerState.of(row.use(use)).hasVerdict()
        && !lifecycle.mayHaveSuspect(row.id(cell), row.clock(cell))
        && !key.scope.isOutOfWork(check, key.moment.frontier());
  }

  /** Returns how many {@link #events} there are, or -1 if too many. */
  private int findEvents(Trial trial) {
    int found = 0;
    int use = index.last(trial.check.target);
    for (int left = EVENTS_MAX; left > 0 && use != UseIndex.NO_USE; left--) {
      int cell = row.cellOf(use);
      if (row.clock(cell) <= key.moment.frontier() && row.id(cell) != trial.record) {
        events[found++] = use;
      }
      use = index.previous(use);
    }
    return use == UseIndex.NO_USE && key.busyIndex(trial.check) == null ? found : -1;
  }

  /** Whether the last event of each part of a {@code when} sequence leads on to the trigger. */
  private boolean hasBegun(Trial trial, @Nullable Layout layout) {
    List<Slot> earlier = trial.check.earlier;
    if (earlier.isEmpty()) {
      return true;
    } else if (trial.check.hasEarlierVariables
        || key.moment.frontier() < lifecycle.sequenceIsKnownAt(trial.clock)) {
      return false;
    }
    for (int at = earlier.size() - 1, later = trial.cell; at >= 0; at--) {
      int use = index.last(earlier.get(at));
      if (use == UseIndex.NO_USE
          || !matches(trial, layout, earlier.get(at), use)
          || orders.before(trial, row.cellOf(use), later, null) != Answer.YES) {
        return false;
      }
      if (orders.followsInTime(trial.check, earlier.get(at), row.cellOf(use), later)
          != Answer.YES) {
        return false;
      }
      later = row.cellOf(use);
    }
    return true;
  }

  /** Whether an event surely matches. The layout is null if the clause needs no values. */
  private boolean matches(Trial trial, @Nullable Layout ofTrigger, Slot slot, int use) {
    if (row.useIs(use, Use.UNSURE)) {
      return false;
    }
    return agrees(trial.cell, ofTrigger, slot, use);
  }

  boolean agrees(int trigger, @Nullable Layout ofTrigger, Slot slot, int use) {
    if (ofTrigger == null) {
      return true;
    }
    Layout layout = values.layout(slot, row.cellOf(use));
    return layout != null && values.agree(row.cellOf(use), layout, trigger, ofTrigger);
  }

  private long prove(Trial bare, @Nullable Layout layout, int found) {
    Check check = bare.check;
    if (check.clause.negated() || check.unless != null) {
      return UNSURE;
    }
    boolean namesIds = check.needsValues && !check.clause.through().isEmpty();
    Trial trial = namesIds ? key.withValues(bare) : bare;
    distinctValues.clear();
    long settledAt = trial.clock;
    int lacking = check.clause.count();
    for (int at = found - 1; at >= 0; at--) {
      int use = events[at];
      Answer counts =
          matches(trial, layout, check.target, use)
              ? counter.relates(trial, use, trial.bindings)
              : Answer.UNKNOWN;
      if (counts == Answer.UNKNOWN) {
        return UNSURE;
      } else if (counts == Answer.YES && lacking > 0 && hasNewValue(check, row.cellOf(use))) {
        lacking--;
        settledAt = Math.max(settledAt, row.clock(row.cellOf(use)));
      }
    }
    if (lacking > 0) {
      return UNSURE;
    } else if (check.hasSteps) {
      key.scope.stepWait.noteEvent(settledAt - trial.clock);
    }
    return hold(trial, settledAt);
  }

  /** Whether clocks and witnesses show that none of a negated clause's events counts. */
  private boolean areAllAllowed(Trial trial, int found) {
    Check check = trial.check;
    boolean allowed =
        check.clause.negated()
            && check.unless == null
            && !check.hasSteps
            && check.clause.through().isEmpty();
    for (int at = 0; allowed && at < found; at++) {
      allowed = counter.relates(trial, events[at], trial.bindings) == Answer.NO;
    }
    return allowed;
  }

  private boolean hasNewValue(Check check, int cell) {
    int variable = check.clause.distinctVariable();
    if (variable == Clause.NONE) {
      return true;
    }
    Layout layout = values.layout(check.target, cell);
    if (layout == null || !layout.binds(variable)) {
      return false;
    }
    long code = values.code(cell, layout, variable);
    return !distinctValues.contains(code) && distinctValues.add(code);
  }

  private long withTooFew(Trial trial, int found) {
    Check check = trial.check;
    boolean closed = key.moment.frontier() >= trial.to;
    // A `persists` that is yet to be confirmed is sought by questions.
    if ((closed && (check.needsMatch || check.namesPersists))
        || (check.hasSteps && (closed || found > 0 || !judge.waitsBeforeCounting(trial)))) {
      return UNSURE;
    }
    ruling.reset();
    judge.judgeWithTooFew(trial, ruling);
    if (ruling.verdict == Ruling.Verdict.HELD) {
      return hold(trial, Math.max(trial.clock, ruling.settledAt));
    } else if (ruling.verdict != Ruling.Verdict.OPEN) {
      return UNSURE;
    }
    if (check.asksAgainLater && !check.earlier.isEmpty()) {
      // The general path notes the sequence's order, whose witnesses may go.
      return UNSURE;
    }
    confirm(check, trial.use);
    row.setUseFlag(trial.use, Use.UNMATCHED, found == 0);
    return judge.dueAt(trial, ruling);
  }

  private long hold(Trial trial, long settledAt) {
    return hold(trial.check, trial.use, settledAt);
  }

  private long hold(Check check, int use, long settledAt) {
    confirm(check, use);
    key.scope.output.counts.add(settledAt, check, Counts.Kind.HELD, 1);
    key.noteHeld(check, use);
    return TriggerLifecycle.DONE;
  }

  void confirm(Check check, int use) {
    judged++;
    if (TriggerState.of(row.use(use)) != TriggerState.NEW) {
      return;
    }
    row.setUse(use, Use.withState(row.use(use), TriggerState.OPEN.ordinal()));
    countNew(check, row.clock(row.cellOf(use)));
  }

  /** Counts a trigger that has just proved to be one. */
  void countNew(Check check, long clock) {
    key.scope.output.counts.add(clock, check, Counts.Kind.TRIGGERS, 1);
    if (check.index >= untoldTriggers.length) {
      untoldTriggers = new int[key.plan.checksEver().size()];
    }
    if (++untoldTriggers[check.index] == TRIGGERS_TOLD_TOGETHER) {
      untoldTriggers[check.index] = 0;
      limits.of(check).effortIn(key.scope).addQuickTriggers(TRIGGERS_TOLD_TOGETHER);
    }
  }
}
