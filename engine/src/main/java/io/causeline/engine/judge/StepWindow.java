package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Order;
import io.causeline.engine.order.Search;
import io.causeline.engine.order.Steps;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Identities;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.state.Notes;
import io.causeline.engine.state.Row;
import io.causeline.wire.Keys;
import io.causeline.wire.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts an actor's steps that began after a trigger. The trigger notes its count, and the time
 * that it was counted to, so a window can outlive the slices that it began in.
 */
final class StepWindow {
  /** In a note, in place of a count. The rest of the note then says why there is none. */
  private static final int UNCOUNTABLE = Stamp.OWN;

  private static final Doubt[] DOUBTS = Doubt.values();

  private final Key key;
  private final Row row;
  private final Orders orders;

  /**
   * How many of the actor's steps have begun in the window, up to one more than it allows.
   *
   * @param through the time that they were counted to, or that of the step that closed the window
   * @param last the last of them, or {@link Stamp#NONE}
   * @param doubt why more may have begun
   */
  record Count(int steps, long through, long last, @Nullable Doubt doubt) {
    static final Count NONE = new Count(0, 0, Stamp.NONE, null);

    boolean closes(Check check) {
      return steps > check.clause.withinSteps();
    }
  }

  StepWindow(Key key, Orders orders) {
    this.key = key;
    this.orders = orders;
    row = key.row;
  }

  /**
   * Whether an event of the actor came before step N+1 began. {@link Orders#doubt} says why not.
   */
  Answer admits(Trial trial, int use) {
    int cell = row.cellOf(use);
    long clock = row.clock(cell);
    if (key.coverage.lacksStepIds(trial.check.steppedKind(), trial.clock, clock)) {
      orders.doubt = Doubt.ID;
      return Answer.UNKNOWN;
    }
    long earliest = earliestAfter(trial);
    long lastOlderStep = row.id(cell) - Use.recordsBack(row.use(use));
    if (clock - Use.microsBack(row.use(use)) < earliest
        || (lastOlderStep <= trial.record && Stamp.node(row.id(cell)) == Stamp.node(trial.record))
        || olderStepsAreNotAfter(trial, use)
        || (!row.is(cell, Cell.ON_STRAND)
            && !trial.check.asksAgainLater
            && key.allUpToAreBefore(lastOlderStep, earliest))) {
      return Answer.YES;
    }
    long code =
        trial.code(Trial.NoteKind.IN_STEP_WINDOW, Keys.combine(trial.address(), row.id(cell)));
    return orders.noted(trial, code, () -> findWhetherInWindow(trial, cell));
  }

  /** A busy actor takes many steps while the trigger's message is on its way to it. */
  private boolean olderStepsAreNotAfter(Trial trial, int use) {
    int cell = row.cellOf(use);
    return row.useIs(use, Use.OLDER_STEPS_NOT_AFTER_PARENT)
        && row.words[cell + Cell.PARENT] == trial.record
        && key.fallSince(trial.clock) == 0
        && !key.coverage.lacksLinks(trial.clock, row.clock(cell));
  }

  /** No step with a lower clock can have begun after the trigger. */
  private long earliestAfter(Trial trial) {
    return trial.clock - (key.fallSince(trial.clock) == 0 ? 0 : trial.skew);
  }

  private Order findWhetherInWindow(Trial trial, int cell) {
    long clock = row.clock(cell);
    boolean onStrand = row.is(cell, Cell.ON_STRAND);
    // While a continuation runs, its actor may be taking steps on any node.
    Count count = onStrand ? count(trial, clock) : noted(trial);
    if (count.closes(trial.check)) {
      boolean sameNode = Stamp.node(count.last) == Stamp.node(row.id(cell));
      if (!sameNode && Math.abs(count.through - clock) <= trial.skew) {
        return Order.unknown(Doubt.CLOCK);
      }
      return (sameNode ? row.id(cell) < count.last : clock < count.through) ? Order.YES : Order.NO;
    } else if (onStrand || (count.doubt == null && count.through >= clock)) {
      return count.doubt == null ? Order.YES : Order.unknown(count.doubt);
    }
    boolean resumes = count.doubt == null && count.through != 0;
    int room = trial.check.clause.withinSteps() - (resumes ? count.steps : 0);
    long from = resumes ? firstUncounted(trial, count) : earliestAfter(trial);
    Steps.Found found = Steps.upTo(key.graph(), row.id(cell), from, room + 1);
    if (found.steps().size() <= room) {
      return found.doubt() == null ? Order.YES : Order.unknown(found.doubt());
    } else if (resumes && count.steps > 0) {
      return Order.NO;
    }
    Order after = Search.before(key.graph(), key.vertex(trial.cell), found.steps().get(0).id, null);
    if (after.answer() != Answer.NO) {
      return after.answer() == Answer.YES ? Order.NO : after;
    }
    return found.doubt() == null ? Order.YES : Order.unknown(found.doubt());
  }

  /** Counts on to a time, unless the window has closed or cannot be counted. */
  Count count(Trial trial, long until) {
    Count count = noted(trial);
    if (count.doubt != null || count.closes(trial.check) || count.through >= until) {
      return count;
    }
    long address = trial.address();
    long from = count.through == 0 ? earliestAfter(trial) : firstUncounted(trial, count);
    Doubt doubt = from <= key.moment.horizon() ? Doubt.EXPIRED : uncountable(trial, from, from);
    if (doubt == null) {
      Vertex trigger = count.steps > 0 ? null : key.vertex(trial.cell);
      int wanted = trial.check.clause.withinSteps() + 1 - count.steps;
      Steps.Found found = Steps.firstAfter(key.graph(), address, trigger, from, until, wanted);
      List<Vertex> steps = found.steps();
      Vertex last = steps.isEmpty() ? null : steps.get(steps.size() - 1);
      long through = last != null && steps.size() == wanted ? last.clock : until;
      doubt = found.doubt() != null ? found.doubt() : uncountable(trial, from, through);
      long actorsNote = trial.code(Trial.NoteKind.STEPPING_ACTOR, address);
      long counted = row.notes.get(actorsNote);
      doubt = doubt != null || last == null ? doubt : namesake(counted, last);
      if (doubt == null && last != null && count.last != Stamp.NONE) {
        doubt = Steps.breakBetween(key.graph(), count.last, counted, trial.clock, steps.get(0));
      }
      // Only now can no question interrupt, after which the count would read its own note.
      if (last != null) {
        row.notes.put(trial.record, actorsNote, last.actor);
      }
      count =
          new Count(count.steps + steps.size(), through, last == null ? count.last : last.id, null);
    }
    count = doubt == null ? count : new Count(0, 0, Stamp.NONE, doubt);
    long note =
        doubt == null
            ? Stamp.tick(count.through, count.steps)
            : Stamp.tick(doubt.ordinal(), UNCOUNTABLE);
    row.notes.put(trial.record, trial.code(Trial.NoteKind.STEPS_COUNTED, address), note);
    if (count.last != Stamp.NONE) {
      row.notes.put(trial.record, trial.code(Trial.NoteKind.LAST_STEP, address), count.last);
    }
    return count;
  }

  /** Asks to be woken by the actor's next step. It must be called before each count. */
  void watch(Trial trial) {
    key.scope.watches.add(trial.address(), row.key);
    key.watched.add(trial.address());
  }

  private @Nullable Doubt uncountable(Trial trial, long from, long to) {
    return key.coverage.uncountable(
        trial.check, Math.max(from, trial.clock), Math.max(to, trial.clock));
  }

  /** Two actors that have one name have no one count. */
  private static @Nullable Doubt namesake(long known, Vertex step) {
    return known == Notes.ABSENT
            || known == step.actor
            || Identities.namesakes(known) == step.namesakes()
        ? null
        : Doubt.ORDER;
  }

  /** A step would have woken a trigger that watches, so there was none while its key slept. */
  private long firstUncounted(Trial trial, Count count) {
    long quietThrough = row.useIs(trial.use, Use.WATCHING) ? key.moment.previousFrontier() : 0;
    // A step that was lost woke nothing.
    boolean quiet =
        quietThrough > count.through && uncountable(trial, count.through + 1, quietThrough) == null;
    return (quiet ? quietThrough : count.through) + 1;
  }

  Count noted(Trial trial) {
    long address = trial.address();
    long note = row.notes.get(trial.code(Trial.NoteKind.STEPS_COUNTED, address));
    if (note == Notes.ABSENT) {
      return Count.NONE;
    } else if (Stamp.index(note) == UNCOUNTABLE) {
      return new Count(0, 0, Stamp.NONE, DOUBTS[(int) Stamp.clock(note)]);
    }
    long last = row.notes.get(trial.code(Trial.NoteKind.LAST_STEP, address));
    return new Count(
        Stamp.index(note), Stamp.clock(note), last == Notes.ABSENT ? Stamp.NONE : last, null);
  }
}
