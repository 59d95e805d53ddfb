package io.causeline.engine.judge;

import io.causeline.engine.judge.Agenda.Course;
import io.causeline.engine.judge.Agenda.Item;
import io.causeline.engine.judge.EncodedValues.Layout;
import io.causeline.engine.order.Moment;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.Rows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a trigger takes the course that its {@link Agenda} expects. It allows for the worst
 * error of any clock so far, and so needs no window of the trigger's own. If a test fails, the
 * trigger is left untouched for {@link QuickJudge}. See journal/decisions/agendas.md.
 */
final class AgendaJudge {
  /** In {@link #knownFrom}. */
  private static final long UNTESTED = Long.MIN_VALUE;

  private final Key key;
  private final Row row;
  private final QuickJudge quick;
  private final TriggerLifecycle lifecycle;
  private final Witnesses witnesses;
  private final StepWindow stepWindow;

  // What holds for all keys of one partition and slice.
  private @Nullable Moment moment;
  private long frontier;
  private long worstSkew;

  /** By check, once its budget is known to last: since this time no end of history went unseen. */
  private long[] knownFrom = new long[0];

  AgendaJudge(Key key, QuickJudge quick, TriggerLifecycle lifecycle) {
    this.key = key;
    this.quick = quick;
    this.lifecycle = lifecycle;
    row = key.row;
    witnesses = new Witnesses(key);
    stepWindow = new StepWindow(key, new Orders(key, false));
  }

  /** Call it as a visit begins. */
  @SuppressWarnings("ReferenceEquality") // Each partition has moments of its own.
  void begin() {
    if (moment != key.moment || knownFrom.length != key.plan.checksEver().size()) {
      moment = key.moment;
      frontier = key.moment.frontier();
      worstSkew = key.skewSince(0);
      knownFrom = new long[key.plan.checksEver().size()];
      Arrays.fill(knownFrom, UNTESTED);
    }
  }

  /** Call it when a visit has caused a loss. */
  void forgetAll() {
    moment = null;
  }

  /** Call it when a clause may have spent its budget. */
  void forget(Check check) {
    if (check.index < knownFrom.length) {
      knownFrom[check.index] = UNTESTED;
    }
  }

  /** As {@link QuickJudge#advance}. */
  long advance(Item item) {
    Check check = item.check;
    int cell = row.cellOf(item.use);
    long clock = row.clock(cell);
    if (item.course == Course.RESTS) {
      return closesAt(check, clock);
    } else if (item.course == Course.UNKNOWN || !isUsual(check, cell, clock)) {
      return QuickJudge.UNSURE;
    } else if (check.needsValues && !valuesAgree(item, cell)) {
      return QuickJudge.UNSURE;
    } else if (item.beginning.length > 0 && !hasBegun(item, cell)) {
      return QuickJudge.UNSURE;
    }
    return item.course == Course.HOLDS ? hold(item, cell, clock) : await(item, clock);
  }

  private boolean isUsual(Check check, int cell, long clock) {
    if (knownFrom[check.index] == UNTESTED) {
      if (key.scope.workBudget(check).isSpent(frontier)) {
        return false;
      }
      knownFrom[check.index] = check.closesWithHistory ? Rows.NEVER : 0;
    }
    return (clock >= knownFrom[check.index] || sawAllEnds(check, cell, clock))
        && !lifecycle.mayHaveSuspect(row.id(cell), clock);
  }

  private boolean sawAllEnds(Check check, int cell, long clock) {
    if (!check.rule.unmonitored().isEmpty()) {
      return false;
    }
    Slot until = check.historyUntil;
    // With no key it answers for all, and such a window sees the losses of every node.
    if (until != null
        && key.coverage.unseen(
                check, key.node(cell), until, clock - worstSkew, frontier, () -> null)
            != null) {
      return false;
    }
    knownFrom[check.index] = clock;
    return true;
  }

  private boolean valuesAgree(Item item, int cell) {
    Check check = item.check;
    Layout layout = quick.values.layout(check.trigger, cell);
    boolean agree = layout != null;
    for (int at = 0; agree && at != item.beginning.length; at++) {
      agree = quick.agrees(cell, layout, check.earlier.get(at), item.beginning[at]);
    }
    for (int at = 0; agree && at != item.events.length; at++) {
      agree = quick.agrees(cell, layout, check.target, item.events[at]);
    }
    return agree;
  }

  private boolean hasBegun(Item item, int cell) {
    boolean begun = lifecycle.sequenceIsKnownAt(row.clock(cell)) <= frontier;
    for (int at = item.beginning.length - 1, later = cell; begun && at >= 0; at--) {
      int earlier = row.cellOf(item.beginning[at]);
      begun = isBefore(earlier, later);
      later = earlier;
    }
    return begun;
  }

  private long await(Item item, long clock) {
    long due = closesAt(item.check, clock);
    if (due != QuickJudge.UNSURE) {
      quick.confirm(item.check, item.use);
      row.setUseFlag(item.use, Use.UNMATCHED, item.events.length == 0);
    }
    return due;
  }

  /** For a window that no end of history has closed. It is unsure if time has closed it. */
  private long closesAt(Check check, long clock) {
    long due = check.hasTime ? lifecycle.judge.closesAt(check, clock) : Rows.NEVER;
    return due > frontier ? due : QuickJudge.UNSURE;
  }

  private long hold(Item item, int cell, long clock) {
    Check check = item.check;
    if (item.end != UseIndex.NO_USE && !isBeforeEnd(cell, row.cellOf(item.end), clock)) {
      return QuickJudge.UNSURE;
    }
    long settledAt = clock;
    for (int at = 0; at != item.events.length; at++) {
      if (!counts(item, cell, item.events[at])) {
        return QuickJudge.UNSURE;
      } else if (at < item.needed) {
        settledAt = Math.max(settledAt, row.clock(row.cellOf(item.events[at])));
      }
    }
    if (check.hasSteps) {
      key.scope.stepWait.noteEvent(settledAt - clock);
    }
    return quick.hold(check, item.use, settledAt);
  }

  private boolean counts(Item item, int trigger, int use) {
    Check check = item.check;
    int event = row.cellOf(use);
    int earlier = item.isBackward ? event : trigger;
    int later = item.isBackward ? trigger : event;
    long apart = row.clock(later) - row.clock(earlier);
    long uncounted = key.coverage.standstills.between(row.clock(earlier), row.clock(later));
    return apart >= 0
        && row.id(event) != row.id(trigger)
        && apart + uncounted + worstSkew <= item.within
        && (item.isCausal
            ? witnesses.showCause(earlier, later, null)
            : witnesses.showOrder(earlier, later, null))
        && (item.end == UseIndex.NO_USE
            || isBeforeEnd(event, row.cellOf(item.end), row.clock(trigger)))
        && (!check.hasSteps || isWithinSteps(item, use));
  }

  private boolean isBeforeEnd(int cell, int end, long triggeredAt) {
    return cell == end
        || row.clock(cell) < row.clock(end) - worstSkew
        || isBefore(cell, end)
        || row.clock(cell) < row.clock(end) - key.skewSince(triggeredAt);
  }

  private boolean isBefore(int earlier, int later) {
    return row.id(earlier) != row.id(later)
        && row.clock(earlier) <= row.clock(later)
        && witnesses.showOrder(earlier, later, null);
  }

  private boolean isWithinSteps(Item item, int use) {
    Trial trial = quick.trialOf(item.check, item.use);
    trial.skew = key.skewSince(trial.clock);
    return stepWindow.admits(trial, use) == Answer.YES;
  }
}
