package io.causeline.engine.judge;

import io.causeline.engine.judge.EncodedValues.Layout;
import io.causeline.engine.judge.partition.Counts;
import io.causeline.engine.judge.partition.Output;
import io.causeline.engine.judge.partition.TriggerState;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.Rows;
import java.util.Objects;

/**
 * The shortest path, for a {@linkplain Check#isPlain plain} clause's trigger that has no event yet,
 * or just one that holds it. It allows for the worst error of any clock so far, and so needs no
 * window of the trigger's own. Any other trigger is left untouched for {@link QuickJudge}. See
 * journal/decisions/plain-triggers.md.
 */
final class PlainJudge {
  private static final int NEW = TriggerState.NEW.ordinal();
  private static final int OPEN = TriggerState.OPEN.ordinal();

  private final Key key;
  private final Row row;
  private final UseIndex index;
  private final QuickJudge quick;
  private final TriggerLifecycle lifecycle;
  private final Witnesses witnesses;

  // Of the visit at hand.
  private long frontier;
  private long worstSkew;

  PlainJudge(Key key, UseIndex index, QuickJudge quick, TriggerLifecycle lifecycle) {
    this.key = key;
    this.index = index;
    this.quick = quick;
    this.lifecycle = lifecycle;
    row = key.row;
    witnesses = new Witnesses(key);
  }

  /** Returns whether it may be given the triggers of the row at hand. */
  boolean begin() {
    frontier = key.moment.frontier();
    worstSkew = key.skewSince(0);
    return !key.hasWaited && !key.hasUndecided && row.notes.isEmpty() && !key.isBusy();
  }

  /** As {@link QuickJudge#advance}. */
  long advance(Check check, int use) {
    long word = row.use(use);
    int cell = row.cellOf(use);
    long clock = row.clock(cell);
    if (!check.isPlain
        || clock > frontier
        || (word & (Use.UNSURE | Use.WATCHING)) != 0
        || (Use.state(word) != NEW && Use.state(word) != OPEN)
        || lifecycle.mayHaveSuspect(row.id(cell), clock)) {
      return QuickJudge.UNSURE;
    }
    int event = index.last(check.target);
    if (event == UseIndex.NO_USE) {
      return await(check, use, cell);
    }
    int other = row.cellOf(event);
    boolean holds =
        index.previous(event) == UseIndex.NO_USE
            && !row.useIs(event, Use.UNSURE)
            && row.clock(other) <= frontier
            && isRelated(check, cell, other)
            && (!check.needsValues || valuesAgree(check, cell, other))
            && (!check.closesWithHistory || isBeforeEnd(check, use, other))
            && (!check.hasSteps || isWithinSteps(check, use, event));
    return holds ? hold(check, word, cell, Math.max(clock, row.clock(other))) : QuickJudge.UNSURE;
  }

  /** For a trigger with no event, while neither time nor an end of history closes its window. */
  private long await(Check check, int use, int cell) {
    if (check.isBackward || check.hasSteps) {
      return QuickJudge.UNSURE;
    }
    boolean isNew = Use.state(row.use(use)) == NEW;
    long due = Rows.NEVER;
    if (check.hasTime) {
      due = lifecycle.judge.closesAt(check, row.clock(cell));
    } else if (!isStartedAndNotEnded(check)
        || ((isNew || hasNews(check, cell)) && !sawAllEnds(check, use))) {
      return QuickJudge.UNSURE;
    }
    if (due <= frontier) {
      return QuickJudge.UNSURE;
    } else if (isNew) {
      quick.confirm(check, use);
      row.setUseFlag(use, Use.UNMATCHED, true);
    }
    return due;
  }

  private boolean hasNews(Check check, int cell) {
    return row.is(cell, Cell.NEW)
        || key.lifetime(Objects.requireNonNull(check.historyFrom)).hasNews;
  }

  /** Without its start, a history may have ended long ago. */
  private boolean isStartedAndNotEnded(Check check) {
    Key.Lifetime history = check.historyFrom == null ? null : key.lifetime(check.historyFrom);
    return history != null && history.starts > 0 && history.endedAt == Long.MAX_VALUE;
  }

  private boolean sawAllEnds(Check check, int use) {
    key.lookFrom(check, row.cellOf(use));
    Trial trial = quick.trialOf(check, use);
    trial.skew = worstSkew;
    return quick.absence.ofEnd(trial, frontier) == null;
  }

  /** Whether witnesses show the clause's order, and the clocks that it is within its time. */
  private boolean isRelated(Check check, int trigger, int event) {
    int earlier = check.isBackward ? event : trigger;
    int later = check.isBackward ? trigger : event;
    long from = row.clock(earlier);
    long to = row.clock(later);
    long atMost = to - from + key.coverage.standstills.between(from, to) + worstSkew;
    return from <= to
        && row.id(event) != row.id(trigger)
        && atMost <= check.longestMicros
        && (check.isCausal
            ? witnesses.showCause(earlier, later, null)
            : witnesses.showOrder(earlier, later, null));
  }

  private boolean valuesAgree(Check check, int trigger, int event) {
    Layout layout = quick.values.layout(check.trigger, trigger);
    Layout ofEvent = layout == null ? null : quick.values.layout(check.target, event);
    return layout != null && ofEvent != null && quick.values.agree(event, ofEvent, trigger, layout);
  }

  private boolean isBeforeEnd(Check check, int ofTrigger, int event) {
    int use = check.historyUntil == null ? UseIndex.NO_USE : index.last(check.historyUntil);
    if (use == UseIndex.NO_USE) {
      return sawAllEnds(check, ofTrigger);
    }
    int end = row.cellOf(use);
    return index.previous(use) == UseIndex.NO_USE
        && row.clock(end) <= frontier
        && isBefore(row.cellOf(ofTrigger), end)
        && isBefore(event, end)
        && sawAllEnds(check, ofTrigger);
  }

  private boolean isBefore(int cell, int end) {
    return cell == end
        || row.clock(cell) < row.clock(end) - worstSkew
        || (row.id(cell) != row.id(end)
            && row.clock(cell) <= row.clock(end)
            && witnesses.showOrder(cell, end, null));
  }

  private boolean isWithinSteps(Check check, int use, int event) {
    key.lookFrom(check, row.cellOf(use));
    Trial trial = quick.trialOf(check, use);
    trial.skew = key.skewSince(trial.clock);
    return quick.counter.inSteps(trial, event) == Answer.YES;
  }

  private long hold(Check check, long word, int cell, long settledAt) {
    long clock = row.clock(cell);
    quick.judged++;
    if (Use.state(word) == NEW) {
      quick.countNew(check, clock);
    }
    if (check.hasSteps) {
      key.scope.stepWait.noteEvent(settledAt - clock);
    }
    Output output = key.scope.output;
    output.counts.add(settledAt, check, Counts.Kind.HELD, 1);
    output.held.note(check, key.node(cell), clock);
    return TriggerLifecycle.DONE;
  }
}
